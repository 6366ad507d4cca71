package org.hollowmere.core.link;

/**
 * How contended the cores were on which a router's thread may run, over about a second.
 *
 * @param waitPercent how long the thread waited for a core, as a percentage of the time that it ran. Other threads cause
 *     that, and none of its own work does
 * @param idlePercent the share of the cores' time in which they had nothing to do, or 0 if that is not known
 */
public record CoreUse(long waitPercent, long idlePercent) {
    /** For a system that tells nothing. */
    public static final CoreUse UNKNOWN = new CoreUse(0, 0);
}
