package org.hollowmere.core.stream.memory;

import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.time.Timers;

/** One stream's part of its {@link StreamPlaces}. */
public final class Place {
    /** What a stream weighs once it has had a few routes. A place that is sold has room for that. */
    public static final int ORDINARY_WEIGHT = 4_500;

    private final Timers timers;
    private final StreamPlaces places;
    private final FairPool<Occupant>.Holding holding;
    private final int reserved;

    /** Its weight when it was last paid for, or when places were last free. It keeps that room, to grow back into. */
    private int granted;

    private int needed;
    private long usedAt;

    Place(Timers timers, StreamPlaces places, FairPool<Occupant>.Holding holding) {
        this.timers = timers;
        this.places = places;
        this.holding = holding;
        this.reserved = places.areSold() ? ORDINARY_WEIGHT : 0;
        this.granted = reserved;
        this.usedAt = timers.now();
    }

    public void weigh(int weight) {
        long before = overdraft();
        needed = Math.max(weight, reserved);
        if (!places.areSold()) granted = needed;
        places.addOverdraft(overdraft() - before);
        holding.set(Math.max(needed, granted));
        places.onGrown();
        if (overdraft() > 0) places.onOverdrawn();
    }

    /** A flood can use its streams for nothing, so that counts only while places are free. */
    public void onUsed() {
        usedAt = timers.now();
        if (!places.areSold()) holding.keepUntil(usedAt);
    }

    public void onPaid() {
        forgiveOverdraft();
        holding.set(needed);
        holding.keepUntil(timers.now());
    }

    public long weight() {
        return holding.amount();
    }

    public long idleMillis() {
        return timers.now() - usedAt;
    }

    /** The weight that it has gained without paying. */
    long overdraft() {
        return excess(needed);
    }

    /** How much of such a weight it has not paid for. */
    public int excess(int weight) {
        return Math.max(0, weight - granted);
    }

    /** Whether shrinking its stream would free anything: room that is paid for stays taken. */
    public boolean isReclaimable() {
        return overdraft() > 0 || !places.areSold();
    }

    /** Whether growth must now be paid for. */
    public boolean isSold() {
        return places.areSold();
    }

    public StreamPlaces places() {
        return places;
    }

    public void release() {
        forgiveOverdraft();
        holding.set(0);
    }

    private void forgiveOverdraft() {
        places.addOverdraft(-overdraft());
        granted = needed;
    }
}
