package org.hollowmere.core.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.StreamRateLimiter;

/**
 * New streams that the {@link StreamRateLimiter} or the {@link OpeningWindow} does not let start yet. They accept no
 * messages until they start. This is the only place where this router's own congestion causes a stream to be refused.
 *
 * <p>As in Facebook's "Fail at Scale", a burst is served in order with a long timeout. A queue that cannot drain is
 * served newest first, and after one refusal the timeout is short (adaptive LIFO, and CoDel's two timeouts).
 */
final class StreamBacklog {
    /** Half of the time within which a message must have an outcome. */
    private static final long MAX_WAIT_MILLIS = 30_000;

    private static final long MAX_WAIT_IF_REFUSING_MILLIS = 4_000;
    private static final int MAX_WAITING = 256;
    private static final long REVIEW_MILLIS = 100;

    private record Waiting(StreamConnection stream, boolean persistent, long since) {}

    private final Timers timers;
    private final StreamRateLimiter limiter;
    private final MemoryBudget<?> sending;
    private final StarvationGuard starvation;
    private final OpeningWindow window;
    private final Timer review;
    private final ArrayDeque<Waiting> oldestFirst = new ArrayDeque<>(1);

    StreamBacklog(Timers timers, StreamRateLimiter limiter, MemoryBudget<?> sending) {
        this.timers = timers;
        this.limiter = limiter;
        this.sending = sending;
        this.starvation = new StarvationGuard(timers);
        this.window = new OpeningWindow(timers, limiter);
        this.review = timers.timer(this::review);
    }

    /** Records a request for a stream to this peer. Returns whether the backlog can take it. */
    boolean request(Address peer) {
        limiter.onRequested(starvation.onRequested(peer));
        return oldestFirst.size() < MAX_WAITING || starvation.hasTurn(peer);
    }

    /** Starts the stream at once if the limiter allows and none is waiting, and queues it otherwise. */
    void add(StreamConnection stream) {
        var waiting = new Waiting(stream, starvation.isPersistent(stream.peer()), timers.now());
        if ((oldestFirst.isEmpty() || starvation.hasTurn(stream.peer())) && tryStart(waiting)) return;
        oldestFirst.add(waiting);
        review.noLaterThan(timers.now() + REVIEW_MILLIS);
    }

    OpeningWindow window() {
        return window;
    }

    void onPeerRestarted(Address peer) {
        starvation.onPeerRestarted(peer);
    }

    private void review() {
        boolean drains = !window.isLimiting() && oldestFirst.size() * limiter.gapMillis() <= timeoutMillis();
        Deque<Waiting> inOrder = drains ? oldestFirst : oldestFirst.reversed();
        // A peer that is asked for again and again has turns of its own, so the others go first.
        inOrder.removeIf(waiting -> !waiting.persistent && startOrRefuse(waiting));
        inOrder.removeIf(waiting -> waiting.persistent && startOrRefuse(waiting));
        if (!oldestFirst.isEmpty()) review.noLaterThan(timers.now() + REVIEW_MILLIS);
    }

    /** Returns whether the stream has left the backlog. */
    private boolean startOrRefuse(Waiting waiting) {
        StreamConnection stream = waiting.stream;
        if (stream.hasEnded() || tryStart(waiting)) return true;
        if (timers.now() - waiting.since < timeoutMillis()) return false;
        // The window's refusals are no sign of a surge. Halving the rate for them would keep it low for good.
        if (!waiting.persistent && !window.isLimiting()) limiter.onRefused();
        stream.abort(Reason.NO_CAPACITY);
        return true;
    }

    private boolean tryStart(Waiting waiting) {
        StreamConnection stream = waiting.stream;
        // Its turn is not charged to the limit or the window, which the streams to other peers need.
        if (!starvation.hasTurn(stream.peer())) {
            if (!window.admits() || !limiter.tryStart(sending.used() > 0, waiting.persistent)) return false;
            window.onStarted(stream);
        }
        starvation.onStarted(stream.peer());
        stream.start();
        return true;
    }

    private long timeoutMillis() {
        return limiter.isRefusing() ? MAX_WAIT_IF_REFUSING_MILLIS : MAX_WAIT_MILLIS;
    }
}
