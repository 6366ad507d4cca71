package org.hollowmere.node.bridge;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.function.BiConsumer;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.node.UdpSocket;
import org.jspecify.annotations.Nullable;

/** A real UDP port. Netty reads it, and packets are written straight to the socket, so that none is queued. */
@SuppressWarnings("FutureReturnValueIgnored") // A port that cannot be read brings no answers, and its client leaves.
final class NioUdpPort extends SimpleChannelInboundHandler<DatagramPacket> implements UdpPort {
    private static final int KERNEL_BUFFER = 512 << 10;
    private static final int PACKETS_PER_TURN = 64;

    private final EventThread thread;
    private final DatagramChannel socket = DatagramChannel.open();
    private final Channel channel;
    private final BiConsumer<Endpoint, byte[]> receiver;

    NioUdpPort(EventThread thread, @Nullable InetAddress address, int preferred, BiConsumer<Endpoint, byte[]> receiver)
            throws IOException {
        this.thread = thread;
        this.receiver = receiver;
        try {
            socket.setOption(StandardSocketOptions.SO_RCVBUF, KERNEL_BUFFER);
            bind(address, preferred);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
        channel = new NioDatagramChannel(socket);
        // One byte more than any packet has, so that a longer one is not taken for a whole one.
        channel.config()
                .setRecvByteBufAllocator(
                        new FixedRecvByteBufAllocator(MAX_PACKET + 1).maxMessagesPerRead(PACKETS_PER_TURN));
        channel.pipeline().addLast(this);
        thread.loop().register(channel);
    }

    @Override
    public void send(Endpoint to, byte[] packet, int length) {
        try {
            socket.send(ByteBuffer.wrap(packet, 0, length), UdpSocket.addressOf(to));
        } catch (IOException | UnsupportedAddressTypeException _) {
            // Links repair that like any other loss.
        }
    }

    @Override
    public void close() {
        channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
        thread.run(
                () -> receiver.accept(UdpSocket.endpointOf(packet.sender()), ByteBufUtil.getBytes(packet.content())));
    }

    /** An error on a UDP socket is about one packet, and the next may arrive. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}

    private void bind(@Nullable InetAddress address, int preferred) throws IOException {
        try {
            socket.bind(new InetSocketAddress(address, preferred));
        } catch (BindException _) {
            socket.bind(new InetSocketAddress(address, 0));
        }
    }
}
