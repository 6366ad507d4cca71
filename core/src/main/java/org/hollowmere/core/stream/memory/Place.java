package org.hollowmere.core.stream.memory;

import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.flow.WeightedLru;

/** One stream's part of its {@link StreamPlaces}. */
public final class Place {
    /** The memory that every place has room for: a stream with two routes. What a stream takes beyond it is only lent. */
    public static final int ORDINARY_WEIGHT = 3_600;

    private final StreamPlaces places;
    private final FairPool<Occupant>.Holding holding;
    private final WeightedLru<Occupant>.Entry turn;
    private long usedAt;

    Place(StreamPlaces places, FairPool<Occupant>.Holding holding, WeightedLru<Occupant>.Entry turn) {
        this.places = places;
        this.holding = holding;
        this.turn = turn;
        this.usedAt = places.timers.now();
        holding.set(ORDINARY_WEIGHT);
        putLast();
    }

    public void weigh(int weight) {
        holding.set(weight);
        places.onWeighed();
    }

    /** A flood can use its streams for nothing, so that counts only while places are free. */
    public void onUsed() {
        usedAt = places.timers.now();
        if (!places.areSold()) putLast();
    }

    public long idleMillis() {
        return places.timers.now() - usedAt;
    }

    /** Whether what is lent may soon be taken back. */
    public boolean isShortOfRoom() {
        return places.areSold() || places.areHeavy();
    }

    public void release() {
        turn.remove();
        holding.set(0);
    }

    StreamPlaces places() {
        return places;
    }

    boolean isOverweight() {
        return holding.amount() > ORDINARY_WEIGHT;
    }

    /** In the order in which places are lost. The more its peer holds, the sooner its turn comes. */
    void putLast() {
        turn.touch(Math.ceilDiv(holding.heldByOwner(), ORDINARY_WEIGHT));
    }

    /** Until {@link #putLast}. */
    void leaveOrder() {
        turn.remove();
    }
}
