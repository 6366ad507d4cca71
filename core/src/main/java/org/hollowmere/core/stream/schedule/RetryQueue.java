package org.hollowmere.core.stream.schedule;

import java.util.LinkedHashSet;
import java.util.List;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Bounds the work for a peer that has gone silent, however many streams it has. After so many failed tries with no answer to any,
 * a stream that fails again rests. A few at a time then try for all, and the first answer wakes the others.
 */
public final class RetryQueue {
    /** Enough for dozens of streams to try every route. */
    private static final int FAILURES_BEFORE_RESTING = 512;

    private static final long TRY_EVERY_MILLIS = 50;

    private final Timers timers;
    private final LinkedHashSet<Sender> resting = new LinkedHashSet<>(0);
    private final Timer nextTry;
    private int failures;

    RetryQueue(Timers timers) {
        this.timers = timers;
        this.nextTry = timers.timer(this::wakeOldest);
    }

    /** A stream has timed out, or found no route. Returns whether it must rest until {@link Sender#onRested}. */
    public boolean onFailed(Sender stream) {
        if (failures < FAILURES_BEFORE_RESTING) {
            failures++;
            return false;
        }
        resting.add(stream);
        if (!nextTry.isSet()) nextTry.after(TRY_EVERY_MILLIS);
        return true;
    }

    public void remove(Sender stream) {
        resting.remove(stream);
    }

    void onAnswered() {
        failures = 0;
        if (resting.isEmpty()) return;
        List<Sender> woken = List.copyOf(resting);
        resting.clear();
        Slices.visit(timers, woken, Sender::onRested);
    }

    private void wakeOldest() {
        if (resting.isEmpty()) return;
        nextTry.after(TRY_EVERY_MILLIS);
        resting.removeFirst().onRested();
    }
}
