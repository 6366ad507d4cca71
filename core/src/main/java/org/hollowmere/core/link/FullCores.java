package org.hollowmere.core.link;

import org.hollowmere.core.time.Timers;

/**
 * Sets the <em>rest</em>: the least time from one turn of the router's thread to the next, while other processes fill the
 * machine's cores. It is a network card's adaptive interrupt moderation.
 *
 * <p>Waking up is half of a router's work, and packets that wait for a turn share one wake-up. Full cores do that by themselves,
 * but too late: they give each process an equal share, so the busiest relays fall seconds behind before the others have begun
 * to wait. Routers that rest leave them the time. All on one machine wait alike for a core, so they rest alike.
 */
final class FullCores {
    /** On cores that are 90% busy, a thread waits about so long for one, as a percentage of the time for which it runs. */
    private static final long FULL_FROM_PERCENT = 250;
    /**
     * On cores that are this idle, a long wait comes of bursts or of a hypervisor, and resting only adds to it. They also have
     * room for the work that halving the rest adds.
     */
    private static final long ROOM_FROM_IDLE_PERCENT = 25;
    /** One bad second must not count for much. */
    private static final long MAX_PERCENT = 1_500;
    /** The rest approaches so much for each further percent. */
    private static final long MICROS_PER_PERCENT = 300;
    /** It takes so many reports to get most of the way. With fewer, all of a machine's routers overshoot together. */
    private static final long SMOOTHING = 10;

    private static final long MAX_REST_MILLIS = 100;
    /** A longer rest saves little more, so the router must then do less as well. */
    private static final long OVERFULL_FROM_MILLIS = 60;
    /** Doing less frees the cores long before a storm is over. But a few bad seconds are soon forgotten. */
    private static final long OVERFULL_FOR_MILLIS = 10_000;

    /** A router that receives fewer packets than this in a second has little to save. */
    private static final long QUIET_BELOW_PACKETS = 40;
    /** Nor has one whose turns would read more than this, and its socket must not overflow. */
    private static final long ENOUGH_FOR_A_TURN = 32;

    private final Timers timers;
    private long neededMicros;
    private long restMillis;
    private long overfullUntil = Long.MIN_VALUE;

    FullCores(Timers timers) {
        this.timers = timers;
    }

    /** Takes a second's use of the cores, and the number of packets that came in it. */
    void onReport(CoreUse use, long packets) {
        if (use.idlePercent() >= ROOM_FROM_IDLE_PERCENT) neededMicros /= 2;
        else follow(use.waitPercent());
        restMillis = packets < QUIET_BELOW_PACKETS ? 0 : Math.min(neededMillis(), 1000 * ENOUGH_FOR_A_TURN / packets);
        if (neededMillis() >= OVERFULL_FROM_MILLIS) overfullUntil = timers.now() + OVERFULL_FOR_MILLIS;
    }

    private void follow(long waitPercent) {
        long aim = MICROS_PER_PERCENT * (Math.clamp(waitPercent, FULL_FROM_PERCENT, MAX_PERCENT) - FULL_FROM_PERCENT);
        neededMicros = Math.min(neededMicros + (aim - neededMicros) / SMOOTHING, 1000 * MAX_REST_MILLIS);
    }

    long restMillis() {
        return restMillis;
    }

    /** The longest rest of any router on this machine. */
    long neededMillis() {
        return neededMicros / 1000;
    }

    /** Whether resting has lately not been enough. */
    boolean areOverfull() {
        return timers.now() < overfullUntil;
    }
}
