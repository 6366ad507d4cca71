package org.hollowmere.core.stream.send;

import java.util.List;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.stream.receive.PendingAcks;
import org.hollowmere.core.stream.schedule.PeerFlow;
import org.hollowmere.core.stream.schedule.StreamEnvironment;
import org.hollowmere.core.stream.send.SendBuffer.Slice;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a stream sends on two routes at once, instead of on a second route after a timeout (hedged requests, from
 * "The Tail at Scale"). The receiver hedges its ACK only on request, so the choice is the sender's alone.
 */
record HedgingPolicy(
        StreamEnvironment env,
        GarlicSession session,
        LossDetector lossDetector,
        PendingAcks pendingAcks,
        SessionInitPacer initPacer) {
    private static final int MAX_FRAGMENTS = 5;

    /** A stream with fewer in flight is no transfer. */
    static final int FEW_DATAGRAMS = 4;

    /** What goes on the second route. */
    enum Copy {
        NOTHING,
        ACK,
        EVERYTHING
    }

    /** For a datagram with these fragments, which may be none. */
    Copy copyOf(List<Slice> slices, @Nullable PeerFlow flow) {
        if (flow != null && flow.isOverflowing() && isLoneShortMessage(slices)) return Copy.EVERYTHING;
        boolean wouldAddToQueue = env.load().isCongested()
                || initPacer.isPeerBusy()
                || (flow != null && (flow.isBusy() || flow.grants.isCrowded() || flow.retries.isHalfSpent()));
        if (wouldAddToQueue && !isFirstAnswerWantedTwice()) return Copy.NOTHING;
        if (isShortFirstContact(slices) && env.load().hasFailedRecently()) return Copy.EVERYTHING;
        return pendingAcks.isWantedTwice() ? Copy.ACK : Copy.NOTHING;
    }

    /** That copy is sent even among queues, since a lost first answer costs a whole session init. */
    boolean isFirstAnswerWantedTwice() {
        return session.counter() < FEW_DATAGRAMS && pendingAcks.isWantedTwice();
    }

    /** Beside a transfer such a message may be dropped with the transfer's excess, and its copy adds little. */
    private boolean isLoneShortMessage(List<Slice> slices) {
        return lossDetector.awaited() < FEW_DATAGRAMS
                && lossDetector.timeouts() == 0
                && !slices.isEmpty()
                && slices.getLast().fragmentsInMessage() == 1;
    }

    private boolean isShortFirstContact(List<Slice> slices) {
        return !session.isEstablished()
                && lossDetector.timeouts() == 0
                && !slices.isEmpty()
                && slices.getLast().fragmentsInMessage() <= MAX_FRAGMENTS;
    }
}
