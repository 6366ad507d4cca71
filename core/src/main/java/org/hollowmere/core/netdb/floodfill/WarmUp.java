package org.hollowmere.core.netdb.floodfill;

import org.hollowmere.core.env.Environment;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.time.Timers;

/**
 * Tells whether a floodfill has been in service for long enough to hold every record that it should. It warms up after
 * a start or a promotion, and again after it was paused, suspended or cut off.
 */
final class WarmUp {
    /** Three rounds of gossip. Whoever has heard nobody for longer may have missed renewals, and been dropped. */
    private static final long ABSENCE_MILLIS = 12_000;

    private final Environment env;
    private long servingWarmAt = Timers.NEVER;
    private long returnedWarmAt = Long.MIN_VALUE;
    /** When a peer was last known to be heard, or 0. In network time, which also counts a suspend. */
    private long presentAt;

    WarmUp(Environment env) {
        this.env = env;
    }

    /** @param heardAt when any link last accepted a packet */
    void onGossip(FloodfillPolicy policy, long heardAt) {
        servingWarmAt = switch (policy) {
            case NEVER -> Timers.NEVER;
            // Many are promoted together, and may become all of a record's replicas before its owner learns of them.
            case IF_NEEDED -> Math.min(servingWarmAt, env.now() + Replication.SETTLING_MILLIS);
            case ALWAYS -> Math.min(servingWarmAt, env.now() + Floodfill.WARM_UP_MILLIS);
        };
        if (!env.time().isSynchronised() || heardAt < env.now() - ABSENCE_MILLIS) return;
        if (presentAt != 0 && isAbsent()) beginAgain();
        presentAt = env.time().now() - (env.now() - heardAt);
    }

    void beginAgain() {
        returnedWarmAt = env.now() + Replication.SETTLING_MILLIS;
    }

    boolean isWarm() {
        return env.now() >= Math.max(servingWarmAt, returnedWarmAt) && !isAbsent();
    }

    private boolean isAbsent() {
        return !env.time().isSynchronised() || Math.abs(env.time().now() - presentAt) > ABSENCE_MILLIS;
    }
}
