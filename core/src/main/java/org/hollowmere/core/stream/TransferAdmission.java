package org.hollowmere.core.stream;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.RateController;
import org.hollowmere.core.time.Timer;

/**
 * Holds back a long message that the destination's rate for transfers could not carry in time. It then waits at its
 * application, which may be refused, and does not time out together with those that it would have slowed.
 *
 * <p>Peers share that rate equally. So before the message has left, each other peer sends as much as this one, or all
 * that it has.
 */
final class TransferAdmission {
    /** Under a quarter of a message's time, since the rate may be at a peak, and some fragments are sent twice. */
    private static final double SEND_WITHIN_SECONDS = 10;

    /**
     * While all messages wait, the rate grows until one fits. Shorter ones that pass can keep it from growing, so a
     * message that they pass has this long at the sustained rate. They may go on taking half of that.
     */
    private static final double OVERTAKEN_WITHIN_SECONDS = 20;

    private static final long REVIEW_MILLIS = 250;
    private static final int MAX_OFFERS = 256;

    private final StreamEnvironment env;
    private final MemoryBudget<?> memory;
    private final LinkedHashSet<StreamConnection> sending = new LinkedHashSet<>(2);
    private final LinkedHashSet<StreamConnection> waiting = new LinkedHashSet<>(2);
    private final Map<Address, Long> unsentByPeer = new HashMap<>(2);
    private final Timer review;
    private long recountAt = Long.MIN_VALUE;
    private int lastAcceptedBytes;

    TransferAdmission(StreamEnvironment env, MemoryBudget<?> memory) {
        this.env = env;
        this.memory = memory;
        this.review = env.timers().timer(this::offerRoom);
    }

    /** If false, the stream is called back. */
    boolean admits(StreamConnection stream, int bytes) {
        if (!SendBuffer.isLong(bytes)) return true;
        RateController pace = SendBuffer.paceAmong(memory.used() + bytes, env.load());
        // One report may be of a passing queue, and the rate then recovers in time.
        if (!pace.isLimitedRepeatedly()) return true;
        long toSend = bytesUntilSent(stream.peer(), bytes);
        double needed = toSend / SEND_WITHIN_SECONDS;
        if (needed <= pace.bytesPerSecond()) return true;
        boolean overtaken = bytes > lastAcceptedBytes;
        if (overtaken && toSend <= OVERTAKEN_WITHIN_SECONDS * pace.sustainedBytesPerSecond()) return true;
        pace.onWanted(needed);
        env.load().onTransferHeldBack();
        waiting.add(stream);
        review.noLaterThan(env.now() + REVIEW_MILLIS);
        return false;
    }

    void onAccepted(StreamConnection stream, int bytes) {
        if (!SendBuffer.isLong(bytes)) return;
        sending.add(stream);
        lastAcceptedBytes = bytes;
        if (env.now() < recountAt) unsentByPeer.merge(stream.peer(), (long) bytes, Long::sum);
    }

    void onEnded(StreamConnection stream) {
        sending.remove(stream);
        waiting.remove(stream);
    }

    private long bytesUntilSent(Address peer, int bytes) {
        if (env.now() >= recountAt) recount();
        long queued = unsentByPeer.getOrDefault(peer, 0L);
        long total = bytes;
        for (long unsent : unsentByPeer.values()) total += Math.min(unsent, queued + bytes);
        return total;
    }

    /** Not at every question, since any datagram can cause one. */
    private void recount() {
        recountAt = env.now() + REVIEW_MILLIS;
        sending.removeIf(stream -> stream.unsentBytes() == 0);
        unsentByPeer.clear();
        for (StreamConnection stream : sending) {
            // A peer that has stopped reading takes none of the rate, and must not keep others waiting.
            if (stream.competesForRate()) unsentByPeer.merge(stream.peer(), (long) stream.unsentBytes(), Long::sum);
        }
    }

    /** A stream that still finds no room is added again at the back. */
    private void offerRoom() {
        for (int left = Math.min(waiting.size(), MAX_OFFERS); left > 0 && !waiting.isEmpty(); left--) {
            waiting.removeFirst().offerRoom();
        }
        if (!waiting.isEmpty()) review.noLaterThan(env.now() + REVIEW_MILLIS);
    }
}
