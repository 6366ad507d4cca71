package org.hollowmere.daemon.node;

import java.io.Closeable;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** The router's one UDP socket. */
public final class UdpSocket implements PacketSink, Closeable {
    /** A few thousand packets, to ride out a collection or a busy core. The kernel may grant less. */
    private static final int KERNEL_BUFFER = 4 << 20;

    private static final int MAX_PACKET = 2048;
    private static final int REMEMBERED_PEERS = 1024;

    private record Peer(Endpoint endpoint, InetSocketAddress address) {}

    private final DatagramChannel channel;
    private final ByteBuffer in = ByteBuffer.allocateDirect(MAX_PACKET);
    private final ByteBuffer out = ByteBuffer.allocateDirect(MAX_PACKET);
    private final byte[] packet = new byte[MAX_PACKET];
    // Two caches, so that addresses are not converted for each packet. A collision replaces the older entry.
    private final @Nullable Peer[] senders = new Peer[REMEMBERED_PEERS];
    private final @Nullable Peer[] receivers = new Peer[REMEMBERED_PEERS];
    private long unsent;

    private UdpSocket(DatagramChannel channel) {
        this.channel = channel;
    }

    /** The IPv6 wildcard serves IPv4 as well. */
    public static UdpSocket bind(InetSocketAddress address) throws IOException {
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
                    .bind(address)
                    .configureBlocking(false);
            return new UdpSocket(channel);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    public static Endpoint endpointOf(InetSocketAddress address) {
        return Endpoint.of(address.getAddress().getAddress(), address.getPort());
    }

    /** A packet that the kernel will not take is counted and dropped; links repair that like any other loss. */
    @Override
    public void send(Endpoint to, byte[] bytes, int length) {
        try {
            if (channel.send(out.clear().put(bytes, 0, length).flip(), addressOf(to)) == 0) unsent++;
        } catch (IOException | UnsupportedAddressTypeException _) {
            unsent++;
        }
    }

    /** Hands over the packets that are waiting, but no more than {@code most}, and says whether that was all. */
    boolean drain(PacketSink router, int most) throws IOException {
        for (int i = 0; i < most; i++) {
            if (!(channel.receive(in.clear()) instanceof InetSocketAddress from)) return true;
            in.get(0, packet, 0, in.position());
            router.send(sender(from), packet, in.position());
        }
        return false;
    }

    DatagramChannel channel() {
        return channel;
    }

    long unsent() {
        return unsent;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private Endpoint sender(InetSocketAddress address) {
        int slot = slot(31 * address.getAddress().hashCode() + address.getPort());
        Peer peer = senders[slot];
        if (peer == null || !peer.address.equals(address)) {
            peer = new Peer(endpointOf(address), address);
            senders[slot] = peer;
        }
        return peer.endpoint;
    }

    private InetSocketAddress addressOf(Endpoint endpoint) throws IOException {
        int slot = slot(endpoint.hashCode());
        Peer peer = receivers[slot];
        if (peer == null || !peer.endpoint.equals(endpoint)) {
            InetAddress host = InetAddress.getByAddress(endpoint.revealAddress());
            peer = new Peer(endpoint, new InetSocketAddress(host, endpoint.port()));
            receivers[slot] = peer;
        }
        return peer.address;
    }

    private static int slot(int hash) {
        return ((hash * 0x9e3779b9) >>> 16) % REMEMBERED_PEERS;
    }
}
