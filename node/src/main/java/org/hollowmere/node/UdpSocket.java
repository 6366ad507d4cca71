package org.hollowmere.node;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The router's UDP port. On 64-bit Linux it uses {@link Batches} and a {@link DeferredSocket}, and elsewhere the JDK's
 * own calls.
 */
public final class UdpSocket implements Transport {
    /** Room for a few thousand packets, to cover a garbage collection or a busy core. The kernel may grant less. */
    private static final int KERNEL_BUFFER = 4 << 20;

    private static final int BUFFER_SIZE = 2048;

    /** For so long, one route stands for all of its address family. */
    private static final long ROUTE_MILLIS = 1_000;

    private final DatagramChannel channel;
    private final Endpoint endpoint;
    private final ByteBuffer in = ByteBuffer.allocateDirect(BUFFER_SIZE);
    private final ByteBuffer out = ByteBuffer.allocateDirect(BUFFER_SIZE);
    private final byte[] packet = new byte[BUFFER_SIZE];
    private @Nullable Batches batches;
    private @Nullable DeferredSocket deferred;
    private long unsent;
    private long ipv4RoutedUntil = Long.MIN_VALUE;
    private long ipv6RoutedUntil = Long.MIN_VALUE;

    private UdpSocket(DatagramChannel channel) throws IOException {
        this.channel = channel;
        endpoint = endpointOf(address());
    }

    /** The IPv6 wildcard serves IPv4 as well. */
    public static UdpSocket bind(InetSocketAddress address) throws IOException {
        UdpSocket socket = bindWithoutBatches(address);
        socket.startBatching();
        return socket;
    }

    /**
     * For a router that only dials, and was given no address. It takes IPv6 too only if it knows a router there, since
     * it then draws hops from both families.
     */
    public static UdpSocket bindForClient(int port, boolean knowsIpv6) throws IOException {
        try {
            if (knowsIpv6) return bind(new InetSocketAddress(InetAddress.ofLiteral("::"), port));
        } catch (IOException _) {
            // The machine has no IPv6. If the port is in use, the next try says so.
        }
        return bind(new InetSocketAddress(InetAddress.ofLiteral("0.0.0.0"), port));
    }

    /** With the JDK's own calls, as on any system but Linux. */
    public static UdpSocket bindWithoutBatches(InetSocketAddress address) throws IOException {
        DatagramChannel channel = open(address);
        try {
            return new UdpSocket(channel.bind(address));
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    private static DatagramChannel open(InetSocketAddress address) throws IOException {
        boolean ipv4 = address.getAddress() instanceof Inet4Address;
        DatagramChannel channel;
        try {
            channel = DatagramChannel.open(ipv4 ? StandardProtocolFamily.INET : StandardProtocolFamily.INET6);
        } catch (UnsupportedOperationException e) {
            throw new IOException("this machine has no IPv6", e);
        }
        try {
            channel.setOption(StandardSocketOptions.SO_RCVBUF, KERNEL_BUFFER)
                    .setOption(StandardSocketOptions.SO_SNDBUF, KERNEL_BUFFER)
                    .configureBlocking(false);
            return channel;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /** With the port that the system chose, if it was bound to port 0. */
    public InetSocketAddress address() throws IOException {
        return (InetSocketAddress) channel.getLocalAddress();
    }

    @Override
    public Endpoint endpoint() {
        return endpoint;
    }

    public static Endpoint endpointOf(InetSocketAddress address) {
        return Endpoint.of(address.getAddress().getAddress(), address.getPort());
    }

    /** A packet that the kernel will not take is counted and dropped; links repair that like any other loss. */
    @Override
    public void send(Endpoint to, byte[] bytes, int length) {
        if (DialBack.is(bytes, length)) {
            if (!sendFromNewPort(channel, to, ByteBuffer.wrap(bytes, 0, length))) unsent++;
            return;
        }
        if (batches != null && channel.isOpen()) {
            batches.send(to, bytes, length);
            return;
        }
        try {
            if (channel.send(out.clear().put(bytes, 0, length).flip(), addressOf(to)) == 0) unsent++;
        } catch (IOException | UnsupportedAddressTypeException _) {
            unsent++;
        }
    }

    /** Sends from the same address as {@code beside}. False if the packet could not be sent. */
    public static boolean sendFromNewPort(DatagramChannel beside, Endpoint to, ByteBuffer packet) {
        try {
            var own = new InetSocketAddress(((InetSocketAddress) beside.getLocalAddress()).getAddress(), 0);
            try (DatagramChannel once = open(own)) {
                return once.bind(own).send(packet, addressOf(to)) > 0;
            }
        } catch (IOException | UnsupportedAddressTypeException _) {
            return false;
        }
    }

    /** Connecting a UDP socket only chooses a route, and sends nothing. */
    @Override
    public boolean hasRouteTo(Endpoint relay) {
        long now = Deadline.monotonicClock();
        if (now < (relay.isIpv4() ? ipv4RoutedUntil : ipv6RoutedUntil)) return true;
        try (DatagramChannel probe = open(address())) {
            if (!connects(probe, relay)) return false;
        } catch (IOException _) {
            return true; // It could not ask, as when it is out of file descriptors.
        }
        if (relay.isIpv4()) ipv4RoutedUntil = now + ROUTE_MILLIS;
        else ipv6RoutedUntil = now + ROUTE_MILLIS;
        return true;
    }

    @Override
    public void attach(RouterLoop loop, Runnable onReadable) throws IOException {
        loop.register(channel, SelectionKey.OP_READ, _ -> onReadable.run());
        if (batches != null) loop.expectPacketsAt(channel, batches.descriptor());
    }

    @Override
    public boolean drain(PacketSink router) throws IOException {
        if (batches == null) return drainWithoutBatches(router);
        if (batches.shouldReceiveRuns()) {
            batches.receiveRuns();
            if (deferred != null) deferred.receiveRuns();
        }
        return batches.drain(router, packet) < MmsghdrArray.COUNT;
    }

    private boolean drainWithoutBatches(PacketSink router) throws IOException {
        for (int i = 0; i < MmsghdrArray.COUNT; i++) {
            if (!(channel.receive(in.clear()) instanceof InetSocketAddress from)) return true;
            in.get(0, packet, 0, in.position());
            router.send(endpointOf(from), packet, in.position());
        }
        return false;
    }

    @Override
    public boolean drainDeferred(DeferredSink router) {
        return deferred == null || deferred.drain(router, packet) < MmsghdrArray.COUNT;
    }

    /** Switches to batched system calls. False if they are not available. */
    boolean startBatching() throws IOException {
        InetSocketAddress own = address();
        if (Libc.AVAILABLE)
            batches = Batches.of(endpointOf(own), own.getAddress() instanceof Inet4Address, () -> unsent++);
        if (batches == null) return false;
        deferred = DeferredSocket.beside(channel, batches, open(own));
        return true;
    }

    @Override
    public void flush() {
        if (batches != null && channel.isOpen()) batches.flush();
    }

    /** What to tell a relay's operator, if the kernel has capped the buffer without a word. */
    public Optional<String> smallBufferAdvice() throws IOException {
        int granted = channel.getOption(StandardSocketOptions.SO_RCVBUF);
        if (granted >= KERNEL_BUFFER) return Optional.empty();
        return Optional.of("The kernel gives the UDP socket a buffer of only " + (granted >> 10)
                + " KiB, so a busy relay loses packets. To allow more: sysctl -w net.core.rmem_max=" + KERNEL_BUFFER
                + " net.core.wmem_max=" + KERNEL_BUFFER);
    }

    public DatagramChannel channel() {
        return channel;
    }

    @Override
    public Map<String, Long> counters() {
        return Map.of("packets_refused_by_kernel", unsent);
    }

    long unsent() {
        return unsent;
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            if (deferred != null) deferred.close();
        }
    }

    private static boolean connects(DatagramChannel probe, Endpoint to) {
        try {
            return probe.connect(addressOf(to)).isConnected();
        } catch (IOException | UnsupportedAddressTypeException _) {
            return false;
        }
    }

    public static InetSocketAddress addressOf(Endpoint endpoint) throws IOException {
        return new InetSocketAddress(InetAddress.getByAddress(endpoint.revealAddress()), endpoint.port());
    }
}
