package org.hollowmere.cleaner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileChanged;
import org.hollowmere.attachment.LocalFile;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that is saved again after it was attached is sent as one whole version, or not at all. */
class FileVersionTest {
    private static final String OLD = "payee,sum\nHarbour Ltd,100\n";

    @TempDir
    private Path folder;

    @Test
    void aChangeAnywhereIsFoundByTheReadThatWouldSendIt() throws Exception {
        var random = new SplittableRandom(Seeds.of(1));
        byte[] bytes = new byte[300_001];
        random.nextBytes(bytes);
        bytes[0] = 1;
        Screening screening = Samples.screen(bytes);
        // As Firefox does, it gives the file's present bytes, up to the length that it had.
        Attachment attached = screening.toSend(new Samples.InMemory("a", bytes), 1, true, false);

        for (int round = 0; round < 200; round++) {
            int start = random.nextInt(bytes.length);
            int count = 1 + random.nextInt(bytes.length - start);
            assertThat(attached.read(start, count)).isEqualTo(Arrays.copyOfRange(bytes, start, start + count));
            int changed = start + random.nextInt(count);
            bytes[changed]++;
            assertThatThrownBy(() -> attached.read(start, count)).isInstanceOf(FileChanged.class);
            bytes[changed]--;
        }
    }

    @Test
    void oneThatChangesWhileItIsScreenedIsRefused() throws Exception {
        Path path = Files.writeString(folder.resolve("a"), OLD);
        Files.setLastModifiedTime(path, FileTime.fromMillis(0));
        LocalFile file = LocalFile.of(path);

        for (String saved : List.of(OLD + "0", "payee", OLD.replace('1', '9'))) {
            Files.writeString(path, saved);
            try (var cleaner = new MetadataCleaner();
                    InputStream content = file.open()) {
                assertThatThrownBy(() -> cleaner.screen("", file.length(), content))
                        .isInstanceOf(FileChanged.class);
            }
        }
    }
}
