package org.hollowmere.web.parity;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Several threads wait for one monitor, as a page's requests do for its draft. */
final class MonitorParity {
    private static final int THREADS = 4;

    private final CompletableFuture<String> report = new CompletableFuture<>();
    private int served;

    static String run() {
        var parity = new MonitorParity();
        IntStream.range(0, THREADS).forEach(_ -> Thread.startVirtualThread(parity::serve));
        return parity.report
                .completeOnTimeout("a thread never got the monitor", 1, TimeUnit.MINUTES)
                .join();
    }

    private synchronized void serve() {
        try {
            Thread.sleep(Duration.ofMillis(50));
            if (++served == THREADS) report.complete("every thread got the monitor");
        } catch (InterruptedException e) {
            report.completeExceptionally(e);
        }
    }
}
