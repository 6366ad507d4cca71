package org.hollowmere.core.tunnel;

import java.util.HashMap;
import java.util.Map;
import org.hollowmere.core.time.Timers;

/**
 * How much new work a destination may take on while the network is crowded. Relays say when they are. The destination
 * then keeps to what they reserved for it, or to what it sent before, since the network carried that; and lets go by
 * degrees.
 */
final class Thrift {
    /** Longer than a crowded relay leaves between notices. */
    private static final long NOTICE_COUNTS_MILLIS = 6_000;
    /** One crowded relay is no crowded network, and one or two lying ones must not be able to throttle us. */
    private static final int CROWDED_TUNNELS = 3;

    private static final double DOUBLES_EVERY_MILLIS = 6_000;
    private static final long LASTS_MILLIS = 20_000;
    private static final long EXCUSES_MILLIS = 10_000;
    private static final double OVER_HABIT = 1.25;
    private static final double MOST_HABIT = 30;
    /** The network may have shrunk, or the habit have been too much for it. */
    private static final double HABIT_HALVES_IN_MILLIS = 240_000;
    /**
     * Credit and debt, in seconds of the allowance. The debt covers a conversation, so that one once begun is not held
     * up.
     */
    private static final double MOST_SAVED = 12;

    private static final double MOST_OWED = 60;
    private static final double CELLS_TO_OPEN = 8;

    private final Timers timers;
    private final Habit habit;
    private final Map<Integer, Long> noticedAt = new HashMap<>(4);
    private long beganAt;
    private long crowdedAt;
    private long onUntil = Long.MIN_VALUE;
    private double usual;
    private double allowance;
    private double cells;
    private long cellsAt;

    Thrift(Timers timers) {
        this.timers = timers;
        this.habit = new Habit(timers.now());
    }

    boolean isOn() {
        return timers.now() < onUntil;
    }

    /** Thrift outlasts the crowd, but a late answer is excused only while relays still complain. */
    boolean excusesDelay() {
        return isOn() && timers.now() - crowdedAt < EXCUSES_MILLIS;
    }

    void onCrowded(int tunnel, double reservedCellsPerSecond) {
        long now = timers.now();
        noticedAt.values().removeIf(at -> at < now - NOTICE_COUNTS_MILLIS);
        noticedAt.put(tunnel, now);
        if (noticedAt.size() < CROWDED_TUNNELS) return;
        if (isOn()) {
            cells = balance();
        } else {
            beganAt = now;
            usual = Math.min(OVER_HABIT * habit.cellsPerSecond(now), MOST_HABIT);
            cells = MOST_SAVED * usual;
        }
        cellsAt = now;
        crowdedAt = now;
        onUntil = now + LASTS_MILLIS;
        allowance =
                Math.max(reservedCellsPerSecond, usual * StrictMath.pow(0.5, (now - beganAt) / HABIT_HALVES_IN_MILLIS));
    }

    void onCellSent() {
        habit.onCell(timers.now());
        if (isOn()) cells = Math.max(balance() - 1, -2 * MOST_OWED * allowance);
    }

    /** Conversations under way come before new ones, which cost a lookup and an opening as well. */
    boolean allows(boolean newStream) {
        if (!isOn() || balance() >= (newStream ? CELLS_TO_OPEN : -MOST_OWED * allowance)) return true;
        // While there is more demand than allowance, letting go would only bring the crowd back at once.
        onUntil = Math.max(onUntil, timers.now() + LASTS_MILLIS / 2);
        return false;
    }

    /** In cells a second. It grows for as long as relays do not complain. */
    double share() {
        return allowance * StrictMath.pow(2, (timers.now() - crowdedAt) / DOUBLES_EVERY_MILLIS);
    }

    private double balance() {
        long now = timers.now();
        double share = share();
        cells = Math.min(MOST_SAVED * share, cells + (now - cellsAt) * share / 1000);
        cellsAt = now;
        return cells;
    }
}
