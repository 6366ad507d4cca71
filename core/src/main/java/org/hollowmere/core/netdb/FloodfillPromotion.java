package org.hollowmere.core.netdb;

import org.hollowmere.core.tunnel.Essentials;

/**
 * Decides when a router with the policy {@link FloodfillPolicy#IF_NEEDED} serves as a floodfill. While fewer than
 * {@link #WANTED} are known, each relay is promoted with the probability that would just fill the gap, so a large
 * network does not promote all of its relays at once. Of a surplus, only the lowest in rank step down, so that it cannot
 * turn into a shortage, and at random times, so that records can move before their next replica goes.
 */
final class FloodfillPromotion {
    /** Enough for a record's eight replicas with a third of them dead. A network of no more routers is all floodfills. */
    static final int WANTED = 12;

    /** The draws overshoot, and a few too many cost less than moving their records. */
    private static final int MAX_KEPT = FloodfillTable.SMALL - 1;

    /** Time for the relays near a new floodfill to learn of it and register, which shows whether it is needed. */
    private static final long MIN_TERM_MILLIS = 60_000;

    /** Answers that come together are one view of the network, and get one draw. */
    private static final long DRAW_INTERVAL_MILLIS = 2_000;

    /** When a network starts, its relays become reachable together, and must be listed before they can be counted. */
    private static final long FIRST_DRAW_AFTER_MILLIS = 6_000;

    private final Essentials essentials;
    private final FloodfillTable table;
    private final RelaySample relays;
    private final Presence presence;
    private final DirectoryDesk desk;
    private boolean eligible;
    private long nextDecisionAt = Long.MIN_VALUE;

    FloodfillPromotion(
            Essentials essentials, FloodfillTable table, RelaySample relays, Presence presence, DirectoryDesk desk) {
        this.essentials = essentials;
        this.table = table;
        this.relays = relays;
        this.presence = presence;
        this.desk = desk;
        eligible = presence.mayBePromoted();
    }

    /** To be called when a table that has caught up was compared with a peer's, or has changed. */
    void reconsider() {
        RouterCard own = presence.card();
        if (eligible != presence.mayBePromoted()) {
            eligible = !eligible;
            presence.setPromoted(false);
            nextDecisionAt = essentials.now() + FIRST_DRAW_AFTER_MILLIS;
        }
        if (own == null || !eligible || essentials.now() < nextDecisionAt) return;
        if (own.policy() == FloodfillPolicy.IF_NEEDED) {
            nextDecisionAt = essentials.now() + DRAW_INTERVAL_MILLIS;
            if (essentials.random().nextInt(WANTED) == 0 && isSurplus(own)) presence.setPromoted(false);
        } else if (isCandidate(own)) {
            boolean drawn = essentials.random().nextLong(otherCandidates() + 1) < WANTED - table.size();
            nextDecisionAt = essentials.now() + (drawn ? MIN_TERM_MILLIS : DRAW_INTERVAL_MILLIS);
            if (drawn) presence.setPromoted(true);
        }
    }

    private boolean isCandidate(RouterCard own) {
        return table.size() < WANTED && table.at(table.place(own)) == null;
    }

    private long otherCandidates() {
        return relays.listed().stream()
                .filter(relay -> !relay.isFloodfill() && table.at(table.place(relay)) == null)
                .map(table::place)
                .distinct()
                .count();
    }

    /** One with more registrations than fit an answer is needed whatever its rank: the network is a large one. */
    private boolean isSurplus(RouterCard own) {
        long place = table.place(own);
        long chosen = table.all().stream()
                .filter(other -> other.policy() == FloodfillPolicy.ALWAYS)
                .count();
        long outranking = table.all().stream()
                .filter(other -> other.policy() == FloodfillPolicy.ALWAYS || table.place(other) < place)
                .count();
        return desk.registered().size() < Sync.MOST_RELAYS && (chosen >= WANTED || outranking >= MAX_KEPT);
    }
}
