package org.hollowmere.daemon.bytes;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.StreamKind;

/**
 * Datagrams travel as messages, on a stream that either side may have opened. Only a stream keeps them in order, so a
 * sender stays with one until it has ended. When there are too many, the one that has been quiet longest is closed.
 */
final class Datagrams {
    static final int MAX_STREAMS = 256;
    static final long IDLE_MILLIS = 120_000;
    /** A message's deadline, with both clocks at their worst. */
    private static final long LONGEST_TRIP_MILLIS = 51_000;

    private final Destination destination;
    private final Reactor reactor;
    private final SequencedMap<Stream, Way> quietestFirst = new LinkedHashMap<>();
    private final Map<Address, Stream> sendingOn = new HashMap<>();
    private final Map<Address, Stream> receivingOn = new HashMap<>();
    /** Closed here, but not yet ended. What arrives on them is dropped. */
    private final Set<Stream> closing = new HashSet<>();
    /** When the first datagram left, for each stream on which none has been confirmed. */
    private final Map<Stream, Long> unconfirmedSince = new HashMap<>();
    /** Peers that get no datagrams for now. */
    private final Set<Address> paused = new HashSet<>();

    Datagrams(Destination destination, Reactor reactor) {
        this.destination = destination;
        this.reactor = reactor;
    }

    void send(Address peer, StreamHeader header, byte[] payload) {
        if (paused.contains(peer)) return;
        try {
            Stream stream = sendingOn.getOrDefault(peer, receivingOn.get(peer));
            if (stream == null) stream = destination.connect(peer);
            if (closing.contains(stream)) return; // On a new one, this could overtake what is still on its way.
            sendingOn.put(peer, stream);
            byte[] message = header.write(new WireWriter()).bytes(payload).toBytes();
            Way way = use(stream);
            way.lastSent = stream.send(StreamKind.BYTES.message(message));
            if (way.lastSent == 0) unconfirmedSince.put(stream, reactor.now());
        } catch (Refused _) {
            // Loss is how a datagram's sender learns of congestion.
        }
    }

    /** False if the datagram must be dropped, since later ones may have been passed on. */
    boolean onReceived(Stream stream, long seq) {
        stream.ack(seq);
        if (closing.contains(stream)) return false;
        use(stream);
        Stream earlier = receivingOn.put(stream.peer(), stream);
        if (earlier != null && !earlier.equals(stream)) close(earlier); // It has ended at the sender.
        return true;
    }

    void onDelivered(Stream stream, long seq) {
        unconfirmedSince.remove(stream);
        Way way = quietestFirst.get(stream);
        if (way != null) way.lastDelivered = seq;
    }

    /**
     * A receiver that has seen nothing on a stream would take it for the newer one. So if its first datagram may still
     * arrive, no other stream is used until it no longer can.
     */
    void onFailed(Stream stream, Outcome outcome, Reason reason) {
        Long sentAt = unconfirmedSince.remove(stream);
        if (sentAt == null || outcome == Outcome.NOT_DELIVERED || reason == Reason.PEER_RESTARTED) return;
        long wait = sentAt + LONGEST_TRIP_MILLIS - reactor.now();
        if (wait > 0 && paused.add(stream.peer())) reactor.after(wait, () -> paused.remove(stream.peer()));
    }

    void onClosed(Stream stream) {
        unconfirmedSince.remove(stream);
        forget(stream);
        closing.remove(stream);
        sendingOn.remove(stream.peer(), stream);
    }

    boolean owns(Stream stream) {
        return quietestFirst.containsKey(stream) || closing.contains(stream);
    }

    boolean isFlushed() {
        return quietestFirst.values().stream().allMatch(way -> way.lastDelivered >= way.lastSent);
    }

    private Way use(Stream stream) {
        Way way = quietestFirst.get(stream);
        if (way == null) {
            if (quietestFirst.size() == MAX_STREAMS) {
                close(quietestFirst.firstEntry().getKey());
            }
            way = new Way(reactor.timer(() -> close(stream)));
        }
        way.idle.after(IDLE_MILLIS);
        quietestFirst.putLast(stream, way);
        return way;
    }

    private void close(Stream stream) {
        closing.add(stream);
        forget(stream);
        stream.close();
    }

    private void forget(Stream stream) {
        Way way = quietestFirst.remove(stream);
        if (way != null) way.idle.cancel();
        receivingOn.remove(stream.peer(), stream);
    }

    private static final class Way {
        final Timer idle;
        long lastSent = -1;
        long lastDelivered = -1;

        Way(Timer idle) {
            this.idle = idle;
        }
    }
}
