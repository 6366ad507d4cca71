package org.hollowmere.core.tunnel;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.hollowmere.core.time.Timers;

/**
 * Decides when a relay gives up its tunnels for a while: when its line is swamped, and most relays have far wider
 * ones. Where all lines are alike, moving would only add builds to the crowd.
 */
final class Retreat {
    private static final int FAR_WIDER = 3;
    private static final long LASTS_MILLIS = 30_000;
    private static final long JUDGED_EVERY_MILLIS = 500;
    /** A tunnel whose owner cannot replace it stays, and is asked again. */
    private static final long ASKS_EVERY_MILLIS = 15_000;

    private final Timers timers;
    private final BooleanSupplier swamped;
    private final DoubleSupplier upKbit;
    private final RelayList others;
    private long judgeAt = Long.MIN_VALUE;
    private long askAt = Long.MIN_VALUE;
    private long until = Long.MIN_VALUE;

    Retreat(Timers timers, BooleanSupplier swamped, DoubleSupplier upKbit, RelayList others) {
        this.timers = timers;
        this.swamped = swamped;
        this.upKbit = upKbit;
        this.others = others;
    }

    boolean isOn() {
        return timers.now() < until;
    }

    /** Looks at the line, and says whether the tunnels' owners should now be asked to leave. */
    boolean asksToLeave() {
        long now = timers.now();
        if (now < judgeAt) return false;
        judgeAt = now + JUDGED_EVERY_MILLIS;
        if (!swamped.getAsBoolean() || FAR_WIDER * upKbit.getAsDouble() > usualKbit()) return false;
        until = now + LASTS_MILLIS;
        if (now < askAt) return false;
        askAt = now + ASKS_EVERY_MILLIS;
        return true;
    }

    /** The median, so that a few relays that boast cannot draw the others' tunnels to themselves. */
    private int usualKbit() {
        List<RelayList.Entry> relays = others.candidates();
        return relays.stream()
                .mapToInt(RelayList.Entry::upKbit)
                .sorted()
                .skip(relays.size() / 2)
                .findFirst()
                .orElse(0);
    }
}
