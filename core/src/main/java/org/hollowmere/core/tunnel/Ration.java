package org.hollowmere.core.tunnel;

import org.hollowmere.core.time.Timers;

/**
 * How much new work a destination may take on while the network is overloaded: what relays reserved for it, or what it
 * sent before, since the network carried that. It grows for as long as relays do not complain.
 */
final class Ration {
    private static final long LASTS_MILLIS = 20_000;
    /** On trial it ends so soon unless relays complain again, which they do after four seconds. */
    private static final long TRIAL_MILLIS = 6_000;
    /** A burst that meets at one relay can be there for its second complaint, but hardly for its third. */
    private static final long THIRD_TIME_MILLIS = 7_000;

    private static final double DOUBLES_EVERY_MILLIS = 6_000;
    private static final double OVER_HABIT = 1.25;
    private static final double MOST_HABIT = 30;
    /** The network may have shrunk, or the habit have been too much for it. */
    private static final double HABIT_HALVES_IN_MILLIS = 240_000;

    private static final double CELLS_TO_OPEN = 8;

    // Credit and debt, in seconds of the ration.
    private static final double SAVED_AT_FIRST = 6;
    private static final double MOST_SAVED = 12;
    /** It covers a conversation, so that one once begun is not held up. */
    private static final double MOST_OWED = 60;
    /** A busy destination's habit is made of bursts, so it may open streams while it owes so much. */
    private static final double OWED_WHILE_OPENING = 20;

    private static final double BUSY_FROM_CELLS_PER_SECOND = 2;

    private final Timers timers;
    private final long beganAt;
    private final double usual;
    private boolean onTrial = true;
    private long endsAt;
    private long tightenedAt;
    private double least;
    private double cells;
    private long cellsAt;

    /** Both rates are in cells a second. */
    Ration(Timers timers, double habit, double reserved) {
        this.timers = timers;
        beganAt = timers.now();
        endsAt = beganAt + TRIAL_MILLIS;
        tightenedAt = beganAt;
        cellsAt = beganAt;
        usual = atFirst(habit, 0);
        least = atFirst(habit, reserved);
        cells = SAVED_AT_FIRST * usual;
    }

    static double atFirst(double habit, double reserved) {
        return Math.max(reserved, Math.min(OVER_HABIT * habit, MOST_HABIT));
    }

    boolean isOver() {
        return timers.now() >= endsAt;
    }

    boolean isOnTrial() {
        return onTrial;
    }

    /** Any crowd takes back what the ration has grown by, but only one that {@code stays} prolongs it. */
    void tighten(double reserved, boolean stays) {
        catchUp();
        tightenedAt = timers.now();
        least = Math.max(reserved, usual * StrictMath.pow(0.5, (tightenedAt - beganAt) / HABIT_HALVES_IN_MILLIS));
        if (!stays) return;
        onTrial = tightenedAt - beganAt < THIRD_TIME_MILLIS;
        endsAt = tightenedAt + (onTrial ? TRIAL_MILLIS : LASTS_MILLIS);
    }

    void onCell() {
        catchUp();
        cells = Math.max(cells - 1, -2 * MOST_OWED * least);
    }

    /** Conversations under way come before new ones, which cost a lookup and an opening as well. */
    boolean allows(boolean newStream) {
        catchUp();
        double toOpen = CELLS_TO_OPEN - OWED_WHILE_OPENING * Math.max(0, least - BUSY_FROM_CELLS_PER_SECOND);
        if (cells >= (newStream ? toOpen : -MOST_OWED * least)) return true;
        // While there is more demand than ration, letting go would only bring the crowd back at once.
        if (!onTrial) endsAt = Math.max(endsAt, timers.now() + LASTS_MILLIS / 2);
        return false;
    }

    /** In cells a second, before it has grown. */
    double least() {
        return least;
    }

    private void catchUp() {
        long now = timers.now();
        double rate = least * StrictMath.pow(2, (now - tightenedAt) / DOUBLES_EVERY_MILLIS);
        cells = Math.min(MOST_SAVED * rate, cells + (now - cellsAt) * rate / 1000);
        cellsAt = now;
    }
}
