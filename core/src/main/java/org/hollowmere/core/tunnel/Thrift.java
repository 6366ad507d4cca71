package org.hollowmere.core.tunnel;

import java.util.HashMap;
import java.util.Map;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * How a destination gives way when relays say that they are crowded. For a burst it is enough that transfers slow down.
 * Only if the crowd stays is new work rationed, and so refused.
 */
final class Thrift {
    /** Longer than a crowded relay leaves between notices. */
    private static final long NOTICE_COUNTS_MILLIS = 6_000;
    /** One crowded relay is no crowded network, and one or two lying ones must not be able to throttle us. */
    private static final int CROWDED_TUNNELS = 3;

    private static final long LASTS_MILLIS = 20_000;
    private static final long EXCUSES_MILLIS = 10_000;

    private final Timers timers;
    private final Habit habit;
    private final TransferRate transfers;
    private final Map<Integer, Long> crowdedAt = new HashMap<>(4);
    private final Map<Integer, Long> overloadedAt = new HashMap<>(4);
    private @Nullable Ration ration;
    private long lastCrowdAt = Long.MIN_VALUE;

    Thrift(Timers timers) {
        this.timers = timers;
        this.habit = new Habit(timers.now());
        this.transfers = new TransferRate(timers);
    }

    boolean isOn() {
        return timers.now() < lastCrowdAt + LASTS_MILLIS || isRationed();
    }

    boolean isRationed() {
        return ration() != null;
    }

    /** Thrift outlasts the crowd, but a late answer is excused only while relays still complain. */
    boolean excusesDelay() {
        return timers.now() < lastCrowdAt + EXCUSES_MILLIS;
    }

    void onCrowded(int tunnel, boolean overloaded, double reservedCellsPerSecond) {
        boolean stays = overloaded && count(overloadedAt, tunnel) >= CROWDED_TUNNELS;
        if (count(crowdedAt, tunnel) < CROWDED_TUNNELS) return;
        lastCrowdAt = timers.now();
        double usual = habit.cellsPerSecond(timers.now());
        if (stays && !isRationed()) ration = new Ration(timers, usual, reservedCellsPerSecond);
        Ration current = ration();
        if (current != null) current.tighten(reservedCellsPerSecond, stays);
        transfers.halve(current != null ? current.least() : Ration.atFirst(usual, reservedCellsPerSecond));
    }

    void onCellSent() {
        habit.onCell(timers.now());
        transfers.onCell();
        Ration current = ration();
        if (current != null) current.onCell();
    }

    Tunnels.Means means(boolean newStream) {
        Ration current = ration();
        if (current == null || current.allows(newStream)) return Tunnels.Means.ENOUGH;
        return current.isOnTrial() ? Tunnels.Means.IN_DOUBT : Tunnels.Means.SPENT;
    }

    double transferRate() {
        return transfers.cellsPerSecond();
    }

    private @Nullable Ration ration() {
        if (ration != null && ration.isOver()) ration = null;
        return ration;
    }

    private int count(Map<Integer, Long> noticedAt, int tunnel) {
        noticedAt.values().removeIf(at -> at < timers.now() - NOTICE_COUNTS_MILLIS);
        noticedAt.put(tunnel, timers.now());
        return noticedAt.size();
    }
}
