package org.hollowmere.core.stream;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * The memory for the state of one kind of a destination's streams, within its share of a pool. A peer can make a
 * stream many times as large as usual, so they are weighed and not counted. Beyond the limit, the idlest lose their place.
 */
sealed class StreamPlaces permits AcceptedPlaces {
    private static final double CROWDED = 15 / 16.0;
    private static final double POOL_CROWDED = 31 / 32.0;

    private final Timers timers;
    private final FairPool<StreamConnection>.Group group;
    private final long limit;
    private final Consumer<StreamConnection> evict;
    private final Timer eviction;

    /** {@code evict} must release the stream's place. The stream may be another destination's. */
    StreamPlaces(Timers timers, FairPool<StreamConnection> pool, Consumer<StreamConnection> evict) {
        this.timers = timers;
        this.group = pool.group();
        this.limit = pool.groupLimit();
        this.evict = evict;
        this.eviction = timers.timer(this::evictIdlest);
    }

    Place placeFor(StreamConnection stream) {
        return new Place(timers, this, group.holding(stream.peer(), stream));
    }

    /** Whether places now go to those who pay, rather than to those who use them. */
    boolean areSold() {
        return false;
    }

    /** A stream has grown beyond what it paid for. */
    void onOverdrawn() {}

    long limit() {
        return limit;
    }

    long heldBy(Address peer) {
        return group.heldBy(peer);
    }

    /** The idlest first. It sorts them all. */
    List<StreamConnection> ranked() {
        return group.overdue();
    }

    List<StreamConnection> inOrderOfEviction(List<StreamConnection> ranked) {
        return ranked;
    }

    /** Whether so much is in use here, or in the pool if no larger group can give way. */
    boolean isFull(double fraction) {
        return isOver(fraction) || (isPoolOver(fraction) && group.hasFullShare());
    }

    /** Whether new streams here may soon cost others here their place, rather than those of a larger group. */
    boolean isCrowded() {
        return isOver(CROWDED) || (isPoolOver(POOL_CROWDED) && group.hasFullShare());
    }

    /** True only until the eviction, later in this event-loop iteration. */
    boolean isOverfull() {
        return isOver(1) || isPoolOver(1);
    }

    void onGrown() {
        if (isOverfull() && !eviction.isSet()) eviction.after(0);
    }

    /** Frees a batch, since ranking all streams is costly. */
    private void evictIdlest() {
        if (isOver(1)) evictWhileOver(inOrderOfEviction(ranked()), false);
        if (isPoolOver(1)) evictWhileOver(group.overdueInPool(), true);
    }

    private void evictWhileOver(List<StreamConnection> idlestFirst, boolean ofPool) {
        double target = 63 / 64.0;
        for (Iterator<StreamConnection> next = idlestFirst.iterator();
                next.hasNext() && (ofPool ? isPoolOver(target) : isOver(target)); ) {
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
