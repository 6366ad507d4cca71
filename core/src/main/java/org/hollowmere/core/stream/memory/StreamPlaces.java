package org.hollowmere.core.stream.memory;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.flow.SharedBuffer;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * The memory for the state of one kind of a destination's streams, within its share of a pool. A peer can make a
 * stream many times as large as usual, so they are weighed and not counted.
 *
 * <p>Newcomers never pass a bound. In a pool that is short, a group stops at a multiple of what is free, as with
 * Choudhury and Hahne's dynamic thresholds, so smaller groups still find room. Growth can pass a bound. It is then taken
 * back from the streams that can do without it, and only after that do any lose their place.
 */
public sealed class StreamPlaces permits AcceptedPlaces {
    /** Newcomers leave the rest for open streams to grow into. */
    static final double FULL = 63 / 64.0;

    static final double AFTER_EVICTION = 62 / 64.0;

    private static final double CROWDED = 15 / 16.0;

    /** Shrinking must free a batch too, or each small growth would visit every stream. */
    private static final double AFTER_SHRINKING = 127 / 128.0;

    private final Timers timers;
    private final FairPool<Occupant>.Group group;
    private final long limit;
    private final SharedBuffer overdrafts;
    private final SharedBuffer.Account ownOverdrafts;
    private final Consumer<Occupant> evict;
    private final Timer reclaiming;
    private final Timer givingWay;

    /** {@code evict} must release the stream's place. The stream may be another destination's. */
    public StreamPlaces(Timers timers, FairPool<Occupant> pool, SharedBuffer overdrafts, Consumer<Occupant> evict) {
        this.timers = timers;
        this.group = pool.group();
        this.limit = pool.groupLimit();
        this.overdrafts = overdrafts;
        this.ownOverdrafts = overdrafts.open();
        this.evict = evict;
        this.reclaiming = timers.timer(this::reclaim);
        this.givingWay = timers.timer(this::giveWay);
    }

    public Place placeFor(Occupant stream) {
        return new Place(timers, this, group.holding(stream.peer(), stream));
    }

    /** Whether there is room for a newcomer. If there is little, a larger group is asked for more. */
    public boolean requestRoom() {
        if (!isCrowded()) return true;
        askLargerGroup();
        return false;
    }

    /** Whether places now go to those who pay, rather than to those who use them. */
    boolean areSold() {
        return false;
    }

    /** A stream has grown beyond what it paid for. */
    void onOverdrawn() {}

    /** Newcomers want some of these places. */
    void onWanted() {
        if (isFull(FULL) && !givingWay.isSet()) givingWay.after(0);
    }

    /** Returns false if no group of the pool holds clearly more than this one. */
    boolean askLargerGroup() {
        FairPool<Occupant>.Group largest = group.pool().largest();
        if (largest == null || CROWDED * largest.held() <= group.held()) return false;
        largest.anyHolder().place().places().onWanted();
        return true;
    }

    long limit() {
        return limit;
    }

    long heldBy(Address peer) {
        return group.heldBy(peer);
    }

    /** The idlest first. It sorts them all. */
    List<Occupant> ranked() {
        return group.overdue();
    }

    List<Occupant> inOrderOfEviction(List<Occupant> ranked) {
        return ranked;
    }

    /** Whether it holds so much of what it could have now: its limit, or less if the pool is short. */
    boolean isFull(double fraction) {
        // Growth costs a flood nothing, so that of other groups must not keep newcomers from this one.
        long taken = group.pool().held() - overdrafts.used() + ownOverdrafts.held();
        double free = FULL * group.pool().capacity() - taken;
        return group.held() > fraction * Math.min((double) limit, group.held() + free);
    }

    boolean isCrowded() {
        return isFull(CROWDED);
    }

    void addOverdraft(long bytes) {
        ownOverdrafts.add(bytes);
    }

    void onGrown() {
        if ((isOver(1) || isPoolOver(1)) && !reclaiming.isSet()) reclaiming.after(0);
    }

    private void giveWay() {
        evictWhile(this::isFull, AFTER_EVICTION, ranked());
    }

    private void reclaim() {
        reclaim(this::isOver, group::holders, group::overdue);
        reclaim(this::isPoolOver, group.pool()::holders, group::overdueInPool);
    }

    /** Frees a batch, since ranking all streams is costly. */
    private void reclaim(DoublePredicate isOver, Supplier<List<Occupant>> all, Supplier<List<Occupant>> ranked) {
        if (!isOver.test(1)) return;
        all.get().forEach(Occupant::shrink);
        if (isOver.test(AFTER_SHRINKING)) evictWhile(isOver, FULL, inOrderOfEviction(ranked.get()));
    }

    private void evictWhile(DoublePredicate isOver, double fraction, List<Occupant> inOrder) {
        for (Iterator<Occupant> next = inOrder.iterator(); next.hasNext() && isOver.test(fraction); ) {
            evict.accept(next.next());
        }
    }

    private boolean isOver(double fraction) {
        return group.held() > fraction * limit;
    }

    private boolean isPoolOver(double fraction) {
        return group.pool().held() > fraction * group.pool().capacity();
    }
}
