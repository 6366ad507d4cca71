package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.facts.StorageFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bits are flipped in the live entries of an index, in a mailbox with one copy. */
class DamagedIndexTest {

    private Path file;

    @BeforeEach
    void fill(@TempDir Path folder) throws Exception {
        file = folder.resolve("box.db");
        Mail.put(file, Mail.arrival("a", 0, "first"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"by_id", "by_box_and_id"})
    void aDamagedEntryOfAnIndexHidesNoMail(String index) throws Exception {
        byte[] good = Files.readAllBytes(file);
        int entry = firstEntryOf(index);
        for (int bit = 0; bit < good[entry] * Byte.SIZE; bit++) {
            byte[] damaged = good.clone();
            damaged[entry + bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            Files.write(file, damaged);
            try (MailStore store = Mail.open(file)) {
                assertThat(Mail.texts(store)).containsExactly("first");
            } catch (StorageFailure e) {
                assertThat(e).hasMessageContaining("is damaged");
            }
        }
    }

    @Test
    void andIsMendedUnasked() throws Exception {
        byte[] damaged = Files.readAllBytes(file);
        damaged[firstEntryOf("by_id") + 10] ^= 1;
        Files.write(file, damaged);

        try (MailStore store = Mail.open(file)) {
            assertThat(Mail.texts(store)).containsExactly("first");
        }
    }

    /** Its place in the file, by its page's first cell pointer. The end of the page may be free space. */
    private int firstEntryOf(String index) throws Exception {
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
                var row = other.createStatement()
                        .executeQuery("SELECT rootpage FROM sqlite_schema WHERE name = '" + index + "'")) {
            int page = 4096 * (row.getInt(1) - 1);
            return page + ByteBuffer.wrap(Files.readAllBytes(file)).getShort(page + 8);
        }
    }
}
