package org.hollowmere.daemon.bytes;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Reactor;

/**
 * The connections of one destination that have more to send than the network takes, in the order in which they began to.
 *
 * <p>They share the rate equally while that is of use to each. In a lasting overload their number would grow without bound, and
 * none would finish. So once many to one peer are slow, its later ones wait for those (flow-aware admission control).
 */
final class WriterQueue {
    /** A kilobyte a second. */
    private static final long SLOW_FRAME_MILLIS = 16_000;

    /** More than a browser opens to one site, so that none of its connections waits, however narrow its line is. */
    private static final int SLOW_AT_ONCE = 32;

    private static final long REVIEW_MILLIS = 1_000;

    /** One connection's place. */
    final class Writer {
        private final Address peer;
        private final Runnable resume;
        private long frameBeganAt;
        private int frameBytes;
        private boolean lastFrameWasSlow;
        private boolean hasCredit;
        private boolean waits;

        private Writer(Address peer, Runnable resume) {
            this.peer = peer;
            this.resume = resume;
        }

        /** Whether it must leave the network to earlier ones. It is resumed when that ends. */
        boolean waits() {
            return waits;
        }

        void onWritten(int bytes) {
            frameBytes += bytes;
            if (frameBytes >= ByteFrame.MAX_DATA) beginFrame(isFrameSlow());
        }

        void onNoRoom() {
            if (inOrder.add(this) || !hasCredit) beginFrame(false);
            hasCredit = true;
            if (!review.isSet()) review.after(REVIEW_MILLIS);
        }

        /** It keeps its place, but a slow reader keeps no other connection waiting. */
        void onNoCredit() {
            hasCredit = false;
        }

        void leave() {
            inOrder.remove(this);
            waits = false;
        }

        private void beginFrame(boolean afterSlowOne) {
            lastFrameWasSlow = afterSlowOne;
            frameBeganAt = reactor.now();
            frameBytes = 0;
        }

        private boolean isSlow() {
            return hasCredit && (lastFrameWasSlow || isFrameSlow());
        }

        private boolean isFrameSlow() {
            return reactor.now() - frameBeganAt >= SLOW_FRAME_MILLIS;
        }
    }

    private final Reactor reactor;
    private final Timer review;
    private final LinkedHashSet<Writer> inOrder = new LinkedHashSet<>(0);

    WriterQueue(Reactor reactor) {
        this.reactor = reactor;
        review = reactor.timer(this::review);
    }

    Writer writer(Address peer, Runnable resume) {
        return new Writer(peer, resume);
    }

    private void review() {
        Map<Address, Integer> slowAhead = new HashMap<>();
        boolean anyHasCredit = false;
        for (Writer writer : List.copyOf(inOrder)) {
            boolean waited = writer.waits;
            writer.waits = slowAhead.getOrDefault(writer.peer, 0) >= SLOW_AT_ONCE;
            if (writer.isSlow()) slowAhead.merge(writer.peer, 1, Integer::sum);
            anyHasCredit |= writer.hasCredit;
            if (waited && !writer.waits) writer.resume.run();
        }
        if (anyHasCredit) review.after(REVIEW_MILLIS);
    }
}
