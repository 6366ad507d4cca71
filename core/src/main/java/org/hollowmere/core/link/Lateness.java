package org.hollowmere.core.link;

import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.Arrays;
import org.hollowmere.core.time.Timers;

/**
 * Notices that most neighbours answer late, as when this machine or all of theirs are out of CPU. Timeouts must then
 * stretch, or live relays seem dead, and replacing them keeps everybody late. It is like Lifeguard's local health
 * multiplier, but counts only answers, so dead neighbours do not raise it. Each subnet has one vote.
 */
final class Lateness {
    /** More than jitter, a modem's queue or a change of route usually adds to a round trip. */
    static final int BEGINS_AT_MILLIS = 350;

    private static final int ENDS_AT_MILLIS = 120;
    /** With this, a dead neighbour is still given up in 15 s, and a build is answered in 20. */
    static final int MAX_MILLIS = 2_000;

    /** Less than this is ordinary on Wi-Fi. */
    static final int NOTABLE_MILLIS = 60;

    private static final int UNEVEN_FROM_MILLIS = 1_000;
    private static final long ROUND_MILLIS = 500;
    private static final long FADES_IN_MILLIS = 8_000;
    static final long RECENT_MILLIS = 60_000;
    private static final int MIN_VOTES = 3;
    private static final int MAX_VOTES = 64;

    private final Timers timers;
    private final ObjectIntHashMap<SubnetShare> votes = new ObjectIntHashMap<>();
    private long countedAt;
    private long lateAt = Long.MIN_VALUE;
    private int lastMedian;
    private int millis;
    private int quartile;
    private int lastSpread;
    private long unevenAt = Long.MIN_VALUE;

    Lateness(Timers timers) {
        this.timers = timers;
        countedAt = timers.now();
    }

    /** By how much a typical round trip is too long, or 0 if that is too little to matter. */
    int millis() {
        return timers.now() < countedAt + FADES_IN_MILLIS ? millis : 0;
    }

    /** By how much a quarter of them have lately been late. The busiest relays fall behind first, so this is the earlier sign. */
    int quartileMillis() {
        return timers.now() < countedAt + FADES_IN_MILLIS ? quartile : 0;
    }

    /** Whether most neighbours have been late in the last minute. */
    boolean wasRecent() {
        return timers.now() < lateAt + RECENT_MILLIS;
    }

    /** Whether two neighbours have lately kept being far later than another. Our own line would delay all alike. */
    boolean wasUneven() {
        return timers.now() < unevenAt + RECENT_MILLIS;
    }

    void onAnswer(SubnetShare from, int lateMillis) {
        if (votes.size() < MAX_VOTES) votes.put(from, lateMillis);
        long lasted = timers.now() - countedAt;
        if (lasted < ROUND_MILLIS || votes.size() < MIN_VOTES) return;

        int[] sorted = votes.values().toArray();
        Arrays.sort(sorted);
        int median = Math.min(sorted[(sorted.length - 1) / 2], MAX_MILLIS);
        int upper = Math.min(sorted[(sorted.length - 1) * 3 / 4], MAX_MILLIS);
        quartile = (int) Math.max(upper, quartile - Math.ceilDiv(quartile * lasted, FADES_IN_MILLIS));
        // One stall of our own line makes one round late.
        int lasting = Math.min(median, lastMedian);
        int next = (int) Math.max(lasting, millis - millis * lasted / FADES_IN_MILLIS);
        millis = next < (millis() == 0 ? BEGINS_AT_MILLIS : ENDS_AT_MILLIS) ? 0 : next;
        if (millis > 0) lateAt = timers.now();
        int spread = sorted[sorted.length - 2] - sorted[0];
        if (Math.min(spread, lastSpread) >= UNEVEN_FROM_MILLIS) unevenAt = timers.now();
        lastSpread = spread;
        lastMedian = median;
        countedAt = timers.now();
        votes.clear();
    }
}
