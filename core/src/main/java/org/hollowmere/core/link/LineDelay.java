package org.hollowmere.core.link;

import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * Notices that the router's own line makes round trips longer than a dial lasts, as a full modem does. The sign is a
 * response to a dial that was given up. Any neighbour can answer late, so that counts only while none answers promptly.
 *
 * <p>A router whose links stay open gives up no dial. So the round trips of those links are followed too, by the same rule.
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
    private long patienceOfOpenLinks;
    private long promptAckAt = Long.MIN_VALUE;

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

    /** The same for an exchange on any link, new or open. */
    long anyPatienceMillis() {
        return Math.max(patienceMillis, patienceOfOpenLinks);
    }

    void onAcknowledged(LinkEnd link) {
        if (!link.isDialler() || !link.isProven() || own.equals(link.dialled())) return;
        int roundTrip = link.latestRoundTripMillis();
        if (roundTrip < PROMPT_MILLIS) promptAckAt = timers.now();
        if (roundTrip < PROMPT_MILLIS || promptAckAt < timers.now() - roundTrip)
            patienceOfOpenLinks = patienceFor(roundTrip);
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
        patienceMillis = patienceFor(millis);
    }

    private static long patienceFor(long roundTrip) {
        return roundTrip < PROMPT_MILLIS ? 0 : Math.min(roundTrip + MARGIN_MILLIS, Links.MAX_PATIENCE_MILLIS);
    }
}
