package org.hollowmere.core.tunnel.relay;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Limits the dials that tunnels cause at their endpoints, since each takes three scalar multiplications and a place in
 * the table of links. When there are too many, neighbouring subnets take turns, and so do the tunnels of each.
 */
final class DialLimiter {
    private static final int PER_SECOND = 500;
    private static final int BURST = 1_000;
    private static final long SERVE_EVERY_MILLIS = 10;

    private final TokenBucket tokens;
    private final Timer timer;
    private final LinkedHashMap<Long, LinkedHashSet<Runnable>> waitersBySubnet = new LinkedHashMap<>(0);
    private boolean turnGiven;

    DialLimiter(Timers timers) {
        tokens = new TokenBucket(timers, PER_SECOND, BURST);
        timer = timers.timer(this::serve);
    }

    /** Whether to dial now. If not, {@code retry} is called when it is the caller's turn. */
    boolean take(long subnet, Runnable retry) {
        boolean mayTake = turnGiven || waitersBySubnet.isEmpty();
        turnGiven = false;
        if (mayTake && tokens.take()) return true;
        waitersBySubnet.computeIfAbsent(subnet, _ -> new LinkedHashSet<>()).add(retry);
        if (!timer.isSet()) timer.after(SERVE_EVERY_MILLIS);
        return false;
    }

    void cancel(long subnet, Runnable retry) {
        waitersBySubnet.computeIfPresent(
                subnet, (_, waiters) -> waiters.remove(retry) && waiters.isEmpty() ? null : waiters);
    }

    private void serve() {
        while (!waitersBySubnet.isEmpty() && tokens.has()) {
            Map.Entry<Long, LinkedHashSet<Runnable>> turn = waitersBySubnet.pollFirstEntry();
            Runnable retry = turn.getValue().removeFirst();
            if (!turn.getValue().isEmpty()) waitersBySubnet.put(turn.getKey(), turn.getValue());
            turnGiven = true;
            retry.run();
            turnGiven = false;
        }
        if (!waitersBySubnet.isEmpty()) timer.after(SERVE_EVERY_MILLIS);
    }
}
