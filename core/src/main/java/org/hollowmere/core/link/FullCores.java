package org.hollowmere.core.link;

import org.hollowmere.core.time.Timers;

/**
 * Sets the <em>rest</em>: the least time from one turn of the router's thread to the next, while other processes fill the
 * machine's cores. It is a network card's adaptive interrupt moderation.
 *
 * <p>Waking up is half of a router's work, and packets that wait for a turn share one wake-up. Full cores do that by themselves,
 * but too late: they give each process an equal share, so the busiest relays fall seconds behind before the others have begun
 * to wait. Routers that rest leave them the time.
 *
 * <p>A rest delays every packet by half of its length, which is far more than a wait for a core does. So it is no longer than
 * it takes to keep a little of the cores' time idle. For a given saving, the packets' delays add up to the least if each router's
 * rest goes by the inverse square root of its packets, as a lot's size does in Harris's economic order quantity.
 */
final class FullCores {
    /** On cores that are 90% busy, a thread waits about so long for one, as a percentage of the time for which it runs. */
    private static final long FULL_FROM_PERCENT = 250;
    /** One bad second must not count for much. */
    private static final long MAX_PERCENT = 1_500;
    /** The rest approaches so much for each further percent. */
    private static final long MICROS_PER_PERCENT = 300;
    /** It takes so many reports to get most of the way. With fewer, all of a machine's routers overshoot together. */
    private static final long SMOOTHING = 10;

    /** On cores that are this idle, a long wait comes of bursts or of a hypervisor, and resting only adds to it. */
    private static final long WANTED_IDLE_PERCENT = 8;
    /** The rest falls by this for each further percent, and may rise by it for each that is lacking. It frees about one. */
    private static final long MICROS_PER_IDLE_PERCENT = 1_000;
    /** With less, the idle time no longer says how much is lacking, and only the wait does. */
    private static final long SATURATED_BELOW_IDLE_PERCENT = 2;

    private static final long MAX_REST_MILLIS = 100;
    /** A longer rest saves little more, so the router must then do less as well. */
    private static final long OVERFULL_FROM_MILLIS = 60;
    /** Doing less frees the cores long before a storm is over. But a few bad seconds are soon forgotten. */
    private static final long OVERFULL_FOR_MILLIS = 10_000;

    /** The rest that is needed is that of an ordinary relay, which receives so many packets in a second. */
    private static final double ORDINARY_PACKETS = 160;
    /** Twice the longest is still less than the silence after which a neighbour on other cores suspects a link. */
    private static final long MAX_TIMES_ORDINARY = 2;

    /** A router that receives fewer packets than this in a second has little to save. */
    private static final long QUIET_BELOW_PACKETS = 10;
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
        long step = Math.min(stepForWait(use.waitPercent()), stepForIdleTime(use.idlePercent()));
        neededMicros = Math.clamp(neededMicros + step, 0, 1000 * MAX_REST_MILLIS);
        restMillis = packets < QUIET_BELOW_PACKETS ? 0 : restFor(packets);
        if (neededMicros >= 1000 * OVERFULL_FROM_MILLIS) overfullUntil = timers.now() + OVERFULL_FOR_MILLIS;
    }

    private long restFor(long packets) {
        double times = Math.min((double) MAX_TIMES_ORDINARY, Math.sqrt(ORDINARY_PACKETS / packets));
        return Math.min((long) (times * neededMicros / 1000), 1000 * ENOUGH_FOR_A_TURN / packets);
    }

    private long stepForWait(long waitPercent) {
        long aim = MICROS_PER_PERCENT * (Math.clamp(waitPercent, FULL_FROM_PERCENT, MAX_PERCENT) - FULL_FROM_PERCENT);
        return (aim - neededMicros) / SMOOTHING;
    }

    private static long stepForIdleTime(long idlePercent) {
        if (idlePercent < SATURATED_BELOW_IDLE_PERCENT) return Long.MAX_VALUE;
        return MICROS_PER_IDLE_PERCENT * (WANTED_IDLE_PERCENT - idlePercent);
    }

    long restMillis() {
        return restMillis;
    }

    /** The longest rest of any router on this machine. */
    long longestMillis() {
        return MAX_TIMES_ORDINARY * neededMicros / 1000;
    }

    /** Whether resting has lately not been enough. */
    boolean areOverfull() {
        return timers.now() < overfullUntil;
    }
}
