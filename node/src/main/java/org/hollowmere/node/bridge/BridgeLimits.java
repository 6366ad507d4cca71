package org.hollowmere.node.bridge;

/**
 * What a bridge's operator allows.
 *
 * @param kbit for all that it passes on, in both directions. Each packet counts as a full one
 * @param sessions those that are connected at once
 */
public record BridgeLimits(int kbit, int sessions) {
    /** Few enough not to use up the connections of an ordinary site. */
    public static final int USUAL_SESSIONS = 256;

    /** Each takes a UDP port of its own. */
    public static final int MOST_SESSIONS = 20_000;

    public static BridgeLimits of(int kbit) {
        return new BridgeLimits(kbit, USUAL_SESSIONS);
    }

    /** Enough for an office behind one NAT, or on a large bridge for a mobile network's. */
    int sessionsPerAddress() {
        return Math.max(16, sessions / 64);
    }

    /** After a restart, every session's connections are back within 15 s. */
    int hellosPerSecond() {
        return Math.max(200, BridgeClient.LANES * sessions / 15);
    }

    /** Beyond this the oldest is closed, which has had over a second. So replays cannot use up the connections. */
    int unconfirmed() {
        return Math.max(512, 5 * hellosPerSecond() / 2);
    }

    /** What the bridge may keep, and as many again as are unconfirmed, for requests. Any more are closed at once. */
    int connections() {
        return Session.MAX_LANES * sessions + 2 * unconfirmed();
    }
}
