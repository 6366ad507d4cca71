package org.hollowmere.core.link;

/**
 * How contended the cores were on which a router's thread may run, over about a second.
 *
 * @param waitPercent how long the thread waited for a core, as a percentage of the time that it ran. Other threads cause
 *     that, and none of its own work does
 * @param idlePercent the share of the cores' time in which they had nothing to do, or 0 if that is not known
 * @param busyPercent the share of the time that the thread spent in its turns, whether it had a core or not
 */
public record CoreUse(long waitPercent, long idlePercent, long busyPercent) {
    /** For a system that tells nothing. */
    public static final CoreUse UNKNOWN = new CoreUse(0, 0);

    /** What the system tells. Only the router's driver knows how busy the thread was. */
    public CoreUse(long waitPercent, long idlePercent) {
        this(waitPercent, idlePercent, 0);
    }

    public CoreUse withBusy(long percent) {
        return new CoreUse(waitPercent, idlePercent, percent);
    }
}
