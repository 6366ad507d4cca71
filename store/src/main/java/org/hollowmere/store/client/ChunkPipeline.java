package org.hollowmere.store.client;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.store.platform.Platform;

/**
 * The calls for a range of chunks at one host. As many are in flight as the path's bandwidth and delay call for, as in BBR.
 * For one thread at a time.
 */
public final class ChunkPipeline {
    /** Few enough to arrive within a message's minute on a slow line. */
    public static final int LEAST_WINDOW = 8;

    /** Of 256 KiB each, they nearly fill a stream's widest window. */
    private static final int WIDEST_WINDOW = 48;

    private static final int GAIN = 3;

    @FunctionalInterface
    public interface Calls {
        HostChannel.Call make(int index) throws IOException;
    }

    private record Sent(HostChannel.Call call, long at) {}

    private final Calls calls;
    private final int end;
    private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();
    private final RateMeter answers = new RateMeter(1_000);
    private long quickestMillis = Integer.MAX_VALUE;
    private int next;

    /** {@code end} is exclusive. */
    public ChunkPipeline(int first, int end, Calls calls) {
        this.calls = calls;
        this.end = end;
        next = first;
    }

    /** The call for the next chunk in order. The one before must have been answered. */
    public HostChannel.Call next() throws IOException {
        return next(WIDEST_WINDOW);
    }

    /** The same, but it makes no further call while {@code limit} are in flight, which is at least one. */
    public HostChannel.Call next(int limit) throws IOException {
        long now = TimeUnit.NANOSECONDS.toMillis(Platform.current().nanoTime());
        if (!inFlight.isEmpty()) {
            quickestMillis = Math.min(quickestMillis, now - inFlight.remove().at);
            answers.add(1, now);
        }
        int window =
                Math.clamp((long) (GAIN * answers.perSecond(now) * quickestMillis / 1000), LEAST_WINDOW, WIDEST_WINDOW);
        while (next < end && inFlight.size() < Math.min(window, limit)) inFlight.add(new Sent(calls.make(next++), now));
        return inFlight.element().call;
    }
}
