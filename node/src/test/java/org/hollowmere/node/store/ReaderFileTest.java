package org.hollowmere.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderFileTest {
    private final Crypto crypto = new SodiumCrypto();
    private final DataDirectory east;
    private final DataDirectory west;
    private final ReaderFile file;

    ReaderFileTest(@TempDir Path work) {
        east = new DataDirectory(work.resolve("east"));
        west = new DataDirectory(work.resolve("west"));
        file = east.readers("site");
    }

    @Test
    void theFirstInvitationKeepsTheAddressAndASecondForTheSameReaderIsTheSame() throws Exception {
        Address address = east.destinationKeys("site").address(crypto);
        SiteInvitation invitation = file.invite("ada", false, crypto);
        assertThat(invitation.site()).isEqualTo(address);
        assertThat(file.invite("ada", false, crypto)).isEqualTo(invitation);
        file.revoke("ada");
        assertThat(readersAt(east)).isEmpty();
        assertThat(file.invite("ada", false, crypto)).isNotEqualTo(invitation);
        assertThatThrownBy(() -> file.revoke("adda")).hasMessageContaining("no reader of that name");
        assertThatThrownBy(() -> east.destinationKeys("site")).hasMessageContaining("only for invited readers");
    }

    @Test
    void anOldExportBringsBackNeitherARevokedReaderNorAPublicSite() throws Exception {
        var _ = east.destinationKeys("site");
        byte[] whilePublic = east.exportKeys("site");
        file.invite("ada", false, crypto);
        byte[] withAda = east.exportKeys("site");
        west.importKeys("site", withAda);
        west.readers("site").invite("ben", false, crypto);
        file.revoke("ada");

        for (byte[] exported : List.of(east.exportKeys("site"), withAda, whilePublic)) {
            west.importKeys("site", exported);
            assertThat(readersAt(west)).containsExactly("ben");
        }
        Files.write(west.destinationKeyFile("site"), whilePublic);
        assertThat(readersAt(west)).containsExactly("ben");
    }

    @Test
    void anImportedRevocationEndsTheInvitationThatThisMachineGaveToTheSameName() throws Exception {
        file.invite("ben", false, crypto);
        west.importKeys("site", east.exportKeys("site"));
        for (int round = 0; round < 3; round++) {
            file.invite("ada", false, crypto);
            west.readers("site").invite("ada", false, crypto);
            byte[] westsOwn = west.exportKeys("site");
            west.importKeys("site", east.exportKeys("site"));
            assertThat(readersAt(west)).containsExactly("ben", "ada", "ada");

            file.revoke("ada");
            west.importKeys("site", east.exportKeys("site"));
            east.importKeys("site", westsOwn);

            assertThat(readersAt(west)).containsExactly("ben");
            assertThat(readersAt(east)).containsExactly("ben");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRevocationOutlivesAListThatIsLostOrRestored(boolean lost) throws Exception {
        file.invite("ada", false, crypto);
        file.invite("ben", false, crypto);
        byte[] exported = east.exportKeys("site");
        byte[] backup = Files.readAllBytes(file.path());
        file.revoke("ada");

        Files.delete(file.path());
        if (lost) east.importKeys("site", exported);
        else Files.write(file.path(), backup);

        assertThat(readersAt(east)).containsExactly("ben");
        file.invite("ada", false, crypto);
        assertThat(readersAt(east)).containsExactly("ben", "ada");
    }

    @Test
    void alsoIfThisMachineHasRenewedIt() throws Exception {
        file.invite("ben", false, crypto);
        west.importKeys("site", east.exportKeys("site"));
        file.invite("ada", false, crypto);
        west.readers("site").invite("ada", false, crypto);
        west.readers("site").revoke("ada");
        west.readers("site").invite("ada", false, crypto);
        byte[] westsOwn = west.exportKeys("site");

        file.revoke("ada");
        west.importKeys("site", east.exportKeys("site"));
        east.importKeys("site", westsOwn);

        assertThat(readersAt(west)).containsExactly("ben");
        assertThat(readersAt(east)).containsExactly("ben");
    }

    @Test
    void anInvitationThatWasRevokedOnEachMachineCanBeRenewedOnOne() throws Exception {
        file.invite("ada", false, crypto);
        west.importKeys("site", east.exportKeys("site"));
        file.revoke("ada");
        file.invite("ada", false, crypto);
        west.readers("site").revoke("ada");

        west.importKeys("site", east.exportKeys("site"));

        assertThat(readersAt(west)).containsExactly("ada");
    }

    /** The router finds a site by its keys, so it would apply the list of whichever name was used last. */
    @Test
    void norWhenItIsImportedUnderAnotherName() throws Exception {
        file.invite("ada", false, crypto);
        byte[] withAda = east.exportKeys("site");
        file.revoke("ada");
        file.invite("ben", false, crypto);
        east.readers("other").invite("cem", false, crypto);

        east.importKeys("copy", withAda);
        assertThat(east.readers("copy").read().orElseThrow().names()).containsExactly("ben");

        east.readers("copy").revoke("ben");
        assertThat(readersAt(east)).isEmpty();
        var _ = east.deleteKeys("copy");
        assertThat(readersAt(east)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesAnotherNamesOldListWhenThisOneIsDeletedOrLost(boolean deleted) throws Exception {
        file.invite("ada", false, crypto);
        east.importKeys("copy", east.exportKeys("site"));
        byte[] old = Files.readAllBytes(file.path());
        file.revoke("ada");
        file.invite("ben", false, crypto);
        Files.write(east.readers("copy").path(), old);

        if (deleted) {
            var _ = east.deleteKeys("site");
        } else {
            Files.delete(file.path());
            file.invite("ben", true, crypto);
        }

        assertThat(east.readers("copy").read().orElseThrow().names()).containsExactly("ben");
    }

    @Test
    void withoutASoundListTheSiteIsNeitherOpenedNorExported() throws Exception {
        file.invite("ada", false, crypto);
        byte[] sound = Files.readAllBytes(file.path());
        for (int at = 0; at < sound.length; at++) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
                Files.write(file.path(), damaged);
                assertThatThrownBy(() -> SiteKeys.load(east, "site")).hasMessageContaining("is damaged");
            }
        }
        assertThatThrownBy(() -> file.invite("ben", true, crypto)).hasMessageContaining("is damaged");

        Files.delete(file.path());
        assertThatThrownBy(() -> SiteKeys.load(east, "site")).hasMessageContaining("is missing");
        assertThatThrownBy(() -> east.exportKeys("site")).hasMessageContaining("is missing");
        assertThatThrownBy(() -> file.invite("ben", false, crypto)).hasMessageContaining("is missing");
        assertThat(readersAt(east)).isEmpty();
        file.invite("ben", true, crypto);
        assertThat(readersAt(east)).containsExactly("ben");
    }

    @Test
    void oneReaderTooManyIsRefusedAndChangesNothing() throws Exception {
        file.invite("ada", false, crypto);
        var random = new SplittableRandom(1);
        file.merge(new ReaderList(
                IntStream.range(1, Readers.MAX)
                        .mapToObj(number -> new Readers.Invited("r" + number, Seed.generate(random)))
                        .toList(),
                List.of()));
        assertThatThrownBy(() -> file.invite("ben", false, crypto)).hasMessageContaining("64 readers");
        assertThat(readersAt(east)).hasSize(Readers.MAX);
    }

    @Test
    void anInvitationSurvivesPastingButNoMistake() throws Exception {
        SiteInvitation invitation = file.invite("ada", false, crypto);
        String text = invitation.revealText();
        assertThat(text).as("a SOCKS password").hasSizeLessThanOrEqualTo(255);
        String pasted =
                "\"" + text.substring(0, 72) + "\r\n " + text.substring(72).toUpperCase(Locale.ROOT) + "\".";
        assertThat(SiteInvitation.parse(pasted)).isEqualTo(invitation);
        for (int at = 0; at < text.length(); at++) {
            String mistyped = text.substring(0, at) + (text.charAt(at) == 'a' ? 'b' : 'a') + text.substring(at + 1);
            assertThatThrownBy(() -> SiteInvitation.parse(mistyped)).isInstanceOf(Malformed.class);
        }
    }

    private static List<String> readersAt(DataDirectory directory) throws Problem {
        Readers readers =
                Objects.requireNonNull(SiteKeys.loadOrShut(directory, "site").readers(), "it is public");
        return readers.all().stream().map(Readers.Invited::name).toList();
    }
}
