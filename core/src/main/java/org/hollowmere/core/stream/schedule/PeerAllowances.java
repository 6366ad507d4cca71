package org.hollowmere.core.stream.schedule;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * How much may be on its way to each peer: a first allowance, or some seconds at the rate at which that peer has taken a backlog.
 * Windows learn of a narrow path only from its reports, and a burst is accepted before the first of those.
 *
 * <p>The rate is measured from end to end, and is a lower bound, as BBR's delivery rate is. It ages only while there is a
 * backlog, so an idle peer's is remembered.
 */
final class PeerAllowances {
    /** A line of 128 kbit/s carries this in half of a message's time. */
    static final int FIRST_BYTES = 256 << 10;

    /** Less is no backlog: it shows no rate, and keeps no message waiting. */
    private static final int BACKLOG_BYTES = 16 << 10;

    /** Both lanes may have a queue this long, which is many round trips. */
    private static final long QUEUE_MILLIS = 10_000;

    /** For the queue together with the message that joins it. */
    private static final long FINISH_MILLIS = 25_000;

    private static final long RATE_SPAN_MILLIS = 10_000;
    private static final long REMEMBER_MILLIS = 600_000;
    private static final int MAX_PEERS = 256;

    private final class Peer {
        double arrivedBytes;
        double busyMillis;
        long busySince = Timers.NEVER;

        /** The transfer that has waited longest. The others let it go first, or shorter ones could keep it waiting for ever. */
        @Nullable
        Object next;

        long nextUntil = Long.MIN_VALUE;

        void age() {
            if (busySince == Timers.NEVER || busySince == timers.now()) return;
            double kept = StrictMath.exp((busySince - timers.now()) / (double) RATE_SPAN_MILLIS);
            arrivedBytes *= kept;
            busyMillis = busyMillis * kept + RATE_SPAN_MILLIS * (1 - kept);
            busySince = timers.now();
        }

        boolean carries(long bytes, long millis) {
            age();
            return bytes * busyMillis < arrivedBytes * millis;
        }
    }

    private final Timers timers;
    private final ExpiringMap<Address, Peer> peers;

    PeerAllowances(Timers timers) {
        this.timers = timers;
        this.peers = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_PEERS);
    }

    /** What is on its way to a peer has changed. {@code arrived} is false if it fell because messages failed. */
    void onChange(Address address, long before, long after, boolean arrived) {
        if (before == after) return;
        Peer peer = peers.get(address);
        if (peer == null && after < BACKLOG_BYTES) return;
        if (peer == null) peer = new Peer();
        peer.age();
        if (arrived && peer.busySince != Timers.NEVER) peer.arrivedBytes += Math.max(0, before - after);
        if (after == 0) {
            peer.busySince = Timers.NEVER;
        } else if (peer.busySince == Timers.NEVER && after >= BACKLOG_BYTES) {
            peer.busySince = timers.now();
            peers.put(address, peer);
        }
    }

    boolean admits(Address address, long ahead, int messageBytes) {
        if (ahead < BACKLOG_BYTES || ahead + messageBytes <= FIRST_BYTES) return true;
        Peer peer = peers.get(address);
        return peer != null && peer.carries(ahead, QUEUE_MILLIS) && peer.carries(ahead + messageBytes, FINISH_MILLIS);
    }

    /** The same in order of waiting. A stream keeps its place if it asks again before {@code placeKeptUntil}. */
    boolean admitsInTurn(Address address, long ahead, int messageBytes, Object stream, long placeKeptUntil) {
        Peer peer = peers.get(address);
        if (peer == null) return admits(address, ahead, messageBytes);
        if (timers.now() < peer.nextUntil && !stream.equals(peer.next)) return false;
        boolean admitted = admits(address, ahead, messageBytes);
        peer.next = admitted ? null : stream;
        peer.nextUntil = admitted ? Long.MIN_VALUE : placeKeptUntil;
        return admitted;
    }
}
