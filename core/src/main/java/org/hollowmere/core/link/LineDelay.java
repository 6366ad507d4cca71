package org.hollowmere.core.link;

import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * Notices that the router's own line makes round trips longer than a dial lasts, as a full modem does. The sign is a
 * response to a dial that was given up. Any neighbour can answer late, so that counts only while none answers promptly.
 */
final class LineDelay {
    /** An ordinary dial outlasts this. */
    private static final int PROMPT_MILLIS = 2_000;

    private static final int MARGIN_MILLIS = 1_000;
    private static final int MAX_ABANDONED = 64;

    private final Timers timers;
    private final LinkTable table;
    private final RouterId own;

    /** When each began, by link id. */
    private final ExpiringMap<Long, Long> abandoned;

    private long patienceMillis;

    LineDelay(Timers timers, LinkTable table, RouterId own) {
        this.timers = timers;
        this.table = table;
        this.own = own;
        abandoned = new ExpiringMap<>(timers, Links.MAX_PATIENCE_MILLIS - PROMPT_MILLIS, MAX_ABANDONED);
    }

    /** How long a round trip may take, or 0 if the line is not slow. */
    long patienceMillis() {
        return patienceMillis;
    }

    void onAbandoned(LinkEnd dial) {
        abandoned.put(dial.id(), dial.createdAt());
    }

    void onResponseWithoutLink(long id) {
        Long beganAt = abandoned.get(id);
        if (beganAt == null) return;
        abandoned.remove(id);
        if (!table.anyMatch(link -> link.heardAt() > beganAt && isPrompt(link))) onRoundTrip(timers.now() - beganAt);
    }

    void onResponse(LinkEnd dial) {
        if (patienceMillis > 0 && !own.equals(dial.dialled())) onRoundTrip(timers.now() - dial.createdAt());
    }

    /** A floodfill that has lost its peers dials itself among them. */
    private boolean isPrompt(LinkEnd link) {
        return link.isDialler()
                && link.isProven()
                && link.latestRoundTripMillis() < PROMPT_MILLIS
                && !own.equals(link.dialled());
    }

    private void onRoundTrip(long millis) {
        patienceMillis = millis < PROMPT_MILLIS ? 0 : Math.min(millis + MARGIN_MILLIS, Links.MAX_PATIENCE_MILLIS);
    }
}
