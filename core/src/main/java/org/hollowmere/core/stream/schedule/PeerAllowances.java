package org.hollowmere.core.stream.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.ServiceRate;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * How much may be on its way to each peer: a first allowance, or some seconds at the rate at which that peer has taken a backlog.
 * Windows learn of a narrow path only from its reports, and a burst is accepted before the first of those.
 *
 * <p>The rate is measured from end to end, and is a lower bound, as BBR's delivery rate is.
 */
final class PeerAllowances {
    /** Less is no backlog: it shows no rate, and keeps no message waiting. */
    private static final int BACKLOG_BYTES = 16 << 10;

    /** Both lanes may have a queue this long, which is many round trips. */
    private static final long QUEUE_MILLIS = 10_000;

    /** For the queue together with the message that joins it. */
    private static final long FINISH_MILLIS = 25_000;

    private static final long REMEMBER_MILLIS = 600_000;
    private static final int MAX_PEERS = 256;

    private static final class Peer {
        final ServiceRate rate = new ServiceRate();

        /** The transfer that has waited longest. The others let it go first, or shorter ones could keep it waiting for ever. */
        @Nullable
        Object next;

        long nextUntil = Long.MIN_VALUE;
    }

    private final Timers timers;
    private final IntSupplier firstBytes;
    private final ExpiringMap<Address, Peer> peers;

    /** For each peer, how many streams' oldest message on its way was accepted at each time. */
    private final Map<Address, TreeMap<Long, Integer>> acceptedAt = new HashMap<>(0);

    PeerAllowances(Timers timers, IntSupplier firstBytes) {
        this.firstBytes = firstBytes;
        this.timers = timers;
        this.peers = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_PEERS);
    }

    /** What is on its way to a peer has changed to {@code after}. So much has {@code arrived}, and the rest of any fall has failed. */
    void onChange(Address address, long after, int arrived) {
        Peer peer = peers.get(address);
        if (peer == null && after < BACKLOG_BYTES) return;
        if (peer == null) peer = new Peer();
        if (arrived > 0) peer.rate.onServed(arrived, timers.now());
        if (after == 0) {
            peer.rate.setBusy(false, timers.now());
        } else if (!peer.rate.isBusy() && after >= BACKLOG_BYTES) {
            peer.rate.setBusy(true, timers.now());
            peers.put(address, peer);
        }
    }

    /** One stream's oldest message on its way is now another. These are the times of acceptance, or {@link Timers#NEVER}. */
    void onOldest(Address address, long before, long after) {
        if (before == after) return;
        TreeMap<Long, Integer> ofPeer = acceptedAt.computeIfAbsent(address, _ -> new TreeMap<>());
        if (before != Timers.NEVER) ofPeer.merge(before, -1, Backlog::sumUnlessZero);
        if (after != Timers.NEVER) ofPeer.merge(after, 1, Backlog::sumUnlessZero);
        if (ofPeer.isEmpty()) acceptedAt.remove(address);
    }

    /**
     * Whether another stream's message to the peer is late, and a new one would take its turns. As in CoDel, its age shows the
     * queue, whatever the rate seems to be.
     */
    boolean isAnotherLate(Address address, long ahead, long ownOldest) {
        TreeMap<Long, Integer> ofPeer = ahead < BACKLOG_BYTES ? null : acceptedAt.get(address);
        if (ofPeer == null) return false;
        for (var oldest : ofPeer.headMap(timers.now() - QUEUE_MILLIS).entrySet()) {
            if (oldest.getKey() != ownOldest || oldest.getValue() > 1) return true;
        }
        return false;
    }

    boolean admits(Address address, long ahead, int messageBytes) {
        if (ahead < BACKLOG_BYTES || ahead + messageBytes <= firstBytes.getAsInt()) return true;
        Peer peer = peers.get(address);
        return peer != null
                && ahead < peer.rate.within(QUEUE_MILLIS, timers.now())
                && ahead + messageBytes < peer.rate.within(FINISH_MILLIS, timers.now());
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
