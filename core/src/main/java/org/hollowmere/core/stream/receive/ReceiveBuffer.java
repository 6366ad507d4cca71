package org.hollowmere.core.stream.receive;

import java.util.Objects;
import java.util.TreeMap;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.stream.memory.Loans;
import org.hollowmere.core.stream.memory.MemoryBudget;
import org.hollowmere.core.stream.memory.ReaderShares;
import org.hollowmere.core.stream.memory.Reassembly;
import org.hollowmere.core.stream.memory.ReceiveBudget;
import org.hollowmere.core.stream.memory.TransferDetector;
import org.hollowmere.core.stream.wire.Fragment;
import org.hollowmere.core.stream.wire.MessageFrame;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles fragments, and hands each message to the application once and in order. An accepted fragment is never
 * dropped while the stream lives, since its sender will not resend it.
 */
public final class ReceiveBuffer implements Reassembly {
    private static final int MAX_BYTES = MemoryBudget.STREAM_BYTES + MemoryBudget.costOf(MessageFrame.MAX_SIZE);
    private static final int SMALL_FRAME = 64 << 10;

    /**
     * A stream is <i>behind</i> if its fragments arrive too slowly to fill the memory that it holds within this time.
     */
    private static final long FILL_WITHIN_MILLIS = 45_000;

    /** The most credit that a stream can build up. It covers the failure of a tunnel. */
    private static final long MAX_AHEAD_MILLIS = 8_000;

    /** What became of an arriving fragment. {@code KNOWN} is a duplicate. */
    public enum Fate {
        NEW,
        KNOWN,
        NO_ROOM
    }

    private final ReceiveBudget receiveBudget;
    private final Runnable endStream;
    private final TreeMap<Long, IncomingMessage> messages = new TreeMap<>();

    /** The charge for the messages that have not been handed over, in the usual memory. It is overdue while the stream is behind. */
    private final FairPool<Reassembly>.Holding waiting;

    /** When the present wait for memory began. One that has starved the stream counts for its next messages too. */
    private long refusedSince = Timers.NEVER;

    private long refusedAt;
    private long handedOver;
    private long receipts;
    private long fragmentsReceived;
    private Receipt receiptKind = Receipt.ACKNOWLEDGED;
    private int declaredBytes;
    private int borrowedBytes;
    private final TransferDetector transfer = new TransferDetector();

    /** Only a stream that has carried a transfer has one. */
    private @Nullable WindowTuner tuner;

    /** {@code endStream} must lead to {@link #clear}. */
    public ReceiveBuffer(ReceiveBudget receiveBudget, Address peer, Runnable endStream) {
        this.receiveBudget = receiveBudget;
        this.endStream = endStream;
        this.waiting = receiveBudget.holding(peer, this);
    }

    public long handedOver() {
        return handedOver;
    }

    public Receipt receiptKind() {
        return receiptKind;
    }

    public void setReceiptKind(Receipt kind) {
        receiptKind = kind;
    }

    public long receipts() {
        return receipts;
    }

    public Fate add(Fragment fragment, long now) throws Malformed {
        if (fragment.seq() < handedOver) return Fate.KNOWN;
        IncomingMessage message = messages.get(fragment.seq());
        if (fragment.isParity()) return addParity(message, fragment, now);
        if (message != null && message.has(fragment)) return Fate.KNOWN;
        if (message == null && mayBorrowFor(fragment)) message = begin(fragment, true, now);
        if (message != null && message.borrowed) {
            message.add(fragment);
            earn(fragment);
            fragmentsReceived++;
            return Fate.NEW;
        }
        if (message == null && !isWithinWindow(fragment)) return Fate.NO_ROOM;
        if (waiting.amount() == 0) waiting.keepUntil(now + MAX_AHEAD_MILLIS);
        boolean hasRoom =
                (message != null && message.isReserved()) || receiveBudget.makeRoom(levelFor(fragment), this, now);
        if (!hasRoom && !(fragment.seq() == handedOver && overflows(message, now))) return Fate.NO_ROOM;
        int before = message == null ? 0 : message.charge();
        if (message == null) message = begin(fragment, false, now);
        message.add(fragment);
        if (hasRoom) message.reserveIfPaid(receiveBudget.downPayment(message.size, now));
        int more = message.charge() - before;
        if (hasRoom) {
            receiveBudget.charge(more);
            addWaiting(more);
            if (message.isReserved()) leaveOverflow(message);
            if (message.isWhole()) receiveBudget.onFinished(message.size - message.overflowed, now);
            earn(fragment);
        } else {
            receiveBudget.overflow().charge(this, more);
            message.overflowed += more;
        }
        fragmentsReceived++;
        return Fate.NEW;
    }

    private Fate addParity(@Nullable IncomingMessage message, Fragment fragment, long now) throws Malformed {
        if (message == null || message.isWhole()) return Fate.KNOWN;
        message.addParity(fragment);
        if (!message.isWhole()) return Fate.KNOWN;
        if (!message.borrowed) receiveBudget.onFinished(message.size - message.overflowed, now);
        return Fate.NEW;
    }

    public long fragmentsReceived() {
        return fragmentsReceived;
    }

    public boolean isTransfer(long now) {
        return transfer.isUnderWay(now);
    }

    /**
     * By how many {@link Loans#UNIT}s the sender may exceed the stream's own window. It takes no account of other streams' loans,
     * which it would give away. A message that finds the memory lent is refused, and sent again.
     */
    int offerLoan(long now) {
        return tuner == null ? 0 : tuner.offer(receiveBudget.loans().limit(), now);
    }

    /** How many messages its sender may have without a receipt, or {@link ReaderShares#NONE}. */
    int window(long now) {
        return unread() == 0 ? ReaderShares.NONE : receiveBudget.readerShares().window(now);
    }

    /** The next message, if it is whole. It stays the next until {@link #onHandedOver}. */
    public @Nullable MessageFrame next() throws Malformed {
        IncomingMessage message = messages.get(handedOver);
        return message == null || !message.isWhole() ? null : message.frame();
    }

    public void onHandedOver(long now) {
        receiveBudget.readerShares().onUnread(unread(), unread() + 1, now);
        IncomingMessage message = Objects.requireNonNull(messages.get(handedOver++));
        assert message.isWhole();
        message.onHandedOver();
        if (!isStarved()) refusedSince = Timers.NEVER;
        receiveBudget.overflow().onFinished(this);
        addWaiting(message.overflowed - message.charge());
    }

    /** Records that the application has the messages up to {@code seq}. Returns whether any was newly acknowledged. */
    public boolean acknowledge(long seq, long now) {
        long unreadBefore = unread();
        for (; receipts <= seq && receipts < handedOver; receipts++) {
            receiveBudget.readerShares().onRead(now - messages.firstEntry().getValue().firstSeen, now);
            int size = releaseOldest();
            if (tuner != null) tuner.onRead(size, now);
        }
        receiveBudget.readerShares().onUnread(unreadBefore, unread(), now);
        return unread() < unreadBefore;
    }

    /** The time by which the sender must have failed the oldest message here, and with it the stream. */
    public long expiresAt() {
        if (messages.isEmpty()) return Timers.NEVER;
        return messages.firstEntry().getValue().firstSeen + Stream.OUTCOME_WITHIN_MILLIS;
    }

    @Override
    public long behindAt() {
        return waiting.dueAt();
    }

    @Override
    public void forfeitReservations(long now) {
        receiveBudget.onReservationUnused(giveUpReservations(), now);
    }

    @Override
    public void evict() {
        endStream.run();
    }

    public void clear(long now) {
        receiveBudget.readerShares().onUnread(unread(), 0, now);
        forfeitReservations(now);
        receiveBudget.overflow().onFinished(this);
        while (!messages.isEmpty()) releaseOldest();
        assert declaredBytes == 0;
        waiting.set(0);
    }

    /** The usual memory has no room for the next message. Returns whether the {@code OverflowMemory} has. */
    private boolean overflows(@Nullable IncomingMessage next, long now) {
        if (refusedSince == Timers.NEVER || now > refusedAt + ReceiveBudget.STARVED_MILLIS) refusedSince = now;
        refusedAt = now;
        // Time spent waiting for a turn does not count against the stream, but it keeps only what has arrived.
        if (next == null || !next.hasForfeited()) {
            giveUpReservations();
            waiting.keepUntil(now + MAX_AHEAD_MILLIS);
        }
        return receiveBudget.mayOverflow(now - refusedSince, now)
                && receiveBudget.overflow().makeRoom(this);
    }

    /** A message that has got its turn must not be ended for the few fragments that came before it. */
    private void leaveOverflow(IncomingMessage message) {
        if (message.overflowed == 0) return;
        receiveBudget.overflow().onFinished(this);
        receiveBudget.overflow().release(message.overflowed);
        receiveBudget.charge(message.overflowed);
        addWaiting(message.overflowed);
        message.overflowed = 0;
    }

    private long unread() {
        return messages.isEmpty() ? 0 : handedOver - receipts;
    }

    private boolean isStarved() {
        return refusedAt - ReceiveBudget.STARVED_MILLIS >= refusedSince;
    }

    /** Returns the number of bytes freed. */
    private int giveUpReservations() {
        int unused = 0;
        for (IncomingMessage message : messages.values()) unused += message.giveUpReservation();
        receiveBudget.charge(-unused);
        addWaiting(-unused);
        return unused;
    }

    private IncomingMessage begin(Fragment fragment, boolean borrowed, long now) {
        var message = new IncomingMessage(now, fragment.frameSize(), borrowed);
        messages.put(fragment.seq(), message);
        declare(message, MemoryBudget.costOf(message.size));
        transfer.onMessage(message.size, now);
        if (tuner == null && transfer.isUnderWay(now)) tuner = new WindowTuner();
        return message;
    }

    private void declare(IncomingMessage message, int bytes) {
        if (message.borrowed) {
            borrowedBytes += bytes;
            receiveBudget.loans().add(bytes);
        } else {
            declaredBytes += bytes;
        }
    }

    private void earn(Fragment fragment) {
        waiting.earn(FILL_WITHIN_MILLIS * fragment.bytes().length / Math.max(1, waiting.amount()), MAX_AHEAD_MILLIS);
    }

    private boolean mayBorrowFor(Fragment fragment) {
        return tuner != null
                && fragment.seq() < receipts + MemoryBudget.STREAM_MESSAGES
                && borrowedBytes < tuner.mostOfferedBytes()
                && MemoryBudget.costOf(fragment.frameSize())
                        <= receiveBudget.loans().room();
    }

    private boolean isWithinWindow(Fragment fragment) {
        return fragment.seq() < receipts + MemoryBudget.STREAM_MESSAGES
                && declaredBytes + MemoryBudget.costOf(fragment.frameSize()) <= MAX_BYTES;
    }

    private int levelFor(Fragment fragment) {
        if (fragment.seq() > handedOver) return MemoryBudget.BASE_LIMIT;
        if (Fragment.count(fragment.frameSize()) == 1) return MemoryBudget.HIGHEST_LIMIT;
        return fragment.frameSize() <= SMALL_FRAME ? MemoryBudget.SMALL_MESSAGE_LIMIT : MemoryBudget.NEXT_MESSAGE_LIMIT;
    }

    private void addWaiting(int bytes) {
        waiting.set(waiting.amount() + bytes);
    }

    /** Returns its size. */
    private int releaseOldest() {
        IncomingMessage message = messages.pollFirstEntry().getValue();
        declare(message, -MemoryBudget.costOf(message.size));
        receiveBudget.charge(message.overflowed - message.charge());
        receiveBudget.overflow().release(message.overflowed);
        return message.size;
    }
}
