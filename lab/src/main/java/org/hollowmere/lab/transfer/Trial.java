package org.hollowmere.lab.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hollowmere.store.platform.Futures;

/** One transfer on real processes, with the connections and threads that end with it. */
final class Trial {
    /** For a new address to be found, and to have all its tunnels. */
    static final Duration SETTLE = Duration.ofSeconds(1);

    private static final int SHORT_EXCHANGES = 2;

    @FunctionalInterface
    interface Work {
        void run() throws IOException, InterruptedException;
    }

    @FunctionalInterface
    interface Measurement {
        /** In seconds. */
        double take(Trial trial) throws IOException, InterruptedException;
    }

    private final CompletableFuture<Double> seconds = new CompletableFuture<>();
    private final List<Closeable> open = new CopyOnWriteArrayList<>();

    private Trial() {}

    /** Fails as soon as any of its threads does. */
    static double run(Measurement measurement, Duration limit) throws IOException {
        var trial = new Trial();
        trial.inBackground(() -> trial.seconds.complete(measurement.take(trial)));
        try {
            return Futures.await(trial.seconds, limit);
        } finally {
            for (Closeable each : trial.open) each.close();
        }
    }

    /** Short exchanges come first, so that the clock starts with tunnels built and the lookup done. */
    static double time(Work shortExchange, Work transfer) throws IOException, InterruptedException {
        Thread.sleep(SETTLE);
        for (int i = 0; i < SHORT_EXCHANGES; i++) shortExchange.run();
        long began = System.nanoTime();
        transfer.run();
        return secondsSince(began);
    }

    static double secondsSince(long nanoTime) {
        return (System.nanoTime() - nanoTime) / 1e9;
    }

    <T extends Closeable> T keep(T resource) {
        open.add(resource);
        return resource;
    }

    void inBackground(Work work) {
        Thread thread = Thread.ofPlatform().daemon().start(() -> {
            try {
                work.run();
            } catch (IOException | InterruptedException | RuntimeException e) {
                seconds.completeExceptionally(e);
            }
        });
        open.add(thread::interrupt);
    }
}
