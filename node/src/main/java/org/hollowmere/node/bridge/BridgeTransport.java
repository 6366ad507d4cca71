package org.hollowmere.node.bridge;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.KeystreamRandom;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Sends a router's packets through its bridges, and opens no UDP socket. It passes packets between the router's thread
 * and that of the {@link BridgeClient}.
 */
public final class BridgeTransport implements Transport {
    /** A router that starts before its line is up misjudges the time, so it waits for so long. */
    private static final int FIRST_CONNECTION_MILLIS = 4_000;

    /** Packets that wait for the router, and bytes that wait for the client. Any more are dropped. */
    private static final int MAX_RECEIVED = 2_048;

    private static final int MAX_HANDED_OVER = 2 << 20;

    /** Beyond this, the one that was least lately used is forgotten. A client has links to a few dozen at most. */
    private static final int MAX_RELAYS = 1_024;

    /** What the router's thread knows of the client. */
    private record State(
            int room,
            int kbit,
            long connections,
            boolean interrupted,
            @Nullable String trouble) {}

    /** A relay that has answered this lately has been checked by the bridge in use, so its id is left out. */
    private static final int CHECKED_MILLIS = 250;

    private record Dialled(RouterId id, long checkedUntil) {}

    private final Endpoint endpoint;
    private final List<Endpoint> addresses;
    private final WebSockets.Loop thread;
    private final BridgeClient client;
    private final CompletableFuture<Void> firstOutcome = new CompletableFuture<>();
    private final Queue<Parcel> received = new ArrayBlockingQueue<>(MAX_RECEIVED);
    private final AtomicBoolean signalled = new AtomicBoolean();
    private final AtomicInteger handedOver = new AtomicInteger();
    private final AtomicLong dropped = new AtomicLong();
    private volatile State state = new State(0, 1, 0, false, null);
    private volatile Runnable signal = () -> {};

    // The router's thread owns these.
    private final LinkedHashMap<Endpoint, Dialled> relays = new LinkedHashMap<>(16, 0.75f, true);
    private final byte[] buffer = new byte[PacketSink.MAX_PACKET];
    private List<Parcel> batch = new ArrayList<>();
    private int batchBytes;

    private BridgeTransport(Bridges bridges, boolean knowsIpv6, byte[] secret) {
        endpoint = knowsIpv6 ? new Endpoint(0, 0, 0) : Endpoint.ipv4(0, 0);
        addresses = bridges.addresses();
        var crypto = new SodiumCrypto();
        WebSockets sockets = WebSockets.linked();
        thread = sockets.start(crypto, this::publish);
        client = new BridgeClient(
                thread.timers(),
                crypto,
                new KeystreamRandom(crypto),
                sockets.routesTo(bridges),
                secret,
                thread,
                this::onParcel);
    }

    /**
     * Returns once a bridge has answered, all have failed, or a few seconds have passed. It goes on trying in any case.
     *
     * @param knowsIpv6 as for {@link org.hollowmere.node.UdpSocket#bindForClient}
     */
    public static BridgeTransport open(Bridges bridges, boolean knowsIpv6) {
        return open(bridges, knowsIpv6, Bytes.random(new SecureRandom(), Crypto.KEY));
    }

    /** For a server. With the same {@code secret}, relays find it at its old port of the bridge after a restart. */
    public static BridgeTransport open(Bridges bridges, boolean knowsIpv6, byte[] secret) {
        var transport = new BridgeTransport(bridges, knowsIpv6, secret);
        transport.thread.execute(() -> {});
        transport
                .firstOutcome
                .completeOnTimeout(null, FIRST_CONNECTION_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        return transport;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The failure is thrown on the router's thread.
    public void attach(RouterLoop loop, Runnable onReadable) {
        signal = () -> loop.execute(onReadable);
        signalled.set(false);
        thread.stopped().exceptionally(cause -> {
            loop.execute(() -> {
                throw new IllegalStateException("the connection to the bridge broke down", cause);
            });
            return null;
        });
    }

    @Override
    public Endpoint endpoint() {
        return endpoint;
    }

    @Override
    public void onDialling(Contact relay) {
        relays.put(relay.endpoint(), new Dialled(relay.id(), Long.MIN_VALUE));
        if (relays.size() > MAX_RELAYS) relays.pollFirstEntry();
    }

    @Override
    public void onAsleep() {
        flush();
        thread.execute(client::sleep);
    }

    @Override
    public void onWoken() {
        thread.execute(client::wake);
    }

    @Override
    public void send(Endpoint to, byte[] packet, int length) {
        Dialled relay = relays.get(to);
        RouterId id = relay == null || Deadline.monotonicClock() < relay.checkedUntil ? null : relay.id;
        var parcel = new Parcel(to, id, Arrays.copyOf(packet, length));
        batch.add(parcel);
        batchBytes += parcel.size();
    }

    @Override
    public void flush() {
        if (batch.isEmpty()) return;
        List<Parcel> parcels = batch;
        int bytes = batchBytes;
        batch = new ArrayList<>();
        batchBytes = 0;
        if (handedOver.get() > MAX_HANDED_OVER) {
            dropped.addAndGet(parcels.size());
            return;
        }
        handedOver.addAndGet(bytes);
        thread.execute(() -> {
            dropped.addAndGet(client.send(parcels));
            publish();
            handedOver.addAndGet(-bytes);
        });
    }

    @Override
    public boolean drain(PacketSink router) {
        signalled.set(false);
        long checkedUntil = Deadline.monotonicClock() + CHECKED_MILLIS;
        for (int left = received.size(); left > 0; left--) {
            Parcel parcel = received.remove();
            relays.computeIfPresent(parcel.relay(), (_, relay) -> new Dialled(relay.id, checkedUntil));
            System.arraycopy(parcel.packet(), 0, buffer, 0, parcel.packet().length);
            router.send(parcel.relay(), buffer, parcel.packet().length);
        }
        return true;
    }

    @Override
    public boolean hasRoom() {
        return state.room > handedOver.get() + batchBytes;
    }

    @Override
    public boolean isInterrupted() {
        return state.interrupted;
    }

    @Override
    public int kbit() {
        return state.kbit;
    }

    @Override
    public boolean hasRouteTo(Endpoint relay) {
        return state.trouble == null;
    }

    @Override
    public List<Endpoint> bridges() {
        return addresses;
    }

    @Override
    public Optional<String> trouble() {
        return Optional.ofNullable(state.trouble);
    }

    @Override
    public Map<String, Long> counters() {
        return Map.of("bridge_connections", state.connections, "packets_dropped_without_bridge", dropped.get());
    }

    @Override
    public void close() {
        thread.close(client::close);
    }

    private void onParcel(Parcel parcel) {
        if (!received.offer(parcel)) dropped.incrementAndGet();
    }

    private void publish() {
        state = new State(client.room(), client.kbit(), client.connections(), client.isInterrupted(), client.trouble());
        if (client.isConnected() || client.hasFailed()) firstOutcome.complete(null);
        if (!received.isEmpty() && signalled.compareAndSet(false, true)) signal.run();
    }
}
