package org.hollowmere.node.bridge;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.LinkListener;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.netdb.clock.NetworkClock;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.node.UdpSocket;

/**
 * A benchmark, not a test. {@code BridgeLoad CARDS USERS MILLIS SECONDS} connects so many clients to a bridge on a testnet.
 * Each sends a packet every MILLIS to one relay on loopback, which echoes it. docs/guides/run-a-bridge.md has the figures.
 */
public final class BridgeLoad {
    private static final int ARRIVALS_PER_SECOND = 200;
    private static final int SETTLE_SECONDS = 10;
    private static final int PACKET_BYTES = 300;

    /** The type of a dialler's data packet. */
    private static final byte DATA = 0x16;

    private final Crypto crypto = new SodiumCrypto();
    private final SplittableRandom random = new SplittableRandom();
    private final EventThread thread = new EventThread(() -> {});
    private final List<BridgeClient> clients = new ArrayList<>();
    private final List<Long> roundTripsMicros = new ArrayList<>();
    private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    private final Endpoint relay = UdpSocket.endpointOf((InetSocketAddress) socket.getLocalSocketAddress());
    private final Links links;
    private long measuredFrom = Long.MAX_VALUE;
    private long measuredUntil = Long.MAX_VALUE;
    private long sent;

    private BridgeLoad() throws Exception {
        socket.setReceiveBufferSize(4 << 20);
        LinkListener nobody = new LinkListener() {
            @Override
            public void onFrame(Link link, byte[] buffer, int offset, int length) {}

            @Override
            public void onClosed(Link link, boolean failed) {}
        };
        var clock = new NetworkClock(thread.timers(), 0);
        links = new Links(
                crypto,
                random,
                thread.timers(),
                clock,
                Internet.TESTNET,
                Seed.generate(random),
                Links.NO_LIMIT,
                this::answer,
                nobody);
        Thread.ofPlatform().daemon().start(this::echo);
    }

    public static void main(String[] arguments) throws Exception {
        List<Route> routes = Bridges.read(Path.of(arguments[0])).routes();
        int users = Integer.parseInt(arguments[1]);
        int millis = Integer.parseInt(arguments[2]);
        var load = new BridgeLoad();
        for (int user = 0; user < users; user++) {
            load.thread.execute(() -> load.arrive(routes, millis));
            Thread.sleep(1000 / ARRIVALS_PER_SECOND);
        }
        Thread.sleep(SETTLE_SECONDS * 1000L);
        System.out.println("Measuring");
        load.thread.execute(() -> load.measuredFrom = System.nanoTime());
        Thread.sleep(Integer.parseInt(arguments[3]) * 1000L);
        load.thread.execute(() -> load.measuredUntil = System.nanoTime());
        Thread.sleep(2_000);
        var report = new CompletableFuture<String>();
        load.thread.execute(() -> report.complete(load.report()));
        System.out.println(report.applyToEither(load.thread.stopped().thenApply(_ -> "stopped"), text -> text)
                .join());
    }

    private void arrive(List<Route> routes, int millis) {
        var dialler = new WebSocketDialler(thread, crypto);
        clients.add(new BridgeClient(
                thread.timers(), crypto, random, routes, Bytes.random(random, Crypto.KEY), dialler, this::onEcho));
        send(clients.getLast(), millis);
    }

    private void send(BridgeClient client, int millis) {
        thread.timers().after(millis / 2 + random.nextInt(millis), () -> send(client, millis));
        if (!client.isConnected()) return;
        long now = System.nanoTime();
        byte[] packet = new byte[PACKET_BYTES];
        packet[0] = DATA;
        Bytes.putI64(packet, 1, now);
        client.send(List.of(new Parcel(relay, links.id(), packet)));
        if (isMeasured(now)) sent++;
    }

    private void onEcho(Parcel parcel) {
        long sentAt = Bytes.i64(parcel.packet(), 1);
        if (parcel.packet()[0] == DATA && isMeasured(sentAt)) roundTripsMicros.add((System.nanoTime() - sentAt) / 1000);
    }

    private boolean isMeasured(long nanos) {
        return nanos >= measuredFrom && nanos < measuredUntil;
    }

    private String report() {
        long[] sorted =
                roundTripsMicros.stream().mapToLong(Long::longValue).sorted().toArray();
        return "%d connected, %d told that it is full; %d sent, %d echoed; round trip in microseconds: median %d, p99 %d"
                .formatted(
                        clients.stream().filter(BridgeClient::isConnected).count(),
                        clients.stream()
                                .filter(client -> Connection.FULL.equals(client.trouble()))
                                .count(),
                        sent,
                        sorted.length,
                        sorted[sorted.length / 2],
                        sorted[sorted.length * 99 / 100]);
    }

    /** Only the bridge's probes go to the links. */
    private void echo() {
        byte[] buffer = new byte[2048];
        try {
            while (true) {
                var packet = new DatagramPacket(buffer, buffer.length);
                socket.receive(packet);
                Endpoint from = UdpSocket.endpointOf((InetSocketAddress) packet.getSocketAddress());
                byte[] bytes = Arrays.copyOf(buffer, packet.getLength());
                if (bytes[0] == DATA) socket.send(packet);
                else thread.execute(() -> links.receive(from, bytes, bytes.length));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void answer(Endpoint to, byte[] packet, int length) {
        try {
            socket.send(new DatagramPacket(packet, length, UdpSocket.addressOf(to)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
