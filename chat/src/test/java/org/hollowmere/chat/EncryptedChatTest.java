package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class EncryptedChatTest extends ThreePeople {
    private static final String PASSPHRASE = "six random words would be better";
    private static final String[] LOOK = {
        "/contacts", "/to #desk", "/history", "/to #lunch", "/history", "/to ben", "/history", "/card"
    };

    private final Person locked;

    EncryptedChatTest(@TempDir Path root) throws Exception {
        super(root);
        locked = ada.with(PASSPHRASE);
    }

    @Test
    void nothingThatIsWrittenOrReceivedCanBeReadOnTheDisk() throws Exception {
        Path file = Files.writeString(root.resolve("agenda.txt"), "The agenda");
        locked.types(
                "/rename ben benedict", "/group #harbour benedict cem", "To the group", "/to benedict", "Sent words");
        ben.awaits(3, "/to ada", "Received words", "/file " + file);
        Files.delete(file);
        locked.awaits(2);

        assertThat(locked.types("/to benedict", "/history", "/save 5 " + root))
                .containsSubsequence("Sent words", "benedict: Received words", "agenda.txt", "10 bytes");
        assertThat(file).hasContent("The agenda");
        assertNoneOnDisk("benedict", "harbour", "To the group", " words", "agenda");
    }

    @Test
    void itOpensOnlyWithItsPassphrase() throws Exception {
        locked.types("/to ben", "Kept");
        for (Person other : List.of(ada, ada.with("another passphrase")))
            assertThatThrownBy(() -> other.types("/contacts"))
                    .hasMessageStartingWith(Text.of("problem_wrong_passphrase"));
        assertThat(locked.types("/to ben", "/history")).contains("Kept");
    }

    @Test
    void anOldFileIsEncryptedWholeAndItsOldBlocksAreOverwritten() throws Exception {
        drops.waitsForWake = "send";
        writeOldFile();
        String before = seenBy(ada);
        writeOldFile();

        try (var oldBlocks = Files.newInputStream(ada.file())) {
            assertThat(seenBy(locked)).contains("Welcome").isEqualTo(before);
            assertThat(oldBlocks.readAllBytes()).containsOnly(0);
        }
        assertNoneOnDisk("Welcome", "Unsent", "agenda", "#desk", "0123456789");
    }

    @Test
    void theNumberOfAnErasedMessageIsNotUsedAgain() throws Exception {
        ada.types("/to ben", "One");
        ada.types("/delete 1");
        assertThat(locked.types("/to ben", "Two")).contains("[2]");
    }

    /** Without the router's notice, which comes at any time. */
    private static String seenBy(Person person) throws Exception {
        return person.typesUntil(person.card(), LOOK).replaceAll("\nThe router is asleep.*", "");
    }

    private void writeOldFile() throws Exception {
        try (var in = new GZIPInputStream(OldChatTest.class.getResourceAsStream("bac96f4a.db.gz"))) {
            Files.write(ada.file(), in.readAllBytes());
        }
    }

    private void assertNoneOnDisk(String... words) throws Exception {
        var secrets = new ArrayList<>(List.of(words));
        for (Person person : List.of(ada, ben, cem))
            secrets.addAll(List.of(person.card(), FakeDrops.addressOf(person.card())));
        try (var files = Files.list(ada.data().resolve("chat"))) {
            for (Path file : files.toList()) {
                String content = Files.readString(file, ISO_8859_1);
                assertThat(secrets).as(file.toString()).noneMatch(content::contains);
            }
        }
    }
}
