package org.hollowmere.node.bridge;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.node.KeystreamRandom;
import org.jspecify.annotations.Nullable;

/** A {@link Bridge} on real sockets. It speaks plain HTTP, to the web server or pluggable transport in front of it. */
public final class BridgeServer implements AutoCloseable {
    private static final int STATUS_SECONDS = 5;

    /** The site's block sends this header, by which the bridge knows that it is up to date. */
    public static final String BLOCK_HEADER = "X-Hello-In";

    private final EventThread thread = new EventThread(() -> {});
    private final Bridge bridge;
    private final String path;
    private final InetSocketAddress address;
    private final int maxConnections;
    private int connections;

    /** {@code sendFrom} is the address of its UDP ports, or null for any. */
    public BridgeServer(
            InetSocketAddress listen,
            @Nullable InetAddress sendFrom,
            byte[] secret,
            Internet internet,
            BridgeLimits limits)
            throws IOException {
        Crypto crypto = new SodiumCrypto();
        path = BridgeCard.pathOf(crypto.agreementPublic(secret), crypto);
        UdpPort.Opener ports = (preferred, receiver) -> new NioUdpPort(thread, sendFrom, preferred, receiver);
        var parts = new Bridge.Parts(thread.timers(), crypto, new KeystreamRandom(crypto), internet, ports);
        bridge = new Bridge(parts, secret, limits);
        maxConnections = limits.connections();
        ChannelFuture bound = new ServerBootstrap()
                .group(thread.loop())
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WebSocketEnd.BACKLOG)
                .childHandler(new Acceptor())
                .bind(listen)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(bound.cause().getMessage(), bound.cause());
        }
        address = (InetSocketAddress) bound.channel().localAddress();
    }

    /** With the port that the system chose, if it was bound to port 0. */
    public InetSocketAddress address() {
        return address;
    }

    /** Nothing if the bridge's thread is stuck, or has ended. */
    public Optional<BridgeStatus> status() {
        var status = new CompletableFuture<Optional<BridgeStatus>>();
        thread.execute(() -> status.complete(Optional.of(bridge.status())));
        return status.completeOnTimeout(Optional.empty(), STATUS_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** Completes when it is closed; exceptionally, if something threw. */
    public CompletableFuture<Void> stopped() {
        return thread.stopped();
    }

    @Override
    public void close() {
        thread.close(bridge::close);
    }

    private final class Acceptor extends ChannelInitializer<SocketChannel> {
        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on when it is closed.
        protected void initChannel(SocketChannel channel) {
            channel.closeFuture().addListener(_ -> connections--);
            if (++connections > maxConnections) channel.close();
            else channel.pipeline().addLast(new HttpServerCodec(), new UpgradeGate(thread, bridge, path));
        }
    }
}
