package org.hollowmere.core.stream;

import java.util.TreeMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Puts pieces together and gives out each message once, in order. A piece that was taken is never dropped while the
 * stream lives, since its sender will not send it again.
 */
final class Inbox {
    private static final int MAX_BYTES = Memory.STREAM_BYTES + Memory.costOf(Frame.MAX_SIZE);
    private static final int SMALL_FRAME = 64 << 10;

    /** A stream falls behind when pieces come too slowly to fill, in a message's lifetime, the memory that it holds. */
    private static final long FILL_WITHIN_MILLIS = 45_000;

    /** Enough to ride out the death of a tunnel. No burst earns more. */
    private static final long MOST_AHEAD_MILLIS = 8_000;

    enum Fate {
        NEW,
        KNOWN,
        NO_ROOM
    }

    private final Intake intake;
    private final Runnable endStream;
    private final TreeMap<Long, Assembly> messages = new TreeMap<>();
    private long handedOver;
    private long receipts;
    private int declaredBytes;
    /** The charge for the messages that have not been handed over. */
    private int waitingBytes;

    private long behindAt;

    /** {@code endStream} must lead to {@link #clear}. */
    Inbox(Intake intake, Runnable endStream) {
        this.intake = intake;
        this.endStream = endStream;
    }

    long handedOver() {
        return handedOver;
    }

    long receipts() {
        return receipts;
    }

    Fate add(Piece piece, long now) throws Malformed {
        if (piece.seq() < handedOver) return Fate.KNOWN;
        Assembly message = messages.get(piece.seq());
        if (message != null && message.has(piece)) return Fate.KNOWN;
        if (message == null && !isWithinWindow(piece)) return Fate.NO_ROOM;
        if (waitingBytes == 0) behindAt = now + MOST_AHEAD_MILLIS;
        if ((message == null || !message.isReserved()) && !intake.makeRoom(levelFor(piece), this, now)) {
            // Waiting for a turn is not being slow.
            if (message == null && piece.seq() == handedOver) behindAt = now + MOST_AHEAD_MILLIS;
            return Fate.NO_ROOM;
        }
        int before = message == null ? 0 : message.charge();
        if (message == null) {
            message = new Assembly(now, piece.frameSize(), intake.reserves(now));
            messages.put(piece.seq(), message);
            declaredBytes += Memory.costOf(message.size);
        }
        message.add(piece);
        intake.charge(message.charge() - before);
        addWaiting(message.charge() - before);
        long earned = FILL_WITHIN_MILLIS * piece.bytes().length / waitingBytes;
        behindAt = Math.min(Math.max(behindAt, now) + earned, now + MOST_AHEAD_MILLIS);
        return Fate.NEW;
    }

    /** The next message, if it is whole. It stays the next until {@link #onHandedOver}. */
    @Nullable
    Frame next() throws Malformed {
        Assembly message = messages.get(handedOver);
        return message == null || !message.isWhole() ? null : message.frame();
    }

    void onHandedOver() {
        Assembly message = messages.get(handedOver++);
        if (message == null) return;
        message.onHandedOver();
        addWaiting(-message.charge());
    }

    /** Takes the application's word for the messages up to {@code seq}, and says whether that is news. */
    boolean acknowledge(long seq) {
        long before = receipts;
        for (; receipts <= seq && receipts < handedOver; receipts++) releaseOldest();
        return receipts > before;
    }

    /** When the sender is sure to have failed the oldest message here, and with it the stream. */
    long hopelessAt() {
        if (messages.isEmpty()) return Timers.NEVER;
        return messages.firstEntry().getValue().firstSeen + Stream.OUTCOME_WITHIN_MILLIS;
    }

    long behindAt() {
        return behindAt;
    }

    void giveUpReservations(long now) {
        int unused = 0;
        for (Assembly message : messages.values()) unused += message.giveUpReservation();
        intake.charge(-unused);
        intake.onReservedInVain(unused, now);
        addWaiting(-unused);
    }

    void evict() {
        endStream.run();
    }

    void clear(long now) {
        giveUpReservations(now);
        while (!messages.isEmpty()) releaseOldest();
        addWaiting(-waitingBytes);
    }

    private boolean isWithinWindow(Piece piece) {
        return piece.seq() < receipts + Memory.STREAM_MESSAGES
                && declaredBytes + Memory.costOf(piece.frameSize()) <= MAX_BYTES;
    }

    private int levelFor(Piece piece) {
        if (piece.seq() > handedOver) return Memory.AMPLE;
        if (Piece.count(piece.frameSize()) == 1) return Memory.BRIM;
        return piece.frameSize() <= SMALL_FRAME ? Memory.FULL : Memory.TIGHT;
    }

    private void addWaiting(int bytes) {
        boolean waited = waitingBytes > 0;
        waitingBytes += bytes;
        if (waited != (waitingBytes > 0)) intake.setWaiting(this, !waited);
    }

    private void releaseOldest() {
        Assembly message = messages.pollFirstEntry().getValue();
        declaredBytes -= Memory.costOf(message.size);
        intake.charge(-message.charge());
    }
}
