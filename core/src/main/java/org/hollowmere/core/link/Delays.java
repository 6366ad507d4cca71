package org.hollowmere.core.link;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.Objects;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * How much later than usual neighbours answer: the median, the upper quartile and the second worst, with one vote for each subnet.
 * Silence is no sign of death while live routers take as long to answer, so late answers lengthen timeouts, as in Chandra and
 * Toueg's eventually perfect failure detector. Only answers count, so dead neighbours raise nothing.
 */
final class Delays {
    /** More than jitter, a modem's queue or a change of route usually adds to a round trip. */
    private static final int LATE_FROM_MILLIS = 350;

    private static final int MEDIAN_ENDS_AT_MILLIS = 120;
    /** With this, a dead neighbour is still given up in 15 s, and a build is answered in 20. */
    static final int MAX_COMMON_MILLIS = 2_000;

    private static final int MAX_WORST_MILLIS = 4_000;
    /** A first message's lookup and delivery cross 22 links. If most of them are this late, it cannot be in time. */
    private static final int SEVERE_FROM_MILLIS = 3_000;

    private static final int UNEVEN_FROM_MILLIS = 1_000;
    private static final long ROUND_MILLIS = 500;
    private static final long COMMON_FADES_IN_MILLIS = 8_000;
    private static final long WORST_FADES_IN_MILLIS = 20_000;
    private static final long RECENT_MILLIS = 60_000;
    private static final int MIN_VOTES = 3;
    private static final int MAX_VOTES = 64;

    /** A delay that fades, since a queue that has drained for a moment is likely to return. */
    private record Peak(int millis, long at) {
        static final Peak NONE = new Peak(0, 0);

        /** What is left of it, or 0 if that is too little to matter. */
        int lateMillis(long now) {
            long left = millis - millis * (now - at) / WORST_FADES_IN_MILLIS;
            return left < LATE_FROM_MILLIS ? 0 : (int) left;
        }
    }

    private final Timers timers;
    private final LongIntHashMap votes = new LongIntHashMap();
    /** The neighbours whose last answer was late, beyond the life of their links. */
    private final ExpiringMap<Endpoint, Integer> latest;

    /** From then on it is empty, and need not be asked. */
    private long latestUntil = Long.MIN_VALUE;

    private long countedAt;
    private int median;
    private int quartile;
    private int lastRoundsMedian;
    private long spreadAt = Long.MIN_VALUE;

    // The worst delay and whose it is, and the worst of any other subnet.
    private Peak slowest = Peak.NONE;
    private long slowestSubnet;
    private @Nullable Endpoint slowestNeighbour;
    private Peak runnerUp = Peak.NONE;

    private long lateAt = Long.MIN_VALUE;
    private long unevenAt = Long.MIN_VALUE;
    private long severeAt = Long.MIN_VALUE;

    Delays(Timers timers) {
        this.timers = timers;
        latest = new ExpiringMap<>(timers, WORST_FADES_IN_MILLIS, MAX_VOTES);
        countedAt = timers.now();
    }

    /** An answer that did not wait for our own line. */
    void onOwnDelayOf(long subnet, Endpoint neighbour, int lateMillis) {
        if (lateMillis < LATE_FROM_MILLIS) {
            if (timers.now() < latestUntil) latest.remove(neighbour);
            return;
        }
        long now = timers.now();
        var peak = new Peak(Math.min(lateMillis, MAX_WORST_MILLIS), now);
        latest.put(neighbour, peak.millis);
        latestUntil = now + WORST_FADES_IN_MILLIS;
        if (peak.millis >= slowest.lateMillis(now)) {
            if (subnet != slowestSubnet && slowest.lateMillis(now) > runnerUp.lateMillis(now)) runnerUp = slowest;
            slowest = peak;
            slowestSubnet = subnet;
            slowestNeighbour = neighbour;
        } else if (subnet != slowestSubnet && peak.millis >= runnerUp.lateMillis(now)) {
            runnerUp = peak;
        }
        if (worstMillis() >= SEVERE_FROM_MILLIS) severeAt = now;
    }

    /** Keeps the delays, but not whose they are. */
    void forgetNeighbours() {
        latest.clear();
        slowestNeighbour = null;
    }

    /** By how much its last answer was late, or 0. */
    int latestMillis(Endpoint neighbour) {
        return timers.now() < latestUntil ? Objects.requireNonNullElse(latest.get(neighbour), 0) : 0;
    }

    /** By how much a typical round trip is too long, or 0 if that is too little to matter. */
    int medianMillis() {
        return timers.now() < countedAt + COMMON_FADES_IN_MILLIS ? median : 0;
    }

    /** By how much a quarter of them have lately been late. The busiest relays fall behind first, so this is the earlier sign. */
    int quartileMillis() {
        return timers.now() < countedAt + COMMON_FADES_IN_MILLIS ? quartile : 0;
    }

    /** By how much anyone's answer may be late. That takes late answers from two subnets, so one neighbour cannot decide it. */
    int worstMillis() {
        return Math.min(slowest.lateMillis(timers.now()), runnerUp.lateMillis(timers.now()));
    }

    /** The same for this neighbour, whose own delays count too. */
    int worstMillis(Endpoint neighbour) {
        return neighbour.equals(slowestNeighbour) ? slowest.lateMillis(timers.now()) : worstMillis();
    }

    /** Whether most neighbours have been late in the last minute. */
    boolean wereMostLate() {
        return timers.now() < lateAt + RECENT_MILLIS;
    }

    /** Whether two neighbours have lately kept being far later than another. Our own line would delay all alike. */
    boolean wereUneven() {
        return timers.now() < unevenAt + RECENT_MILLIS;
    }

    /** Whether the worst has lately been enough to make messages time out. */
    boolean wereSevere() {
        return timers.now() < severeAt + RECENT_MILLIS;
    }

    /** An answer that says how late the subnet is, compared with the others. */
    void vote(long subnet, int lateMillis) {
        if (votes.size() < MAX_VOTES) votes.put(subnet, lateMillis);
        long lasted = timers.now() - countedAt;
        if (lasted < ROUND_MILLIS || votes.size() < MIN_VOTES) return;
        int[] sorted = votes.values().toArray();
        Arrays.sort(sorted);
        int middle = Math.min(sorted[(sorted.length - 1) / 2], MAX_COMMON_MILLIS);
        int upper = Math.min(sorted[(sorted.length - 1) * 3 / 4], MAX_COMMON_MILLIS);
        quartile = Math.max(upper, faded(quartile, lasted));
        // One stall of our own line makes one round late.
        int next = Math.max(Math.min(middle, lastRoundsMedian), faded(median, lasted));
        median = next < (medianMillis() == 0 ? LATE_FROM_MILLIS : MEDIAN_ENDS_AT_MILLIS) ? 0 : next;
        if (median > 0) lateAt = timers.now();
        int spread = sorted[sorted.length - 2] - sorted[0];
        if (spread >= UNEVEN_FROM_MILLIS) {
            // Not only in a row, since a round of three votes often misses the prompt neighbours or the late ones.
            if (timers.now() < spreadAt + COMMON_FADES_IN_MILLIS) unevenAt = timers.now();
            spreadAt = timers.now();
        }
        lastRoundsMedian = middle;
        countedAt = timers.now();
        votes.clear();
    }

    private static int faded(int millis, long afterMillis) {
        return (int) Math.max(0, millis - Math.ceilDiv(millis * afterMillis, COMMON_FADES_IN_MILLIS));
    }
}
