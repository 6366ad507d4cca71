package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;
import static org.hollowmere.lab.check.Timeline.NEVER;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.jspecify.annotations.Nullable;

/** Promise 4: a destination whose router restarts is reachable within 45 s, if half the network is up. */
public final class RestartCheck {
    public static final long LIMIT_MS = 45_000;

    /** How long a destination on {@code router} took to be reached; {@link Timeline#NEVER} if it was not. */
    public record Restart(int router, int destination, long at, long tookMillis) {}

    private enum Excuse {
        RUN_ENDED,
        DISTURBED_AGAIN,
        UNDER_HALF_UP
    }

    private RestartCheck() {}

    /** Returns an entry for each destination that was examined. */
    static List<Restart> check(Events network, Timeline timeline, int networkSize, Findings findings) {
        Table starts = network.of(Kind.STARTED);
        var times = new ArrayList<Restart>();
        for (int destination = 0; destination < timeline.destinations(); destination++) {
            int router = timeline.hostOf(destination);
            for (int row = starts.start(router), last = starts.start(router + 1); row < last; row++) {
                long t = starts.time(row);
                if (!starts.is(row, Kind.STARTED.column("restart"))) continue;
                Excuse excuse = excuse(router, t, timeline, networkSize);
                if (excuse != null) {
                    findings.excuse(Promise.RESTART, excuse);
                    continue;
                }
                long reachedAt = network.of(Kind.PROBED).next(destination, t);
                times.add(new Restart(router, destination, t, reachedAt == NEVER ? NEVER : reachedAt - t));
                if (reachedAt <= t + LIMIT_MS) continue;
                String story = "Router %d restarted at %s, with %d of %d routers up, but a probe %s."
                        .formatted(
                                router,
                                at(t),
                                timeline.upAt(t),
                                networkSize,
                                reachedAt == NEVER
                                        ? "never reached its destination " + destination
                                        : "reached its destination " + destination + " only at " + at(reachedAt));
                findings.violate(Promise.RESTART, t, story);
            }
        }
        findings.examine(Promise.RESTART, times.size());
        return times;
    }

    private static @Nullable Excuse excuse(int router, long start, Timeline timeline, int networkSize) {
        long deadline = start + LIMIT_MS;
        if (deadline > timeline.end()) return Excuse.RUN_ENDED;
        if (timeline.isDisturbed(router, start, deadline)) return Excuse.DISTURBED_AGAIN;
        for (long t = start + 1000; t <= deadline; t += 1000) {
            if (2 * timeline.upAt(t) < networkSize) return Excuse.UNDER_HALF_UP;
        }
        return null;
    }
}
