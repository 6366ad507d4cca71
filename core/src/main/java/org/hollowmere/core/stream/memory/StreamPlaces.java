package org.hollowmere.core.stream.memory;

import static java.util.Objects.requireNonNullElseGet;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.flow.WeightedLru;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * The memory for the state of one kind of a destination's streams, within its share of a pool.
 *
 * <p>Newcomers are admitted by count, at {@link Place#ORDINARY_WEIGHT} each, so no growth keeps one out. In a pool that is
 * short, a group stops at a multiple of what is free, as with Choudhury and Hahne's dynamic thresholds, so smaller groups
 * still find room.
 *
 * <p>A peer can make a stream many times as large as that, so streams are weighed too. Growth past the bound is taken back
 * from those that can do without it, and only after that do any lose their place.
 */
public sealed class StreamPlaces permits AcceptedPlaces {
    static final double FULL = 63 / 64.0;
    static final double CROWDED = 15 / 16.0;

    private static final double AFTER_SHRINKING = 127 / 128.0;

    final Timers timers;
    final FairPool<Occupant>.Group group;
    final WeightedLru<Occupant> order;

    private final FairPool<Occupant> pool;
    private final Consumer<Occupant> evict;
    private final Timer reclaiming;
    private final Timer givingWay;

    /** {@code evict} must release the stream's place. The stream may be another destination's. */
    public StreamPlaces(Timers timers, FairPool<Occupant> pool, Consumer<Occupant> evict) {
        this.timers = timers;
        this.pool = pool;
        this.group = pool.group();
        this.order = new WeightedLru<>(timers::now);
        this.evict = evict;
        this.reclaiming = timers.timer(this::reclaim);
        this.givingWay = timers.timer(this::makeRoom);
    }

    /** If all places are taken, the newcomer gets that of another. */
    public Place placeFor(Occupant stream) {
        if (!requestRoom()) makeRoom();
        return new Place(this, group.holding(stream.peer(), stream), order.entry(stream));
    }

    /** Whether there is room for a newcomer. If there is little, a larger group is asked for more. */
    public boolean requestRoom() {
        if (!isFull(CROWDED)) return true;
        larger().ifPresent(StreamPlaces::onWanted);
        return false;
    }

    /** Whether it has so many of the places that it could have now: its limit, or fewer if the pool is short. */
    public boolean isFull(double fraction) {
        return exceeds(
                fraction, (long) group.size() * Place.ORDINARY_WEIGHT, (long) pool.size() * Place.ORDINARY_WEIGHT);
    }

    long limit() {
        return pool.groupLimit();
    }

    /** For a pool that has become smaller. The largest groups lose streams without notice, since the memory is needed now. */
    static void fit(FairPool<Occupant> pool) {
        while (pool.size() > 0) {
            StreamPlaces largest = pool.groupsBy(FairPool.Group::held)
                    .getFirst()
                    .nextHolder()
                    .place()
                    .places();
            if (!largest.isOver(1) && !largest.isPoolOver(1)) return;
            for (double left = FULL * largest.group.held(); largest.group.held() > left; )
                largest.evict.accept(requireNonNullElseGet(largest.order.first(), largest.group::nextHolder));
        }
    }

    boolean areHeavy() {
        return exceeds(CROWDED, group.held(), pool.held());
    }

    /** Whether places now go to those who pay, rather than to those who use them. */
    boolean areSold() {
        return false;
    }

    /** Newcomers want some of these places. */
    void onWanted() {
        if (isFull(FULL) && !givingWay.isSet()) givingWay.after(0);
    }

    /** Those of the pool's largest group, if it has clearly more places than this one. */
    Optional<StreamPlaces> larger() {
        return pool.groupsBy(FairPool.Group::size).stream()
                .findFirst()
                .filter(largest -> CROWDED * largest.size() > group.size())
                .map(largest -> largest.nextHolder().place().places());
    }

    /** Null if none may lose its place now. */
    @Nullable
    Occupant nextToLose() {
        return order.first();
    }

    void makeRoom() {
        for (Occupant stream; isFull(FULL) && (stream = nextToLose()) != null; ) evict.accept(stream);
    }

    void onWeighed() {
        if ((isOver(1) || isPoolOver(1)) && !reclaiming.isSet()) reclaiming.after(0);
    }

    private boolean exceeds(double fraction, long own, long ofPool) {
        return own > Math.max(0, fraction * Math.min((double) limit(), own + FULL * pool.capacity() - ofPool));
    }

    private void reclaim() {
        reclaim(this::isOver, List.of(group));
        reclaim(this::isPoolOver, pool.groupsBy(each -> each.held() - (long) each.size() * Place.ORDINARY_WEIGHT));
    }

    /**
     * Only streams with messages under way cannot shrink, and those have reserved their growth. So it takes an attack to
     * reach the sort.
     */
    private void reclaim(DoublePredicate isOver, List<FairPool<Occupant>.Group> groups) {
        if (!isOver.test(1)) return;
        for (FairPool<Occupant>.Group each : groups) {
            for (int left = each.size(); left > 0; left--) {
                Occupant stream = each.nextHolder();
                if (stream.place().isOverweight()) stream.shrink();
                if (!isOver.test(AFTER_SHRINKING)) return;
            }
        }
        Iterator<Occupant> heaviestFirst = groups.stream()
                .flatMap(each -> each.holders().stream())
                .filter(stream -> stream.place().isOverweight())
                .sorted(Comparator.comparingInt(stream -> -stream.weightBeyondMessages()))
                .toList()
                .iterator();
        while (heaviestFirst.hasNext() && isOver.test(FULL)) evict.accept(heaviestFirst.next());
    }

    private boolean isOver(double fraction) {
        return group.held() > fraction * limit();
    }

    private boolean isPoolOver(double fraction) {
        return pool.held() > fraction * pool.capacity();
    }
}
