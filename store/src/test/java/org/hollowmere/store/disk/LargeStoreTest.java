package org.hollowmere.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.FakeTransports;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.record.Refusal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A large database holds up nobody. */
@EnabledOnOs(OS.LINUX)
class LargeStoreTest {
    private static final SeatKey KEY =
            SeatKey.found("test", new Seed(new byte[Id.SIZE]), 3).getFirst();

    @TempDir
    private Path folder;

    private long size;

    @BeforeEach
    void fillAStore() throws Exception {
        try (var disk = new Importer(folder, KEY, new SampleRecords())) {
            disk.add(LongStream.range(0, 500)
                    .mapToObj(n -> SampleRecords.of(n, 0, SampleDisk.DAY + 1, 0, -1, new byte[60_000]))
                    .toList());
        }
        size = Files.size(Shelf.fileIn(folder));
    }

    @Test
    void theSweepAfterAStartDoesNotReadItAllAgain() throws Exception {
        try (var disk = new SampleDisk(folder, KEY.view().group(), new SampleRecords())) {
            disk.shelf.open(true);
            long before = bytesReadByThisThread();
            disk.expire(SampleDisk.DAY);
            assertThat(bytesReadByThisThread() - before).isLessThan(size / 2);
        }
    }

    /** The check is held at its end, with the disk's lock, for as long as the test likes. */
    @Test
    void itOpensBeforeItsWholeFileHasBeenRead() throws Exception {
        var checking = new CompletableFuture<Void>();
        var mayEnd = new CompletableFuture<Void>();
        var policy = new SampleRecords() {
            @Override
            public void onOpened(Holdings holdings) {
                checking.complete(null);
                mayEnd.join();
            }
        };
        var network = new FakeTransports();
        long before = bytesReadByThisThread();
        try (var host = new StoreHost(folder, KEY, policy, Long.MAX_VALUE)) {
            assertThat(bytesReadByThisThread() - before).isLessThan(size / 2);
            network.services.put(host.address(), host);
            host.start(network.join(host.address()));
            checking.join();

            var client = new GroupClient(network.join(), policy, KEY.view(), List.of());
            Quorum answered = client.check(List.of(SampleRecords.id(1)), Patience.all(Duration.ofSeconds(5)))
                    .answered();
            mayEnd.complete(null);
            assertThat(answered.whyNot().reason()).isEqualTo(Refusal.Reason.CATCHING_UP);
        }
    }

    private static long bytesReadByThisThread() throws IOException {
        String line = Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst();
        return Long.parseLong(line.substring("rchar: ".length()));
    }
}
