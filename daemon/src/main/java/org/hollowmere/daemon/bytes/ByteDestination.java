package org.hollowmere.daemon.bytes;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.flow.WeightedLru;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.netdb.client.Aliases;
import org.hollowmere.core.netdb.client.LookupClient;
import org.hollowmere.core.netdb.record.Alias;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.node.Opener;
import org.hollowmere.node.PatientLookup;
import org.hollowmere.node.Reactor;

/** A destination whose streams carry bytes or datagrams. */
public final class ByteDestination {
    private static final long ANY_VERSION = -1;

    public interface Listener {
        default void onReady() {}

        /** Handles an incoming connection, which must be spliced to a socket or refused. */
        default void onCall(ByteStream call) {
            call.refuse(Reason.STREAM_CLOSED);
        }

        default void onDatagram(Address from, StreamHeader header, byte[] payload) {}
    }

    private final Listener listener;
    private final Quota quota;
    private final FairPool<ByteDestination>.Group calls;
    private final WeightedLru<ByteStream> idlest;
    private final WriterQueue writers;
    private final Reactor reactor;
    private final Map<Stream, ByteStream> streams = new HashMap<>();
    private final Destination destination;
    private final Datagrams datagrams;
    private int pendingLookups;
    private boolean closed;

    ByteDestination(
            Opener router,
            Seed keys,
            boolean publish,
            Listener listener,
            Quota quota,
            FairPool<ByteDestination>.Group calls,
            Reactor reactor)
            throws Refused {
        this.listener = listener;
        this.quota = quota;
        this.calls = calls;
        this.reactor = reactor;
        idlest = new WeightedLru<>(reactor::now);
        writers = new WriterQueue(reactor);
        destination = router.open(keys, publish, new Events());
        datagrams = new Datagrams(destination, reactor);
    }

    public Destination destination() {
        return destination;
    }

    /** Nothing is sent until the stream is spliced, so that the first bytes can travel with the session init. */
    public ByteStream connect(Address peer, Ports ports) throws Refused {
        Stream stream = destination.connect(peer);
        stream.awaitRecordOnlyFor(RestartTimers.BRIEF_PATIENCE);
        return admit(stream, ports, true);
    }

    /** Joins the lookup of a connection that was just started. If the lookup fails, the connection reports why. */
    public void whenFound(Address peer, Runnable found) {
        Consumer<Resolver.Answer> search = answer -> {
            if (!closed) destination.resolve(peer, ANY_VERSION, answer);
        };
        PatientLookup.start(reactor, search, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {
                found.run();
            }

            @Override
            public void onFailed(Reason reason) {}
        });
    }

    /** As {@link HostName#find}. */
    void lookUp(Alias alias, Consumer<Address> found, Consumer<Reason> failed) {
        var answer = new Aliases.Answer() {
            @Override
            public void onFound(Address address) {
                pendingLookups--;
                found.accept(address);
            }

            @Override
            public void onTooMany() {
                pendingLookups--;
                failed.accept(Reason.NO_CAPACITY);
            }

            @Override
            public void onFailed(LookupClient.Failure failure) {
                pendingLookups--;
                failed.accept(
                        switch (failure) {
                            case NOT_FOUND -> Reason.NOT_FOUND;
                            case NO_RECORD -> Reason.NO_RECORD;
                            case TIMEOUT -> Reason.TIMEOUT;
                            case NOT_READY -> Reason.NOT_READY;
                        });
            }
        };
        pendingLookups++;
        destination.aliases().lookUp(alias, address -> I2pKeys.aliasOf(address).equals(alias), answer);
    }

    /** Drops the datagram if the stream to that peer has no room. */
    public void sendDatagram(Address peer, StreamHeader header, byte[] payload) {
        datagrams.send(peer, header, payload);
    }

    public boolean isIdle() {
        return streams.isEmpty();
    }

    /** Whether all its streams have long been waiting for answers that nobody may want. */
    public boolean seemsAbandoned() {
        return streams.values().stream().allMatch(ByteStream::seemsAbandoned);
    }

    /** Whether a local application may still write to one of its streams, and so has not left. */
    public boolean isInUse() {
        return !streams.values().stream().allMatch(ByteStream::isOverForWriting);
    }

    /** Whether peers have received everything that local applications have written. Some may be waiting for a name. */
    public boolean isFlushed() {
        return pendingLookups == 0
                && datagrams.isFlushed()
                && streams.values().stream().allMatch(ByteStream::isFlushed);
    }

    /** Goes offline, which resets every unfinished stream. */
    public void close() {
        if (closed) return;
        closed = true;
        destination.close();
    }

    private ByteStream admit(Stream stream, Ports ports, boolean caller) throws Refused {
        if (!quota.admitStream() && !(freePlaceFor(stream.peer(), caller) && quota.admitStream())) {
            stream.abort(Reason.PEER_FULL);
            throw new Refused(Reason.NO_CAPACITY);
        }
        var bytes = new ByteStream(stream, ports, caller, quota, writers, reactor);
        if (!caller) bytes.hold(new CallPlace(calls.holding(stream.peer(), this), idlest.entry(bytes)));
        streams.put(stream, bytes);
        return bytes;
    }

    /**
     * Resets an incoming connection, first one that is idle and whose peer has many. It is another destination's if that has
     * more, and the router's limit is in the way. False if there is none, or if the visitor has plenty already.
     */
    private boolean freePlaceFor(Address peer, boolean caller) {
        if (!caller && FairPool.isPlenty(calls.heldBy(peer), quota.maxStreams())) return false;
        var losers = quota.isFull() ? List.of(calls) : calls.pool().groupsBy(FairPool.Group::held);
        if (losers.isEmpty() || losers.getFirst().size() == 0) return false;
        Objects.requireNonNull(losers.getFirst().nextHolder().idlest.first()).breakOff(Reason.PEER_FULL);
        return true;
    }

    private void receive(Stream stream, long seq, long deadline, WireReader in) throws Malformed, Refused {
        ByteStream known = streams.get(stream);
        if (known != null) {
            known.onMessage(seq, in);
            return;
        }
        StreamHeader header = StreamHeader.read(in);
        if (header.protocol() != StreamHeader.STREAM) {
            if (datagrams.onReceived(stream, seq, deadline)) listener.onDatagram(stream.peer(), header, in.rest());
        } else if (seq == 0 && !datagrams.owns(stream)) {
            ByteStream call = admit(stream, header.ports(), false);
            call.onMessage(seq, in);
            if (!call.isOverForWriting()) listener.onCall(call);
        } else {
            throw new Malformed("a byte stream must open its stream");
        }
    }

    private final class Events implements Opener.ByteStreamListener {
        @Override
        public void onReady() {
            listener.onReady();
        }

        @Override
        public void onPublished(long version) {}

        @Override
        public void onMessage(Stream stream, long seq, Message message, long deadline) {
            try {
                receive(stream, seq, deadline, new WireReader(message.data()));
            } catch (Malformed _) {
                ByteStream bytes = streams.get(stream);
                if (bytes != null) bytes.breakOff(Reason.STREAM_CLOSED);
                else stream.abort(Reason.STREAM_CLOSED);
            } catch (Refused _) {
                // The initiator has been refused with peer_full.
            }
        }

        @Override
        public void onDelivered(Stream stream, long seq) {
            ByteStream bytes = streams.get(stream);
            if (bytes != null) bytes.onDelivered(seq);
            else datagrams.onDelivered(stream);
        }

        /** A failure ends the stream, and {@link #onClosed} follows. */
        @Override
        public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
            datagrams.onFailed(stream, outcome, reason);
        }

        @Override
        public void onRoom(Stream stream) {
            ByteStream bytes = streams.get(stream);
            if (bytes != null) bytes.onRoom();
        }

        @Override
        public void onClosed(Stream stream, Reason reason) {
            ByteStream bytes = streams.remove(stream);
            if (bytes != null) bytes.onClosed(reason);
            else datagrams.onClosed(stream);
        }
    }
}
