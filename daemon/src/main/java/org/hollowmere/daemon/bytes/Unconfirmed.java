package org.hollowmere.daemon.bytes;

import org.hollowmere.core.flow.RateMeter;

/** Counts the bytes that have no receipt yet, and allows a fixed number beyond those that have lately had one. */
final class Unconfirmed {
    /** So much is sent well within a message's 45 s, even if the rate falls to a third. */
    private static final long SPAN_MILLIS = 10_000;

    private final int allowance;
    private final RateMeter confirmed = new RateMeter(SPAN_MILLIS);
    private long bytes;

    private Unconfirmed(int allowance) {
        this.allowance = allowance;
    }

    /** For streams that share a line: a destination's, or those to one peer. */
    static Unconfirmed ofLine() {
        return new Unconfirmed(256 << 10);
    }

    /** A stream may use this whatever the others hold, so peers that withhold receipts cannot stop it. */
    static Unconfirmed ofStream() {
        return new Unconfirmed(4 << 10);
    }

    long room(long now) {
        return Math.max(0, allowance + (long) confirmed.recentTotal(now) - bytes);
    }

    void onSent(int count) {
        bytes += count;
    }

    void onConfirmed(int count, long now) {
        bytes -= count;
        confirmed.add(count, now);
    }

    void forget(Unconfirmed part) {
        bytes -= part.bytes;
    }
}
