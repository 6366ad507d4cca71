package org.hollowmere.daemon.jvm;

import org.hollowmere.core.link.CoreUse;

/**
 * Tells when the router's thread has been busy for a while. It is Page's cumulative sum, of the thread's CPU time beyond a
 * quiet share. Time spent waiting for a core is left out, or a full machine would make all its routers compile.
 */
final class LoadDetector {
    /** Code runs at half speed while it is profiled, so the thread must still have room for that. */
    private static final long QUIET_PERCENT = 35;

    /** Two seconds of a full thread, which is more than a start or a pause amounts to. */
    private static final long BUSY_AFTER_PERCENT = 130;

    private long excessPercent;

    /** Takes one second's use. After it has returned true the sum begins again, so the busiest router says so most often. */
    boolean isBusyAfter(CoreUse use) {
        long ranPercent = 100 * Math.min(100, use.busyPercent()) / (100 + use.waitPercent());
        excessPercent = Math.max(0, excessPercent + ranPercent - QUIET_PERCENT);
        if (excessPercent < BUSY_AFTER_PERCENT) return false;
        excessPercent = 0;
        return true;
    }
}
