package org.hollowmere.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.hollowmere.store.FaultyDisk;
import org.hollowmere.store.SampleRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoomForRecordsTest {
    private final Policy policy = new SampleRecords() {
        @Override
        public long chunksLeaveFree() {
            return 100 << 20;
        }
    };

    @Test
    void aChunkThatNeedsNoAdmissionLeavesItToo(@TempDir Path folder) throws Exception {
        try (var disk = new SampleDisk(folder, SampleDisk.GROUP, policy)) {
            disk.shelf.open(true);
            disk.add(SampleRecords.withChunks(1, 2));

            assertThat(FaultyDisk.withFreeSpace(() -> 200 << 20, () -> disk.addChunk(1, 0))
                            .chunks())
                    .isEqualTo(1);
            assertThat(FaultyDisk.withFreeSpace(() -> 50 << 20, () -> disk.addChunk(1, 1))
                            .chunks())
                    .isEqualTo(1);
            assertThat(FaultyDisk.withFreeSpace(() -> 50 << 20, () -> disk.add(SampleRecords.record(2))))
                    .isTrue();
        }
    }
}
