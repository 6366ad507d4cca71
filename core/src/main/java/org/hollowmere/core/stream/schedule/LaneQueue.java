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
    private static final long MEASURED_AFTER_MILLIS = 2_000;

    private static final long RATE_SPAN_MILLIS = 5_000;

    /** Bounds the work of looking for a stream that can send. */
    private static final int MAX_PASSED_OVER = 64;

    private record PassedOver(Sender stream, ReadyQueue peer) {}

    private final Timers timers;
    private final FairQueue<ReadyQueue> peers;
    private final List<PassedOver> passedOver = new ArrayList<>(0);
    private RateMeter sent = new RateMeter(RATE_SPAN_MILLIS);

    /** Since when some stream has always been waiting for our own tunnels. */
    private long standingSince = Timers.NEVER;

    LaneQueue(Timers timers) {
        this.timers = timers;
        this.peers = new FairQueue<>(timers, SendScheduler.QUANTUM);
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
        sent.add(bytes, timers.now());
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
        if (peers.next() == null) {
            standingSince = Timers.NEVER;
        } else if (standingSince == Timers.NEVER) {
            standingSince = timers.now();
            sent = new RateMeter(RATE_SPAN_MILLIS);
        }
    }

    boolean isStanding() {
        // Its last stream may have ended since the last round.
        return standingSince <= timers.now() - MEASURED_AFTER_MILLIS && peers.next() != null;
    }

    /** What it has sent while it always had more. Without a standing queue nothing is known, and this is unlimited. */
    double bytesPerSecond() {
        return isStanding() ? sent.perSecond(timers.now(), timers.now() - standingSince) : Double.POSITIVE_INFINITY;
    }
}
