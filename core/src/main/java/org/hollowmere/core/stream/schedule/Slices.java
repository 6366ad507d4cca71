package org.hollowmere.core.stream.schedule;

import java.util.List;
import java.util.function.Consumer;
import org.hollowmere.core.time.Timers;

/** Spreads work on many streams over several turns of the router's thread, so that no one destination or peer holds up the rest. */
public final class Slices {
    /** A few milliseconds' work. */
    public static final int STREAMS_IN_A_TURN = 512;

    private Slices() {}

    /** Begins at once. A stream may have ended by the time that it is visited. */
    public static <T> void visit(Timers timers, List<T> streams, Consumer<T> action) {
        int now = Math.min(streams.size(), STREAMS_IN_A_TURN);
        streams.subList(0, now).forEach(action);
        if (now < streams.size()) timers.after(1, () -> visit(timers, streams.subList(now, streams.size()), action));
    }
}
