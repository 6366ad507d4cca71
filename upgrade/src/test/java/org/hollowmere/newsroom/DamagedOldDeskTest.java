package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.testing.Disks;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A desk of format 1 that is damaged before this release has opened it. */
class DamagedOldDeskTest {
    @ParameterizedTest
    @ValueSource(strings = {"15ca741", "557cbaf4"})
    void itIsConvertedAlthoughItsVersionIsLost(String commit, @TempDir Path root) throws Exception {
        Path folder = root.resolve("Ada");
        Disks.copy(Path.of("src/test/resources/upgrade", commit, "Ada"), folder);
        try (var file = new RandomAccessFile(folder.resolve("desk.db").toFile(), "rw")) {
            file.write(new byte[100]);
        }

        try (JournalistStore desk = JournalistStore.unlock(folder, FakeNewsroom.PASSPHRASE, new NewsroomConverter())) {
            assertThat(FakeNewsroom.texts(desk)).contains("first", "a reply", "second");
        }
    }
}
