package org.hollowmere.core.stream.schedule;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.hollowmere.core.flow.FairQueue;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.Lane;

/** The peers that have fragments of one {@link Lane} to send. They take turns (RFC 8290), and it measures their rate. */
final class LaneQueue {
    /** Several round trips, so that the rate is that of the path and not of a burst. */
    private static final long MEASURED_AFTER_MILLIS = 1_500;

    private static final long RATE_SPAN_MILLIS = 5_000;

    /** A first contact passes the queue, but an accepted message needs several turns before its deadline. */
    private static final long HEAD_START_MILLIS = 2_000;

    /** Bounds the work of looking for a stream that can send. */
    private static final int MAX_PASSED_OVER = 64;

    private record PassedOver(Sender stream, ReadyQueue peer) {}

    private final Timers timers;
    private final FairQueue<ReadyQueue> peers;
    private final List<PassedOver> passedOver = new ArrayList<>(0);

    // The bytes that were sent and the time that passed while some stream waited for our own tunnels.
    private final RateMeter sent = new RateMeter(RATE_SPAN_MILLIS);
    private final RateMeter waited = new RateMeter(RATE_SPAN_MILLIS);

    /** The end of the last round, if that left a stream waiting. */
    private long waitingSince = Timers.NEVER;

    LaneQueue(Timers timers) {
        this.timers = timers;
        this.peers = FairQueue.withAging(timers, SendScheduler.QUANTUM, HEAD_START_MILLIS);
    }

    void update(ReadyQueue peer) {
        peers.setActive(peer.flow, peer.isReady());
    }

    /** Whether a stream may yet send in this round. */
    boolean hasCandidate() {
        return peers.next() != null && passedOver.size() < MAX_PASSED_OVER;
    }

    void serveNext() {
        ReadyQueue peer = requireNonNull(peers.next()).owner();
        peer.serveNext(stream -> passedOver.add(new PassedOver(stream, peer)));
        update(peer);
    }

    void onSent(ReadyQueue peer, int bytes) {
        peers.onSent(peer.flow, bytes);
        peer.servedAt = timers.now();
        if (waitingSince != Timers.NEVER) sent.add(bytes, timers.now());
    }

    /** The tunnels are full, or nothing more can be sent. */
    void endRound() {
        // They return as new flows, with no debt. In the old order, the first peer would get all that the tunnels
        // allow.
        passedOver.sort(Comparator.comparingLong(each -> each.peer.servedAt));
        for (PassedOver each : passedOver) {
            each.peer.putBack(each.stream);
            update(each.peer);
        }
        passedOver.clear();
        countWait();
        waitingSince = peers.next() == null ? Timers.NEVER : timers.now();
    }

    boolean isStanding() {
        return peers.next() != null && Double.isFinite(bytesPerSecond());
    }

    /** What it has lately sent while it had more. If it has seldom had to wait nothing is known, and this is unlimited. */
    double bytesPerSecond() {
        countWait();
        double millis = waited.recentTotal(timers.now());
        return millis < MEASURED_AFTER_MILLIS
                ? Double.POSITIVE_INFINITY
                : 1000 * sent.recentTotal(timers.now()) / millis;
    }

    private void countWait() {
        if (waitingSince == Timers.NEVER) return;
        waited.add((double) Math.min(timers.now() - waitingSince, RATE_SPAN_MILLIS), timers.now());
        // Its last stream may have ended since the last round.
        waitingSince = peers.next() == null ? Timers.NEVER : timers.now();
    }
}
