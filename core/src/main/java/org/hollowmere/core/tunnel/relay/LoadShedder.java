package org.hollowmere.core.tunnel.relay;

import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.hollowmere.core.flow.CoDel;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.path.PathSelector;
import org.hollowmere.core.tunnel.path.RelayList;

/**
 * Decides when a relay asks owners to move their tunnels: when its uplink has a standing queue or is overbooked, and the
 * median relay has far more capacity. If all uplinks are alike, moving would only add builds to the load, and senders must slow down
 * instead.
 */
final class LoadShedder {
    private static final int FAR_WIDER = 3;
    private static final long SHED_FOR_MILLIS = 30_000;

    /** A tunnel whose owner cannot replace it stays, and is asked again. */
    private static final long ASK_EVERY_MILLIS = 15_000;

    private final Timers timers;
    private final BooleanSupplier overloaded;
    private final IntSupplier capacityKbit;
    private final RelayList others;
    private long judgeAt = Long.MIN_VALUE;
    private long askAt = Long.MIN_VALUE;
    private long shedUntil = Long.MIN_VALUE;

    LoadShedder(Timers timers, BooleanSupplier overloaded, IntSupplier capacityKbit, RelayList others) {
        this.timers = timers;
        this.overloaded = overloaded;
        this.capacityKbit = capacityKbit;
        this.others = others;
    }

    long sheddingUntil() {
        return shedUntil;
    }

    boolean isShedding() {
        return timers.now() < shedUntil;
    }

    /** Checks the uplink, and returns whether the tunnels' owners should now be asked to replace them. */
    boolean shouldAskToLeave() {
        long now = timers.now();
        if (now < judgeAt || !overloaded.getAsBoolean()) return false;
        judgeAt = now + CoDel.INTERVAL_MILLIS;
        if ((long) FAR_WIDER * capacityKbit.getAsInt() > typicalKbit()) return false;
        shedUntil = now + SHED_FOR_MILLIS;
        if (now < askAt) return false;
        askAt = now + ASK_EVERY_MILLIS;
        return true;
    }

    /**
     * The median claim, so that a few relays cannot attract other relays' tunnels by overstating their capacity. It is capped as
     * the weights of guards and far ends are, since tunnels that move are no likelier to find a relay above the cap.
     */
    private long typicalKbit() {
        int[] claims = others.candidates().stream()
                .mapToInt(RelayList.Entry::upKbit)
                .sorted()
                .toArray();
        return claims.length == 0
                ? 0
                : Math.min(claims[claims.length / 2], PathSelector.capacityCap(claims, RateClass.CHAT));
    }
}
