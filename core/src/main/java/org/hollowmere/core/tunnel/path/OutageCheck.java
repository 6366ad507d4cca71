package org.hollowmere.core.tunnel.path;

import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Tells the death of a guard from a failure of our own line. A guard that is drawn during an outage sees the line come
 * back, and can match that with the return of a known address. To hear others is not enough, since only the uplink may
 * have failed.
 */
final class OutageCheck {
    /** A link fails only after a longer silence than this. */
    private static final long SILENCE_MILLIS = 2_000;

    /** For the guards to answer, once somebody else has. */
    private static final long GRACE_MILLIS = 1_000;

    /** A line that stalls often may be up for only seconds, and the guards must be probed within those. */
    private static final long CHECK_EVERY_MILLIS = 500;

    private final Environment env;
    private final Links links;
    private final Runnable probeGuards;
    private final Timer recheck;
    private long suspectedAt = Timers.NEVER;
    private long graceUntil = Long.MIN_VALUE;

    OutageCheck(Environment env, Links links, Runnable probeGuards) {
        this.env = env;
        this.links = links;
        this.probeGuards = probeGuards;
        this.recheck = env.timers().timer(this::update);
    }

    void onGuardLost() {
        if (links.answeredAt() <= env.now() - SILENCE_MILLIS) suspectedAt = env.now();
        update();
    }

    /** Probes the guards if a suspected outage has ended. */
    void update() {
        if (suspectedAt == Timers.NEVER) return;
        if (links.answeredAt() <= suspectedAt) {
            recheck.after(CHECK_EVERY_MILLIS);
            return;
        }
        suspectedAt = Timers.NEVER;
        graceUntil = env.now() + GRACE_MILLIS;
        probeGuards.run();
    }

    /** Whether guards may seem down only because our own line is, or has just been. */
    boolean isSuspected() {
        return suspectedAt != Timers.NEVER || env.now() < graceUntil;
    }
}
