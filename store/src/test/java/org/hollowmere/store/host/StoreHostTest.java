package org.hollowmere.store.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.protocol.HostStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreHostTest {
    @Test
    void workThatAStopCutsShortIsNotBlamedOnTheDisk(@TempDir Path folder) throws Exception {
        SeatKey key = SeatKey.found("test", new Seed(new byte[Seed.SIZE]), 3).getFirst();
        var worker = new CompletableFuture<Thread>();
        var work = new CompletableFuture<Void>();
        var host = new StoreHost(folder, key, new SampleRecords(), Long.MAX_VALUE, _ -> {
            worker.complete(Thread.currentThread());
            Futures.await(work.copy());
        });
        Thread thread = worker.get();

        host.close();
        work.cancel(false);
        thread.join();

        assertThat(host.status().warnings()).doesNotContain(HostStatus.Warning.FAILING);
    }
}
