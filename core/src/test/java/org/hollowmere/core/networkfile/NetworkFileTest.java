package org.hollowmere.core.networkfile;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.core.networkfile.TestKeepers.FAR_OFF;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The attacks that The Update Framework names, each against a program that holds a genuine file. */
class NetworkFileTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final int SIGNATURE = Crypto.KEY + Crypto.SIGNATURE;

    private final TestKeepers first = new TestKeepers(1);
    private final TestKeepers second = new TestKeepers(2);
    private final TestKeepers thieves = new TestKeepers(3);
    private final Crypto crypto = first.crypto;

    @Test
    void keepersSignOneAfterAnotherWithOnlyTheTextBetweenThem() throws Exception {
        var download = new Listing.Download("a.deb", 7, "ab".repeat(32));
        var listing = new Listing(
                1, FAR_OFF, "0.2", first.listing(1, 0, 3).cards(), List.of("b"), List.of("m"), List.of(download));
        String once = Draft.first(first.keepers(), listing, crypto)
                .signedBy(first.signers.get(2))
                .toText();
        assertRefused(() -> NetworkFile.parse(once.getBytes(UTF_8), crypto), "1 more of its keepers");

        Draft received = Draft.parse(once.getBytes(UTF_8), crypto);
        assertThat(received.signedBy(first.signers.get(2)).lacking()).isOne();
        assertRefused(() -> received.signedBy(thieves.signers.getFirst()), "not one of its keepers");

        String twice = received.signedBy(first.signers.getFirst()).toText();
        assertThat(NetworkFile.parse(twice.getBytes(UTF_8), crypto).listing()).isEqualTo(listing);
    }

    @Test
    void noBitCanBeChangedAndNoByteAddedOrCut() throws Exception {
        byte[] genuine = first.handOver(first.file(1), second).toBytes();
        for (int at = 0; at < genuine.length; at++) {
            byte[] changed = genuine.clone();
            changed[at] ^= (byte) (1 << (at % 8));
            byte[] cut = Arrays.copyOf(genuine, at);
            assertRefused(() -> NetworkFile.read(changed, crypto), "");
            assertRefused(() -> NetworkFile.read(cut, crypto), "");
        }
        assertRefused(() -> NetworkFile.read(Arrays.copyOf(genuine, genuine.length + 1), crypto), "trailing");
    }

    @Test
    void oneKeepersSignatureDoesNotCountTwice() throws Exception {
        byte[] forged = first.file(1).toBytes().clone();
        System.arraycopy(forged, forged.length - SIGNATURE, forged, forged.length - 2 * SIGNATURE, SIGNATURE);
        assertRefused(() -> NetworkFile.read(forged, crypto), "repeated");
        KeeperKey key = KeeperKey.of(first.signers.getFirst());
        assertRefused(() -> Keepers.of(List.of(key, key), 2, crypto), "named twice");
    }

    @Test
    void aFileOfOtherKeepersIsRefused() throws Exception {
        assertRefused(() -> first.file(1).checkSuccessor(thieves.file(2), NOW), "forged or of another network");
    }

    @Test
    void thereIsNoWayBack() throws Exception {
        first.file(2).checkSuccessor(first.file(3), NOW);
        assertRefused(() -> first.file(2).checkSuccessor(first.file(1), NOW), "older than edition 1.2");
        assertRefused(
                () -> first.file(2).checkSuccessor(first.file(first.listing(2, FAR_OFF, 4)), NOW),
                "two different files");
    }

    @Test
    void anExpiredFileIsRefusedButStillPinsItsKeepers() throws Exception {
        NetworkFile expired = first.file(first.listing(2, NOW, 3));
        first.file(1).checkSuccessor(expired, NOW - 1);
        assertRefused(() -> first.file(1).checkSuccessor(expired, NOW), "expired on 2027-01-15");
        expired.checkSuccessor(first.file(3), NOW);
    }

    @Test
    void anOldPackageFollowsEveryChangeOfKeepers() throws Exception {
        NetworkFile newest = second.handOver(first.handOver(first.file(9), second), new TestKeepers(4));
        first.file(1).checkSuccessor(NetworkFile.read(newest.toBytes(), crypto), NOW);
        assertThat(newest.fingerprint()).isEqualTo(first.file(1).fingerprint());
        assertThat(newest.edition()).hasToString("3.1");
    }

    @Test
    void aChangeOfKeepersNeedsEnoughOfTheOldAndOfTheNew() throws Exception {
        Draft change = Draft.after(first.file(1), thieves.keepers(), first.listing(2, FAR_OFF, 3), crypto);
        Draft coup = thieves.signed(change).signedBy(first.signers.getFirst());
        assertRefused(() -> NetworkFile.of(coup), "1 more of the former ones");
        assertRefused(() -> NetworkFile.of(first.signed(change)), "2 more of its keepers");
    }

    @Test
    void anUnsignedChangeCannotHideBehindALaterOne() throws Exception {
        Root genuine = signed(Root.unsigned(null, first.keepers(), crypto), first);
        Root coup = signed(Root.unsigned(genuine, thieves.keepers(), crypto), thieves);
        Root later = signed(signed(Root.unsigned(coup, second.keepers(), crypto), thieves), second);
        var out = new WireWriter().u8(1).u8(3);
        List.of(genuine, coup, later).forEach(root -> root.write(out));
        byte[] forged = out.blob(first.listing(2, FAR_OFF, 3).toBytes()).u8(0).toBytes();
        assertRefused(() -> Draft.read(forged, crypto), "an earlier set of keepers");
    }

    @Test
    void formerKeepersHaveNoPowerOverAProgramThatKnowsTheirSuccessors() throws Exception {
        NetworkFile fastForwarded = first.file(0xffff_ffffL);
        NetworkFile recovered = first.handOver(first.file(1), second);
        fastForwarded.checkSuccessor(recovered, NOW);
        assertRefused(() -> recovered.checkSuccessor(fastForwarded, NOW), "older");

        NetworkFile fork = thieves.handOver(first.handOver(first.file(1), thieves), new TestKeepers(4));
        assertRefused(() -> recovered.checkSuccessor(fork, NOW), "may have been stolen");
    }

    @Test
    void itsSizeAndItsTextAreLimited() throws Exception {
        assertRefused(
                () -> first.file(first.listing(1, FAR_OFF, Listing.MAX_CARDS + 1)), "more than 256 contact cards");
        List<String> bridges = Collections.nCopies(Listing.MAX_BRIDGES, "b".repeat(2_048));
        var full = new Listing(
                1,
                FAR_OFF,
                "",
                first.listing(1, 0, Listing.MAX_CARDS).cards(),
                bridges,
                bridges.subList(0, 4),
                List.of());
        assertRefused(() -> first.file(full), "more than 64 KiB");
        assertRefused(() -> NetworkFile.parse(new byte[NetworkFile.MAX_TEXT_BYTES + 1], crypto), "more than 64 KiB");
        var drivesTerminals = new Listing(1, FAR_OFF, "\033[2J", List.of(), List.of(), List.of(), List.of());
        assertRefused(() -> first.file(drivesTerminals), "printable ASCII");
    }

    @Test
    void itsTextSurvivesEditorsAndMail() throws Exception {
        NetworkFile file = first.file(1);
        String quoted = "\ufeff> " + file.toText().toUpperCase(Locale.ROOT).replace("\n", " \r\n> ");
        assertThat(NetworkFile.parse(quoted.getBytes(UTF_8), crypto)).isEqualTo(file);
        assertThat(NetworkFile.parse(quoted.getBytes(UTF_16), crypto)).isEqualTo(file);
    }

    @Test
    void aMiscopiedPublicKeyIsNoticed() throws Exception {
        KeeperKey key = KeeperKey.of(first.signers.getFirst());
        String text = key.text(crypto);
        assertThat(KeeperKey.parse(text, crypto)).isEqualTo(key);
        assertRefused(
                () -> KeeperKey.parse(
                        text.substring(0, 30) + (text.charAt(30) == 'a' ? 'b' : 'a') + text.substring(31), crypto),
                "miscopied");
    }

    @ParameterizedTest
    @CsvSource({
        "0.10.0, 0.9.9+20270101, true",
        "0.1.1, 0.1, true",
        "0.1.0, 0.1, false",
        "0.1.0+20270102, 0.1.0+20270101, true",
        "0.1.0+20270101, 0.1.0+20270101, false",
        "0.1.0+20270102, 0.1.0, false",
        "0.1.0, 0.2.0+1, false",
        "0.2.0, (not packaged), false",
        "'', 0.1.0, false"
    })
    void versionsAreComparedByTheirNumbers(String announced, String own, boolean isNewer) {
        assertThat(Versions.isNewer(announced, own)).isEqualTo(isNewer);
    }

    private static Root signed(Root root, TestKeepers by) {
        return root.signedBy(by.signers.get(0)).signedBy(by.signers.get(1));
    }

    private static void assertRefused(ThrowingCallable reading, String cause) {
        assertThatThrownBy(reading).isInstanceOf(Malformed.class).hasMessageContaining(cause);
    }
}
