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
import org.jspecify.annotations.Nullable;

/**
 * Datagrams travel as messages, on a stream that either side may have opened. Only a stream keeps them in order, so a
 * sender stays with one until it has ended. When there are too many, the one that has been quiet longest is closed.
 */
final class Datagrams {
    static final int MAX_STREAMS = 256;
    private static final int MAX_REMEMBERED_PEERS = 4 * MAX_STREAMS;
    static final long IDLE_MILLIS = 120_000;
    /** A stream that the peer opened never looks it up, so only silence shows that the peer has restarted. */
    static final long SILENCE_MILLIS = 20_000;
    /** Deadlines are whole seconds, and each clock may have been corrected between two of them. */
    private static final long DEADLINE_ERROR_MILLIS = 5_000;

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
    /** The deadline of each peer's last datagram, in the order of arrival. It outlives the stream. */
    private final SequencedMap<Address, Long> lastDeadlines = new LinkedHashMap<>();

    Datagrams(Destination destination, Reactor reactor) {
        this.destination = destination;
        this.reactor = reactor;
    }

    void send(Address peer, StreamHeader header, byte[] payload) {
        leaveIfSilent(sendingOn.get(peer));
        if (paused.contains(peer)) return;
        try {
            Stream stream = sendingOn.getOrDefault(peer, receivingOn.get(peer));
            if (stream == null) {
                stream = destination.connect(peer);
                use(stream).openedHere = true;
            }
            if (closing.contains(stream)) return; // On a new one, this could overtake what is still on its way.
            sendingOn.put(peer, stream);
            byte[] message = header.write(new WireWriter()).bytes(payload).toBytes();
            Way way = use(stream);
            if (way.isFlushed()) way.heardAt = reactor.now();
            way.bytesAcknowledged = stream.bytesAcknowledged();
            way.lastSent = stream.send(StreamKind.BYTES.message(message));
            if (way.lastSent == 0) unconfirmedSince.put(stream, reactor.now());
        } catch (Refused _) {
            // Loss is how a datagram's sender learns of congestion.
        }
    }

    /** False if the datagram must be dropped, since later ones may have been passed on. */
    boolean onReceived(Stream stream, long seq, long deadline) {
        stream.ack(seq);
        if (closing.contains(stream)) return false;
        if (seq == 0 && isOvertaken(stream.peer(), deadline)) {
            abort(stream);
            return false;
        }
        use(stream);
        lastDeadlines.putLast(stream.peer(), deadline);
        if (lastDeadlines.size() > MAX_REMEMBERED_PEERS) lastDeadlines.pollFirstEntry();
        Stream earlier = receivingOn.put(stream.peer(), stream);
        if (earlier != null && !earlier.equals(stream)) abort(earlier); // It has ended at the sender.
        return true;
    }

    void onDelivered(Stream stream, long seq) {
        unconfirmedSince.remove(stream);
        Way way = quietestFirst.get(stream);
        if (way != null) way.lastDelivered = seq;
    }

    /**
     * A receiver that has seen nothing on a stream knows its age only by the first datagram's deadline. So if that may
     * still arrive, no other stream is used until its deadlines are clearly later.
     */
    void onFailed(Stream stream, Outcome outcome, Reason reason) {
        Long sentAt = unconfirmedSince.remove(stream);
        if (sentAt == null || outcome == Outcome.NOT_DELIVERED || reason == Reason.PEER_RESTARTED) return;
        long wait = sentAt + 2 * DEADLINE_ERROR_MILLIS - reactor.now();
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
        return quietestFirst.values().stream().allMatch(Way::isFlushed);
    }

    private boolean isOvertaken(Address peer, long deadline) {
        Long last = lastDeadlines.get(peer);
        return last != null && deadline < last - DEADLINE_ERROR_MILLIS;
    }

    private void leaveIfSilent(@Nullable Stream stream) {
        Way way = quietestFirst.get(stream);
        if (stream == null || way == null || way.openedHere || way.isFlushed()) return;
        if (stream.bytesAcknowledged() > way.bytesAcknowledged) way.heardAt = reactor.now();
        else if (reactor.now() - way.heardAt >= SILENCE_MILLIS) abort(stream);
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

    /** Closing would wait for outcomes that only a timeout can bring. */
    private void abort(Stream stream) {
        closing.add(stream);
        forget(stream);
        stream.abort(Reason.STREAM_CLOSED);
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
        boolean openedHere;
        long bytesAcknowledged;
        /** When the peer last made progress, or began to owe it. */
        long heardAt;

        Way(Timer idle) {
            this.idle = idle;
        }

        boolean isFlushed() {
            return lastDelivered >= lastSent;
        }
    }
}
