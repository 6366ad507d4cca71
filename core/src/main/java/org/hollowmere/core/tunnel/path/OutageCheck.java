package org.hollowmere.core.tunnel.path;

import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Tells the death of a guard from a failure of our own line. A guard that is drawn during an outage sees the line come
 * back, and can match that with the return of a known address. To hear others is not enough, since only the uplink may
 * have failed. Nor is one answer, since the line may go again. So an outage is over only once somebody has kept
 * answering for as long as a dial to a guard takes to fail.
 */
final class OutageCheck {
    private static final long HOLD_MILLIS = 2_500;

    /** A line that stalls often may be up for only seconds, and the guards must be probed within those. */
    private static final long CHECK_EVERY_MILLIS = 500;

    private final Environment env;
    private final Links links;
    private final Runnable probeGuards;
    private final Runnable onOver;
    private final Timer recheck;
    private boolean suspected;
    private long slowestGuardMillis;
    private long backSince = Timers.NEVER;

    OutageCheck(Environment env, Links links, Runnable probeGuards, Runnable onOver) {
        this.env = env;
        this.links = links;
        this.probeGuards = probeGuards;
        this.onOver = onOver;
        this.recheck = env.timers().timer(this::check);
    }

    void onGuardLost(long roundTripMillis) {
        slowestGuardMillis = Math.max(slowestGuardMillis, Math.min(roundTripMillis, HOLD_MILLIS));
        // Among slow neighbours a link fails so late that the line may be back by then.
        long longer = links.load().failureDelayMillis();
        boolean wasSilent = longer > 0 && !links.hasLineHeldSince(env.now() - HOLD_MILLIS - longer);
        if (suspected || !(wasSilent || isSilent())) return;
        suspected = true;
        check();
    }

    /** Whether guards may seem down only because our own line is, or has just been. */
    boolean isSuspected() {
        return suspected;
    }

    private void check() {
        if (isSilent()) {
            backSince = Timers.NEVER;
        } else if (backSince != Timers.NEVER
                && links.answeredAt() >= backSince + holdMillis() + links.load().failureDelayMillis()) {
            suspected = false;
            backSince = Timers.NEVER;
            slowestGuardMillis = 0;
            onOver.run();
            return;
        } else {
            backSince = Math.min(backSince, env.now());
            probeGuards.run();
            links.pingLastToAnswer();
        }
        recheck.after(CHECK_EVERY_MILLIS);
    }

    /** A slow guard's answer may be too late for the dial that was under way when the line came back, and so it needs a second. */
    private long holdMillis() {
        return Math.max(HOLD_MILLIS, 2 * (slowestGuardMillis + CHECK_EVERY_MILLIS));
    }

    private boolean isSilent() {
        return links.answeredAt() <= env.now() - Links.SILENCE_MILLIS;
    }
}
