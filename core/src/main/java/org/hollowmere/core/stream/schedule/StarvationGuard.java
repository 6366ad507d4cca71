package org.hollowmere.core.stream.schedule;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timers;

/**
 * Bounds how long admission control can block one peer, as promise 4 requires. As in priority aging, a peer that the
 * application keeps requesting gets a stream every 4 s whatever the load, or every 12 s while an earlier one is still trying. Peers that are requested only occasionally do
 * not, or a surge of streams to different peers would bypass admission.
 */
final class StarvationGuard {

    /** Long enough for an application that asks again as soon as it has been refused. */
    private static final long MAX_GAP_BETWEEN_REQUESTS_MILLIS = 5_000;

    private static final long MORE_WHILE_TRYING_MILLIS = 8_000;
    private static final int MIN_REQUESTS = 3;

    /** A run of closely spaced requests for one peer. */
    private static final class Requests {
        int count;
        long turnAt;

        /** When the first stream began of those since the peer last acknowledged anything. */
        long unansweredSince = Timers.NEVER;

        Requests(int count, long turnAt) {
            this.count = count;
            this.turnAt = turnAt;
        }
    }

    private final Timers timers;
    private final ExpiringMap<Address, Requests> byPeer;

    StarvationGuard(Timers timers) {
        this.timers = timers;
        this.byPeer = new ExpiringMap<>(timers, MAX_GAP_BETWEEN_REQUESTS_MILLIS, SendScheduler.MAX_PEERS);
    }

    void onRequested(Address peer) {
        Requests requests = byPeer.get(peer);
        if (requests == null) requests = new Requests(0, timers.now() + RestartTimers.MAX_ADMISSION_WAIT);
        requests.count = Math.min(requests.count + 1, MIN_REQUESTS);
        byPeer.put(peer, requests);
    }

    /** Whether the peer is being asked for again and again. */
    boolean isRetried(Address peer) {
        Requests requests = byPeer.get(peer);
        return requests != null && requests.count == MIN_REQUESTS;
    }

    /** The stream that the restart ended had been admitted, so its replacement adds no load. */
    void onPeerRestarted(Address peer) {
        byPeer.put(peer, new Requests(MIN_REQUESTS, timers.now() - MORE_WHILE_TRYING_MILLIS));
    }

    /** While an earlier stream is still trying, another adds little. */
    boolean hasTurn(Address peer, boolean beingTried) {
        Requests requests = byPeer.get(peer);
        return requests != null
                && requests.count == MIN_REQUESTS
                && timers.now() >= requests.turnAt + (beingTried ? MORE_WHILE_TRYING_MILLIS : 0);
    }

    /** Returns whether the stream has had a turn. */
    boolean onStarted(Address peer) {
        boolean hadTurn = hasTurn(peer, false);
        Requests requests = byPeer.get(peer);
        if (requests == null) return false;
        requests.turnAt = timers.now() + RestartTimers.MAX_ADMISSION_WAIT;
        requests.unansweredSince = Math.min(requests.unansweredSince, timers.now());
        return hadTurn;
    }

    void onAnswered(Address peer) {
        Requests requests = byPeer.get(peer);
        if (requests != null) requests.unansweredSince = Timers.NEVER;
    }

    /** Whether its turns are all that it should get. More streams to a peer that is away only keep others waiting. */
    boolean isUnanswered(Address peer) {
        Requests requests = byPeer.get(peer);
        return requests != null && requests.unansweredSince < timers.now() - RestartTimers.MAX_ADMISSION_WAIT;
    }
}
