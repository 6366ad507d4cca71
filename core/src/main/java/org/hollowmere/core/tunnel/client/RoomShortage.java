package org.hollowmere.core.tunnel.client;

import org.hollowmere.core.env.Environment;

/**
 * Whether the relays have been found full. A pool then makes do with one tunnel in each direction, and gives the others back.
 * If all kept two, those who came last would have none. Each destination judges by its own builds, so that its number of
 * leases does not show which others share its router. {@link BuildPriority} has one more, for outbound tunnels only,
 * and so has a pool that a full relay has asked for its spare.
 */
final class RoomShortage {
    /** A few hostile relays are seldom on so many paths in a row. */
    private static final int REFUSALS = 6;

    static final long LASTS_MILLIS = 180_000;

    private final Environment env;
    private long endsAt = Long.MIN_VALUE;

    RoomShortage(Environment env) {
        this.env = env;
    }

    /** A relay had no room for the smallest tunnel, and the pool has now been refused so many in a row. Returns whether a shortage has just begun. */
    boolean onRefused(int inARow) {
        if (inARow < REFUSALS || isOn()) return false;
        begin();
        return true;
    }

    void begin() {
        endsAt = env.now() + env.jitter(LASTS_MILLIS);
    }

    /** No hop of a new tunnel was nearly full. Returns whether that has ended a shortage. */
    boolean onAmpleRoom() {
        if (!isOn()) return false;
        endsAt = Long.MIN_VALUE;
        return true;
    }

    private boolean isOn() {
        return env.now() < endsAt;
    }

    long endsAt() {
        return endsAt;
    }
}
