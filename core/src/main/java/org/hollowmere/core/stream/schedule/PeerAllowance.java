package org.hollowmere.core.stream.schedule;

import java.util.TreeMap;
import org.hollowmere.core.flow.ServiceRate;
import org.hollowmere.core.time.Timers;

/**
 * How much may be on its way to one peer: a first allowance, or some seconds at the rate at which it has taken a backlog.
 * Windows learn of a narrow path only from its reports, and a burst is accepted before the first of those.
 *
 * <p>The rate is measured from end to end, and is a lower bound, as BBR's delivery rate is.
 */
final class PeerAllowance {
    /** Less is no backlog: it shows no rate, and keeps no message waiting. */
    private static final int BACKLOG_BYTES = 16 << 10;

    /** Both lanes may have a queue this long, which is many round trips. */
    private static final long QUEUE_MILLIS = 10_000;

    /** For the queue together with the message that joins it. */
    private static final long FINISH_MILLIS = 25_000;

    private final Timers timers;
    private final ServiceRate rate = new ServiceRate();
    private final Turn turn = new Turn();

    /** How many streams' oldest message on its way was accepted at each time. */
    private final TreeMap<Long, Integer> acceptedAt = new TreeMap<>();

    private boolean measured;

    PeerAllowance(Timers timers) {
        this.timers = timers;
    }

    boolean isMeasured() {
        return measured;
    }

    /** What is on its way has changed to {@code after}. So much has {@code arrived}, and the rest of any fall has failed. */
    void onChange(long after, int arrived) {
        if (arrived > 0) rate.onServed(arrived, timers.now());
        if (after == 0) {
            rate.setBusy(false, timers.now());
        } else if (!rate.isBusy() && after >= BACKLOG_BYTES) {
            rate.setBusy(true, timers.now());
            measured = true;
        }
    }

    /** One stream's oldest message on its way is now another. These are the times of acceptance, or {@link Timers#NEVER}. */
    void onOldest(long before, long after) {
        if (before == after) return;
        if (before != Timers.NEVER) acceptedAt.merge(before, -1, Backlog::sumUnlessZero);
        if (after != Timers.NEVER) acceptedAt.merge(after, 1, Backlog::sumUnlessZero);
    }

    /**
     * Whether another stream's message is late, and a new one would take its turns. As in CoDel, its age shows the queue,
     * whatever the rate seems to be.
     */
    boolean isAnotherLate(long ahead, long ownOldest) {
        if (ahead < BACKLOG_BYTES) return false;
        for (var oldest : acceptedAt.headMap(timers.now() - QUEUE_MILLIS).entrySet()) {
            if (oldest.getKey() != ownOldest || oldest.getValue() > 1) return true;
        }
        return false;
    }

    /** Whether a message has been on its way for some seconds, and more than so many milliseconds' worth are still to arrive. */
    boolean isBackedUp(long ahead, long millis) {
        return ahead >= BACKLOG_BYTES
                && !acceptedAt.headMap(timers.now() - QUEUE_MILLIS / 2).isEmpty()
                && ahead >= rate.within(millis, timers.now());
    }

    boolean admits(long ahead, int messageBytes, int firstBytes) {
        if (ahead < BACKLOG_BYTES || ahead + messageBytes <= firstBytes) return true;
        return ahead < rate.within(QUEUE_MILLIS, timers.now())
                && ahead + messageBytes < rate.within(FINISH_MILLIS, timers.now());
    }

    /** The same in order of waiting. */
    boolean admitsInTurn(long ahead, int messageBytes, int firstBytes, Object stream) {
        if (turn.isAnothers(stream, timers.now())) return false;
        boolean admitted = admits(ahead, messageBytes, firstBytes);
        if (admitted) turn.leave(stream);
        else turn.take(stream, timers.now());
        return admitted;
    }

    void onClosed(Object stream) {
        turn.leave(stream);
    }
}
