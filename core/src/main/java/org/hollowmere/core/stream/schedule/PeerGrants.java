package org.hollowmere.core.stream.schedule;

import java.util.LinkedHashSet;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timers;

/**
 * The turns that a destination's streams have at a peer whose thread is behind. They share them in order, so that the peer's grants
 * bound what is accepted, however many streams there are. Each answer returns the turn that it was for, as in TCP's ACK clock.
 */
public final class PeerGrants {
    /** Longer than the pause before a retry, which brings the word again. */
    private static final long BEHIND_MILLIS = RestartTimers.MAX_RESEND_DELAY + 2_000;

    /** Longer than a lookup and the pause before the next. */
    private static final long CONFIRMED_MILLIS = 9_000;

    /** That leaves time for a few retries. */
    private static final long LONGEST_QUEUE_MILLIS = 28_000;

    private static final int MOST_SAVED = 64;

    private final Timers timers;
    private final LinkedHashSet<StreamTurn> waiting = new LinkedHashSet<>(0);

    /** The streams that have a turn, have messages on their way, or are paused. */
    private int engaged;

    private int paused;
    private int saved;
    private long newestSentAt = Long.MIN_VALUE;
    private long newestRoundTrip;
    private long reportedAt = Long.MIN_VALUE;
    private long crowdedUntil = Long.MIN_VALUE;
    private long behindUntil = Long.MIN_VALUE;
    private long confirmedUntil = Long.MIN_VALUE;

    PeerGrants(Timers timers) {
        this.timers = timers;
    }

    /** The peer's thread has little to spare, and can fall behind sooner than any word of that would come. */
    public void onCrowded() {
        crowdedUntil = timers.now() + BEHIND_MILLIS;
    }

    /** A gateway has a long queue, and the peer's word that it is for its thread. Any relay on the way can invent that. */
    public void onReported() {
        reportedAt = timers.now();
        behindUntil = Math.max(behindUntil, timers.now() + BEHIND_MILLIS);
        saved = 0;
    }

    /** The peer says so itself, by a pause or in its lease set. */
    public void onConfirmed() {
        confirmedUntil = timers.now() + CONFIRMED_MILLIS;
        behindUntil = Math.max(behindUntil, confirmedUntil);
    }

    /** If so, an answer is more likely late than lost, and a copy would only add to the peer's work. */
    public boolean isCrowded() {
        return isBehind() || timers.now() < crowdedUntil;
    }

    /** If so, messages are accepted only in turns. */
    boolean isBehind() {
        return paused > 0 || timers.now() < behindUntil;
    }

    /** A datagram that was sent then has been acknowledged. */
    public void onArrived(long sentAt) {
        if (sentAt < newestSentAt) return;
        newestSentAt = sentAt;
        newestRoundTrip = timers.now() - sentAt;
    }

    /** Until when a datagram is taken to be in the peer's queue. One that later ones have left far behind is in a slow tunnel. */
    public long queuedUntil(long sentAt) {
        long longest =
                newestSentAt > sentAt ? Math.min(3 * newestRoundTrip, LONGEST_QUEUE_MILLIS) : LONGEST_QUEUE_MILLIS;
        return Math.min(confirmedUntil, sentAt + longest);
    }

    long confirmedUntil() {
        return confirmedUntil;
    }

    long behindUntil() {
        return behindUntil;
    }

    boolean wasReportedSince(long time) {
        return reportedAt >= time;
    }

    void await(StreamTurn stream) {
        waiting.add(stream);
        dispatch();
    }

    void leave(StreamTurn stream) {
        waiting.remove(stream);
    }

    void engage() {
        engaged++;
    }

    void countPaused(int more) {
        paused += more;
    }

    /** A stream is no longer engaged, and has earned so many turns. */
    void release(int turns) {
        assert engaged > 0;
        engaged--;
        saved = isBehind() ? Math.min(saved + turns, MOST_SAVED) : 0;
        dispatch();
    }

    /** With none engaged no answer would come, so one message may go without a grant. */
    private void dispatch() {
        while (!waiting.isEmpty() && (saved > 0 || engaged == 0)) {
            boolean granted = saved > 0;
            if (granted) saved--;
            waiting.removeFirst().onTurn(granted);
        }
    }
}
