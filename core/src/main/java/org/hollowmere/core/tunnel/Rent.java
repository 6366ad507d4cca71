package org.hollowmere.core.tunnel;

/**
 * A tunnel is sure of its reservation only while it is used: each cell pays for twenty seconds. So filling a relay
 * costs bandwidth, in which an attacker has no such lead as a graphics card has in hashing. The hops and the owner each
 * keep this account, and the owner never falls behind, or a stranger could end its tunnel by filling a relay.
 */
final class Rent {
    /** For the build to be answered, and the first echo to pass. */
    private static final long FREE_MILLIS = 10_000;

    /** A published destination's renewals alone pay this. */
    private static final long MILLIS_PER_CELL = 20_000;

    private static final long MOST_AHEAD_MILLIS = 120_000;

    private long paidUntil;

    Rent(long builtAt) {
        paidUntil = builtAt + FREE_MILLIS;
    }

    void onCell(long now) {
        paidUntil = Math.min(Math.max(paidUntil, now) + MILLIS_PER_CELL, now + MOST_AHEAD_MILLIS);
    }

    long paidUntil() {
        return paidUntil;
    }
}
