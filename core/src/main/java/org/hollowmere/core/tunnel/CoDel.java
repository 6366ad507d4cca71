package org.hollowmere.core.tunnel;

import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.Timers;

/**
 * Tells a standing queue from a burst by how long cells wait in it, as CoDel does (RFC 8289). Nothing is dropped: the
 * verdict is reported to whoever can send less.
 */
final class CoDel {
    /** About a tenth of the round trip between two destinations. */
    static final long TARGET_MILLIS = 80;

    /** About the time that a report takes to reach a tunnel's owner, and its effect to come back. */
    static final long INTERVAL_MILLIS = 400;

    private long reportAt = Timers.NEVER;

    /** Whether frames of this priority have a standing wait for this router's uplink. */
    static boolean isBacklogged(Links links, Link.Priority priority) {
        return links.queueDelayMillis(priority) >= TARGET_MILLIS && links.busyMillis() >= INTERVAL_MILLIS;
    }

    /** Takes one cell's wait, and says whether to report it: once an interval, while no wait is under the target. */
    boolean shouldReport(long sojournMillis, long now) {
        if (sojournMillis < TARGET_MILLIS) {
            reportAt = Timers.NEVER;
            return false;
        }
        // The wait may have begun long ago, so one cell is enough on a tunnel that carries few.
        if (reportAt == Timers.NEVER) reportAt = now - sojournMillis + TARGET_MILLIS + INTERVAL_MILLIS;
        if (now < reportAt) return false;
        reportAt = now + INTERVAL_MILLIS;
        return true;
    }
}
