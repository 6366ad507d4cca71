package org.hollowmere.core.tunnel;

import java.util.HashMap;
import java.util.Map;
import org.hollowmere.core.time.Timers;

/**
 * How much new work a destination may take on while the network is crowded. Relays say when they are; the destination
 * then keeps to what they reserved for it, which always gets through, and lets go again by degrees.
 */
final class Thrift {
    /** Longer than a crowded relay leaves between notices. */
    private static final long NOTICE_COUNTS_MILLIS = 12_000;
    /** One crowded relay is no crowded network, and one or two lying ones must not be able to throttle us. */
    private static final int TUNNELS_TO_BEGIN = 3;

    private static final int TUNNELS_TO_CONTINUE = 2;
    private static final double DOUBLES_EVERY_MILLIS = 12_000;
    private static final long LASTS_MILLIS = 20_000;
    /** Credit and debt, in seconds of the reservation. */
    private static final double MOST_SAVED = 12;

    private static final double MOST_OWED = 16;
    private static final double NEEDED_TO_OPEN = 8;

    private final Timers timers;
    private final Map<Integer, Long> noticedAt = new HashMap<>(4);
    private long crowdedAt;
    private long onUntil = Long.MIN_VALUE;
    private double reservedPerMilli;
    private double cells;
    private long cellsAt;

    Thrift(Timers timers) {
        this.timers = timers;
    }

    boolean isOn() {
        return timers.now() < onUntil;
    }

    void onCrowded(int tunnel, double reservedCellsPerSecond) {
        long now = timers.now();
        noticedAt.values().removeIf(at -> at < now - NOTICE_COUNTS_MILLIS);
        noticedAt.put(tunnel, now);
        if (noticedAt.size() < (isOn() ? TUNNELS_TO_CONTINUE : TUNNELS_TO_BEGIN)) return;
        cells = isOn() ? balance() : 0;
        cellsAt = now;
        crowdedAt = now;
        onUntil = now + LASTS_MILLIS;
        reservedPerMilli = reservedCellsPerSecond / 1000;
    }

    void onCellSent() {
        if (isOn()) cells = Math.max(balance() - 1, -seconds(2 * MOST_OWED));
    }

    /** Conversations under way come before new ones, which cost a lookup and an opening as well. */
    boolean allows(boolean newStream) {
        if (!isOn() || balance() >= seconds(newStream ? NEEDED_TO_OPEN : -MOST_OWED)) return true;
        // While there is more demand than allowance, letting go would only bring the crowd back at once.
        onUntil = Math.max(onUntil, timers.now() + LASTS_MILLIS / 2);
        return false;
    }

    private double balance() {
        long now = timers.now();
        double ease = StrictMath.pow(2, (now - crowdedAt) / DOUBLES_EVERY_MILLIS);
        cells = Math.min(seconds(MOST_SAVED), cells + (now - cellsAt) * reservedPerMilli * ease);
        cellsAt = now;
        return cells;
    }

    private double seconds(double ofReservation) {
        return ofReservation * 1000 * reservedPerMilli;
    }
}
