package org.hollowmere.daemon.bytes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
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
    private static final int MAX_REMEMBERED_PEERS = 4 * MAX_STREAMS;
    static final long IDLE_MILLIS = 120_000;
    /**
     * A stream that the peer opened never looks it up, so only silence shows that the peer may have restarted. It can be
     * quiet for this long, and then owe a receipt for as long again: together that is well within promise 4.
     */
    static final long SILENCE_MILLIS = 15_000;
    /** How long the END of a peer's stream may lag behind the first datagram on its next, which takes other tunnels. */
    private static final long END_LAG_MILLIS = 2_000;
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
        byte[] data = header.write(new WireWriter()).bytes(payload).toBytes();
        send(peer, new Sent(StreamKind.BYTES.message(data), false));
    }

    /** False if the datagram must be dropped, since later ones may have been passed on. */
    boolean onReceived(Stream stream, long seq, long deadline) {
        stream.ack(seq);
        Way known = quietestFirst.get(stream);
        if (closing.contains(stream) || (known != null && known.leftByPeer)) return false;
        if (seq == 0 && isOvertaken(stream.peer(), deadline)) {
            abort(stream);
            return false;
        }
        use(stream).heardAt = reactor.now();
        lastDeadlines.putLast(stream.peer(), deadline);
        if (lastDeadlines.size() > MAX_REMEMBERED_PEERS) lastDeadlines.pollFirstEntry();
        Stream earlier = receivingOn.put(stream.peer(), stream);
        if (earlier != null && !earlier.equals(stream)) onLeftByPeer(earlier);
        return true;
    }

    void onDelivered(Stream stream) {
        unconfirmedSince.remove(stream);
        Way way = quietestFirst.get(stream);
        if (way == null) return;
        way.unconfirmed.poll();
        way.noteProgress(stream, reactor.now());
    }

    /**
     * A receiver that has seen nothing on a stream knows its age only by the first datagram's deadline. So if that may
     * still arrive, no other stream is used until its deadlines are clearly later.
     */
    void onFailed(Stream stream, Outcome outcome, Reason reason) {
        Way way = quietestFirst.get(stream);
        if (way != null) way.onFailed(outcome, reason);
        Long sentAt = unconfirmedSince.remove(stream);
        if (sentAt == null || outcome == Outcome.NOT_DELIVERED || reason == Reason.PEER_RESTARTED) return;
        long wait = sentAt + 2 * DEADLINE_ERROR_MILLIS - reactor.now();
        if (wait > 0 && paused.add(stream.peer())) reactor.after(wait, () -> paused.remove(stream.peer()));
    }

    void onClosed(Stream stream) {
        Way way = quietestFirst.get(stream);
        unconfirmedSince.remove(stream);
        forget(stream);
        closing.remove(stream);
        sendingOn.remove(stream.peer(), stream);
        if (way == null) return;
        way.turnedBack.forEach(message -> send(stream.peer(), new Sent(message, true)));
        way.tooLate.forEach(datagram -> send(stream.peer(), datagram));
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

    private void send(Address peer, Sent datagram) {
        if (paused.contains(peer)) return;
        try {
            Stream stream = streamTo(peer);
            if (closing.contains(stream)) return; // On a new one, this could overtake what is still on its way.
            sendingOn.put(peer, stream);
            Way way = use(stream);
            if (way.isFlushed()) way.heardAt = reactor.now();
            sendOn(stream, way, datagram);
        } catch (Refused _) {
            // Loss is how a datagram's sender learns of congestion.
        }
    }

    private void sendOn(Stream stream, Way way, Sent datagram) throws Refused {
        stream.expectPromptReceipts();
        try {
            if (stream.send(datagram.message) == 0) unconfirmedSince.put(stream, reactor.now());
            way.unconfirmed.add(datagram);
        } catch (Refused e) {
            if (e.reason() != Reason.STREAM_CLOSED) throw e;
            way.tooLate.add(datagram);
        }
    }

    /** Only the peer's END can say which of our datagrams must be sent again. A peer that has restarted sends none. */
    private void onLeftByPeer(Stream stream) {
        Way way = quietestFirst.get(stream);
        if (way == null || way.isFlushed()) {
            leave(stream);
            return;
        }
        way.leftByPeer = true;
        reactor.after(END_LAG_MILLIS, () -> {
            if (quietestFirst.containsKey(stream)) abort(stream);
        });
    }

    private Stream streamTo(Address peer) throws Refused {
        Stream current = sendingOn.get(peer);
        if (current != null && !isSilent(current)) return current;
        if (current != null) leave(current);
        Stream theirs = receivingOn.get(peer);
        if (theirs != null && !isSilent(theirs)) return theirs;
        Stream ours = destination.connect(peer);
        use(ours).openedHere = true;
        return ours;
    }

    private boolean isSilent(Stream stream) {
        Way way = quietestFirst.get(stream);
        if (way == null || way.openedHere) return false;
        if (stream.bytesAcknowledged() > way.bytesAcknowledged) way.noteProgress(stream, reactor.now());
        return reactor.now() - way.heardAt >= SILENCE_MILLIS;
    }

    private Way use(Stream stream) {
        Way way = quietestFirst.get(stream);
        if (way == null) {
            if (quietestFirst.size() == MAX_STREAMS) {
                close(quietestFirst.firstEntry().getKey());
            }
            way = new Way(reactor.timer(() -> leave(stream)));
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

    /** Its datagrams are confirmed or too old to need a pause, so the next may go on another stream at once. */
    private void leave(Stream stream) {
        abort(stream);
        sendingOn.remove(stream.peer(), stream);
    }

    private void forget(Stream stream) {
        Way way = quietestFirst.remove(stream);
        if (way != null) way.idle.cancel();
        receivingOn.remove(stream.peer(), stream);
    }

    /** A datagram is sent {@code again} only once, or a peer that closes every stream could keep it going round. */
    private record Sent(Message message, boolean again) {}

    private static final class Way {
        final Timer idle;
        /** The stream holds the same messages, and bounds them. */
        final Queue<Sent> unconfirmed = new ArrayDeque<>();
        /** Those that crossed the peer's close, and are known not to have been passed on. */
        final List<Message> turnedBack = new ArrayList<>();
        /** Those that came after the stream's end, which is reported within the same turn of the loop. */
        final List<Sent> tooLate = new ArrayList<>();

        boolean openedHere;
        boolean leftByPeer;
        long bytesAcknowledged;
        /** When the peer last sent a datagram, made progress, or began to owe it. */
        long heardAt;

        Way(Timer idle) {
            this.idle = idle;
        }

        boolean isFlushed() {
            return unconfirmed.isEmpty() && tooLate.isEmpty();
        }

        void noteProgress(Stream stream, long now) {
            bytesAcknowledged = stream.bytesAcknowledged();
            heardAt = now;
        }

        void onFailed(Outcome outcome, Reason reason) {
            Sent failed = unconfirmed.poll();
            if (failed != null && !failed.again && outcome == Outcome.NOT_DELIVERED && reason == Reason.STREAM_CLOSED)
                turnedBack.add(failed.message);
        }
    }
}
