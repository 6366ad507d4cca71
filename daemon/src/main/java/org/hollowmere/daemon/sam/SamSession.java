package org.hollowmere.daemon.sam;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.time.Timer;
import org.hollowmere.daemon.bytes.ByteDestination;
import org.hollowmere.daemon.bytes.ByteDestinations;
import org.hollowmere.daemon.bytes.ByteStream;
import org.hollowmere.daemon.bytes.I2pKeys;
import org.hollowmere.daemon.bytes.StreamHeader;
import org.hollowmere.daemon.sam.Subsession.Listening;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;

/** One destination, which lives as long as the connection that created it. It demultiplexes by subsession. */
final class SamSession implements ByteDestination.Listener {
    private static final int MAX_SUBSESSIONS = 64;
    private static final int MAX_EARLY_DATAGRAMS = 128;
    private static final long READY_WITHIN_MILLIS = 55_000;
    /** Anyone who knows the name can keep it from being stored, and the destination works without it. */
    private static final long ALIAS_WITHIN_MILLIS = 10_000;

    static final long LINGER_MILLIS = 15_000;
    static final long LINGER_CHECK_MILLIS = 100;

    private final boolean primary;
    private final Reactor reactor;
    private final Runnable whenReady;
    private final Runnable whenFailed;
    private final Timer starting;
    private final ByteDestination byteDestination;
    private final Map<Listening, Subsession> listeners = new HashMap<>();
    private final UnaddressedDatagrams unaddressed = new UnaddressedDatagrams();
    /** Datagrams that came before the answer to SESSION CREATE, for which a client would take them. */
    private final Queue<Runnable> early = new ArrayDeque<>();

    private boolean closing;
    private boolean hasLeases;
    private boolean awaitsAlias;

    SamSession(
            Seed keys,
            boolean primary,
            boolean publish,
            ByteDestinations byteDestinations,
            Reactor reactor,
            Runnable whenReady,
            Runnable whenFailed)
            throws Refused {
        this.primary = primary;
        this.reactor = reactor;
        this.whenReady = whenReady;
        byteDestination = publish ? byteDestinations.publish(keys, this) : byteDestinations.unpublished(keys, this);
        this.whenFailed = whenFailed;
        starting = reactor.after(READY_WITHIN_MILLIS, this::answer);
        awaitsAlias = publish;
        if (publish) byteDestination.destination().aliases().publish(I2pKeys.aliasOf(address()), this::onAliasStored);
    }

    UnaddressedDatagrams unaddressed() {
        return unaddressed;
    }

    ByteDestination byteDestination() {
        return byteDestination;
    }

    Address address() {
        return byteDestination.destination().address();
    }

    boolean isPrimary() {
        return primary;
    }

    void add(Subsession subsession) throws SamError {
        if (listeners.size() == MAX_SUBSESSIONS) throw new SamError("too many subsessions");
        if (listeners.putIfAbsent(subsession.listening(), subsession) != null) {
            throw new SamError("another subsession listens on that protocol and port");
        }
    }

    void remove(Subsession subsession) {
        listeners.remove(subsession.listening());
        subsession.close();
    }

    /** Clients write their last bytes and leave at once, so the destination stays until those have arrived. */
    void closeOnceFlushed(Runnable whenClosed) {
        closing = true;
        starting.cancel();
        List.copyOf(listeners.values()).forEach(this::remove);
        linger(reactor.now() + LINGER_MILLIS, whenClosed);
    }

    boolean isClosing() {
        return closing;
    }

    /** Clients share the name as soon as the session is ready, so the answer waits a little for the alias. */
    @Override
    public void onReady() {
        hasLeases = true;
        if (starting.isSet()) starting.noLaterThan(reactor.now() + (awaitsAlias ? ALIAS_WITHIN_MILLIS : 0));
    }

    @Override
    public void onCall(ByteStream call) {
        if (listener(StreamHeader.STREAM, call.ports().to()) instanceof StreamSubsession streams) streams.onCall(call);
        else call.refuse(Reason.STREAM_CLOSED);
    }

    @Override
    public void onDatagram(Address from, StreamHeader header, byte[] payload) {
        if (starting.isSet()) {
            if (early.size() < MAX_EARLY_DATAGRAMS) early.add(() -> onDatagram(from, header, payload));
            return;
        }
        Subsession listener = listener(header.protocol(), header.ports().to());
        if (listener == null && Listening.isRaw(header.protocol())) {
            listener = listener(Listening.ANY, header.ports().to());
        }
        if (listener instanceof DatagramSubsession datagrams) datagrams.onDatagram(from, header, payload);
    }

    private void onAliasStored() {
        awaitsAlias = false;
        if (hasLeases) onReady();
    }

    private void answer() {
        if (hasLeases) whenReady.run();
        else whenFailed.run();
        while (!early.isEmpty()) early.remove().run();
    }

    private @Nullable Subsession listener(int protocol, int port) {
        return listeners.getOrDefault(
                new Listening(protocol, port), listeners.get(new Listening(protocol, Listening.ANY)));
    }

    private void linger(long deadline, Runnable whenClosed) {
        reactor.after(LINGER_CHECK_MILLIS, () -> {
            if (byteDestination.isFlushed() || reactor.now() >= deadline) {
                byteDestination.close();
                whenClosed.run();
            } else {
                linger(deadline, whenClosed);
            }
        });
    }
}
