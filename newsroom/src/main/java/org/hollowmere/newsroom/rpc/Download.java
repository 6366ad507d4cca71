package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.Timeouts;

/**
 * Chooses the host that files are fetched from. One that is silent is left early, and slow ones take equal turns, so a
 * hostile host cannot hold a file back until it expires. For one thread at a time.
 */
public final class Download {
    /** Goes on from where the last one stopped. */
    @FunctionalInterface
    public interface Attempt {
        void from(HostClient host) throws IOException;
    }

    private final HostGroup hosts;
    private final Timeouts timeouts;

    /** A host that fails goes to the back, so that later files do not wait for it again. */
    private final Deque<Address> order;

    /** For a host that sends nothing. It doubles when every host has been silent, since the slow line is then probably ours. */
    private Duration patience;

    public Download(HostGroup hosts) {
        this.hosts = hosts;
        timeouts = hosts.network().timeouts();
        Map<Boolean, List<Address>> bySilence =
                hosts.client().hosts().stream().collect(Collectors.partitioningBy(hosts.client()::isSuspected));
        order = new ArrayDeque<>(bySilence.getOrDefault(false, List.of()));
        order.addAll(bySilence.getOrDefault(true, List.of()));
        patience = timeouts.straggler();
    }

    /** Hosts are tried in turn for as long as one of them raises {@code progress}. Says whether an attempt succeeded. */
    public boolean run(Attempt attempt, LongSupplier progress) {
        while (true) {
            long before = progress.getAsLong();
            boolean timedOut = false;
            for (int left = order.size(); left > 0 && progress.getAsLong() == before; left--) {
                long startedAt = Platform.current().nanoTime();
                if (succeeds(attempt)) return true;
                timedOut |= Futures.hasPassed(patience, startedAt);
                order.addLast(order.removeFirst());
            }
            if (progress.getAsLong() > before) continue;
            if (!timedOut || patience.compareTo(timeouts.response()) >= 0) return false;
            patience = patience.multipliedBy(2);
        }
    }

    private boolean succeeds(Attempt attempt) {
        long startedAt = Platform.current().nanoTime();
        try (var host = new HostClient(hosts, order.getFirst())) {
            // A host is not left while it sends: what is on its way would fill a slow line, and the next would seem
            // silent too.
            host.setStallTimeout(() -> patience);
            host.endWhen(() -> hasHadItsTurn(host.chunksReceived(), Futures.since(startedAt)));
            attempt.from(host);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** A host that gives a chunk for each {@link Timeouts#retry} gives the largest files in six hours, and may go on. */
    private boolean hasHadItsTurn(int chunks, Duration taken) {
        return chunks > 0
                && taken.compareTo(timeouts.response().multipliedBy(2)) > 0
                && taken.compareTo(timeouts.retry().multipliedBy(chunks)) > 0;
    }
}
