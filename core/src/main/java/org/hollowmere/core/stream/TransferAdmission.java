package org.hollowmere.core.stream;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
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

    private static final long REVIEW_MILLIS = 250;

    private final StreamEnvironment env;
    private final MemoryBudget<?> memory;
    private final LinkedHashSet<StreamConnection> sending = new LinkedHashSet<>(2);
    private final LinkedHashSet<StreamConnection> waiting = new LinkedHashSet<>(2);
    private final Timer review;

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
        double needed = bytesUntilSent(stream.peer(), bytes) / SEND_WITHIN_SECONDS;
        if (needed <= pace.bytesPerSecond()) return true;
        pace.onWanted(needed);
        env.load().onTransferHeldBack();
        waiting.add(stream);
        review.noLaterThan(env.now() + REVIEW_MILLIS);
        return false;
    }

    void onAccepted(StreamConnection stream, int bytes) {
        if (SendBuffer.isLong(bytes)) sending.add(stream);
    }

    void onEnded(StreamConnection stream) {
        sending.remove(stream);
        waiting.remove(stream);
    }

    private long bytesUntilSent(Address peer, int bytes) {
        sending.removeIf(stream -> stream.unsentBytes() == 0);
        Map<Address, Long> byPeer = new HashMap<>();
        for (StreamConnection stream : sending) {
            // A peer that has stopped reading takes none of the rate, and must not keep others waiting.
            if (!stream.peer().equals(peer) && !stream.competesForRate()) continue;
            byPeer.merge(stream.peer(), (long) stream.unsentBytes(), Long::sum);
        }
        long own = byPeer.merge(peer, (long) bytes, Long::sum);
        return byPeer.values().stream().mapToLong(each -> Math.min(each, own)).sum();
    }

    /** Streams that still find no room come back in the same order. */
    private void offerRoom() {
        List<StreamConnection> inOrder = List.copyOf(waiting);
        waiting.clear();
        inOrder.forEach(StreamConnection::offerRoom);
    }
}
