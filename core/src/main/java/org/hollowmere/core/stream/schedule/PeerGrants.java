package org.hollowmere.core.stream.schedule;

import java.util.LinkedHashSet;
import java.util.List;
import org.hollowmere.core.garlic.PreKey;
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
    private long lastSentAt = Long.MIN_VALUE;

    /** When the first datagram left that is newer than all that were answered. */
    private long unansweredSince = Timers.NEVER;

    private long reportedAt = Long.MIN_VALUE;
    private long crowdedUntil = Long.MIN_VALUE;
    private long behindUntil = Long.MIN_VALUE;
    private long confirmedUntil = Long.MIN_VALUE;
    private long closedUntil = Long.MIN_VALUE;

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

    /** That of the peer's lease set. One that admits only some new streams bears out a gateway that has called it behind. */
    void onShare(int share) {
        if (share < PreKey.FULL_SHARE && isCrowded()) onConfirmed();
        closedUntil = share == PreKey.CLOSED ? confirmedUntil : Long.MIN_VALUE;
    }

    /** If so, the peer is reading a backlog, and is sent nothing that it has not granted. */
    boolean isClosed() {
        return timers.now() < closedUntil;
    }

    /** The peer says so itself, by a pause or in its lease set. */
    void onConfirmed() {
        confirmedUntil = timers.now() + CONFIRMED_MILLIS;
        behindUntil = Math.max(behindUntil, confirmedUntil);
    }

    /** If so, an answer is more likely late than lost, and a copy would only add to the peer's work. */
    public boolean isCrowded() {
        return isBehind() || timers.now() < crowdedUntil;
    }

    /** If so, messages are accepted only in turns. */
    boolean isBehind() {
        return paused > 0 || timers.now() < behindUntil();
    }

    void onSent() {
        lastSentAt = timers.now();
        unansweredSince = Math.min(unansweredSince, lastSentAt);
    }

    /** A datagram that was sent then has been acknowledged. */
    public void onArrived(long sentAt) {
        if (sentAt < newestSentAt) return;
        boolean wasBehind = isBehind();
        newestSentAt = sentAt;
        newestRoundTrip = timers.now() - sentAt;
        unansweredSince = lastSentAt > sentAt ? lastSentAt : Timers.NEVER;
        if (wasBehind && !isBehind()) List.copyOf(waiting).forEach(StreamTurn::wake);
    }

    /** Until when a datagram is taken to be in the peer's queue. One that later ones have left far behind is in a slow tunnel. */
    public long queuedUntil(long sentAt) {
        if (isClosed()) return closedUntil;
        long longest =
                newestSentAt > sentAt ? Math.min(3 * newestRoundTrip, LONGEST_QUEUE_MILLIS) : LONGEST_QUEUE_MILLIS;
        return Math.min(confirmedUntil, sentAt + longest);
    }

    long confirmedUntil() {
        return confirmedUntil;
    }

    /** A crowded peer that is late counts as behind until it answers. Its gateways would say so only a second or two later. */
    long behindUntil() {
        boolean isLate = engaged > 0 && timers.now() - newestRoundTrip * 5 / 4 > unansweredSince;
        return isLate ? Math.max(behindUntil, crowdedUntil) : behindUntil;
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
        if (--engaged == 0) unansweredSince = Timers.NEVER;
        saved = isBehind() ? Math.min(saved + turns, MOST_SAVED) : 0;
        dispatch();
    }

    /** With none engaged no answer would come, so one message may go without a grant. */
    private void dispatch() {
        while (!waiting.isEmpty() && (saved > 0 || (engaged == 0 && !isClosed()))) {
            boolean granted = saved > 0;
            if (granted) saved--;
            waiting.removeFirst().onTurn(granted);
        }
    }
}
