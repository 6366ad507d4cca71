package org.hollowmere.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.node.sqlite.RollbackJournal;
import org.hollowmere.store.FaultyDisk;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.record.Entry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BallastTest {
    @TempDir
    Path folder;

    private final AtomicLong freeSpace = new AtomicLong(1L << 40);

    private final Policy policy = new SampleRecords() {
        @Override
        public long heldReserve() {
            return 1 << 20;
        }

        @Override
        public boolean mayUseReserve(Entry entry) {
            return !entry.id().equals(SampleRecords.id(0));
        }
    };

    @Test
    void onADiskWithNoFreeBlockTheReserveIsUsedUpWithoutAnyFileGrowingAndIsThenTakenAgain() throws Exception {
        FaultyDisk.withFreeSpace(freeSpace::get, () -> {
            open().close();
            freeSpace.set(0);
            List<Long> sizes = sizes();
            long taken = 0;
            try (var disk = open()) {
                assertThat(disk.add(SampleRecords.record(0))).isFalse();
                while (disk.add(SampleRecords.record(taken + 1))) {
                    if (++taken % 100 == 0)
                        assertThat(disk.add(SampleRecords.tombstone(taken))).isTrue();
                    assertThat(sizes()).isEqualTo(sizes);
                }
                assertThat(taken).isGreaterThan(1000);

                freeSpace.set(1L << 40);
                assertThat(disk.add(SampleRecords.record(0))).isTrue();
                freeSpace.set(0);
                assertThat(disk.add(SampleRecords.record(taken + 1))).isTrue();
            }
            return true;
        });
    }

    private SampleDisk open() throws IOException {
        var disk = new SampleDisk(folder, SampleDisk.GROUP, policy);
        disk.shelf.open(true);
        return disk;
    }

    private List<Long> sizes() throws IOException {
        return List.of(Files.size(Shelf.fileIn(folder)), Files.size(RollbackJournal.of(Shelf.fileIn(folder))));
    }
}
