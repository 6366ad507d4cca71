package org.hollowmere.core.stream.memory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.stream.wire.MessageFrame;

/**
 * The memory for a destination's incoming messages, and the choice of which streams lose theirs when it runs short.
 *
 * <p>A message's whole size is reserved at its first fragment. Otherwise many senders could each hold a part, and none
 * finish. But one fragment can then reserve 1 MiB, as in a Slowloris attack. So streams that fall behind lose their
 * unused reservations, and after too many unused reservations, a message must earn its own with its first eighth.
 * A sender that keeps pace cannot be made to yield, so messages that have waited long use the {@link OverflowMemory}.
 */
public final class ReceiveBudget {
    private static final int MAX_UNUSED_BYTES = 3 << 20;
    private static final long DISTRUST_MILLIS = 300_000;
    private static final int DOWN_PAYMENT_DIVISOR = 8;

    /** Streams take turns for this long. What is left of a message's 45 s must be enough to send it. */
    public static final long STARVED_MILLIS = 20_000;

    /** A crowd that is being served does better by waiting. A flood can look like one, so this only delays. */
    private static final long STARVED_AMONG_QUICK_TURNS_MILLIS = 33_000;

    private static final int QUICK_TURNS_BYTES_PER_SECOND = 400_000;

    private static final long SWEEP_EVERY_MILLIS = 250;

    /** To be evicted merely for another stream's out-of-order message, a stream must have been behind for this long. */
    private static final long FAR_BEHIND_MILLIS = 12_000;

    private final MemoryBudget<Reassembly> memory;
    private final OverflowMemory overflow;
    private final Loans loans;
    private final ReaderShares readerShares = new ReaderShares();
    private final RateMeter finished = new RateMeter(10_000);
    private final RateMeter unusedReservations = new RateMeter(10_000);

    /** For each limit, so that a sweep which frees little for an attacker does not postpone one that frees more. */
    private final Map<Integer, Long> nextSweep = new HashMap<>(2);

    private long distrustUntil = Long.MIN_VALUE;

    public ReceiveBudget(StreamMemory shared) {
        this.memory = new MemoryBudget<>(shared.receiving);
        this.overflow = new OverflowMemory(shared.overflow);
        this.loans = new Loans(shared.loans);
    }

    public ReaderShares readerShares() {
        return readerShares;
    }

    /** The destination's outgoing messages borrow from them too. */
    public Loans loans() {
        return loans;
    }

    /**
     * For the messages that a buffer cannot hand over yet. The others are the application's, and count only against
     * this destination, so that an application that has stopped reading holds up no other.
     */
    public FairPool<Reassembly>.Holding holding(Address peer, Reassembly buffer) {
        return memory.holding(peer, buffer);
    }

    /** How much of a message of this size must have arrived before the rest is reserved. */
    public int downPayment(int size, long now) {
        return now >= distrustUntil ? 0 : size / DOWN_PAYMENT_DIVISOR;
    }

    public OverflowMemory overflow() {
        return overflow;
    }

    /** Whether a stream that has been refused for this long may use the overflow memory. */
    public boolean mayOverflow(long waitedMillis, long now) {
        // If the application is what holds the memory, waiting is all that helps.
        if (memory.held() < memory.used() / 2) return false;
        boolean turnsAreQuick = finished.perSecond(now) >= QUICK_TURNS_BYTES_PER_SECOND;
        return waitedMillis >= (turnsAreQuick ? STARVED_AMONG_QUICK_TURNS_MILLIS : STARVED_MILLIS);
    }

    /** A message that had so much of the usual memory is whole. */
    public void onFinished(int bytes, long now) {
        finished.add(bytes, now);
    }

    /**
     * Whether less than {@code level} is in use, if necessary after reclaiming memory from streams other than {@code
     * asker}.
     */
    public boolean makeRoom(int level, Reassembly asker, long now) {
        if (!memory.hasRoom(level) && now >= nextSweep.getOrDefault(level, now)) sweep(level, asker, now);
        return memory.hasRoom(level);
    }

    public void charge(int bytes) {
        memory.add(bytes);
    }

    public void onReservationUnused(int bytes, long now) {
        unusedReservations.add(bytes, now);
        if (unusedReservations.recentTotal(now) >= MAX_UNUSED_BYTES) distrustUntil = now + DISTRUST_MILLIS;
    }

    private void sweep(int level, Reassembly asker, long now) {
        nextSweep.put(level, now + SWEEP_EVERY_MILLIS);
        List<Reassembly> slowestFirst = memory.overdue(level).stream()
                .filter(receiveBuffer -> !receiveBuffer.equals(asker))
                .toList();
        for (Reassembly receiveBuffer : slowestFirst) receiveBuffer.forfeitReservations(now);
        if (memory.hasRoom(level)) return;
        long behindSince = level == MemoryBudget.BASE_LIMIT ? now - FAR_BEHIND_MILLIS : now;
        for (Reassembly receiveBuffer : slowestFirst) {
            if (memory.hasRoom(level - MessageFrame.MAX_SIZE)) return;
            if (receiveBuffer.behindAt() <= behindSince) receiveBuffer.evict();
        }
    }
}
