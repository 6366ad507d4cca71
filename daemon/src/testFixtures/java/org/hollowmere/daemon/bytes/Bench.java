package org.hollowmere.daemon.bytes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.node.LocalMemory;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** What a test of a local port needs: a reactor, a network behind it, and applications in front. */
public final class Bench implements AfterEachCallback {
    public static final InetAddress IPV6_LOOPBACK = InetAddress.ofLiteral("::1");

    public final TestReactor reactor = new TestReactor();
    public final FakeRouter network = new FakeRouter(reactor);
    public final LocalPorts ports = new LocalPorts(reactor, LocalMemory.SHIPPED);
    public final ByteDestinations byteDestinations =
            new ByteDestinations(network, reactor, new SplittableRandom(Seeds.of(1)));
    private final List<Channel> opened = new ArrayList<>();

    public TcpApp connect(int port) throws IOException {
        return connect(LocalPorts.LOOPBACK, port);
    }

    public TcpApp connect(InetAddress host, int port) throws IOException {
        SocketChannel channel = SocketChannel.open(new InetSocketAddress(host, port));
        opened.add(channel);
        return new TcpApp(reactor, channel);
    }

    public Server server() throws IOException {
        return server(LocalPorts.LOOPBACK);
    }

    public Server server(InetAddress host) throws IOException {
        return new Server(ServerSocketChannel.open().bind(new InetSocketAddress(host, 0), 512));
    }

    public Server server(Path socket, int backlog) throws IOException {
        return new Server(ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                .bind(UnixDomainSocketAddress.of(socket), backlog));
    }

    /**
     * A destination, ready when this returns, that forwards connections to a TCP port and notes them in {@code calls}.
     */
    public Address site(int port, List<ByteStream> calls) throws Refused {
        ByteDestination byteDestination =
                byteDestinations.publish(byteDestinations.newKeys(), new ByteDestination.Listener() {
                    @Override
                    public void onCall(ByteStream call) {
                        calls.add(call);
                        Forwarder.forward(
                                call, List.of(new InetSocketAddress(LocalPorts.LOOPBACK, port)), new byte[0], ports);
                    }
                });
        reactor.runUntil(byteDestination.destination()::isReady);
        return byteDestination.destination().address();
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        reactor.close();
        for (Channel channel : opened) channel.close();
    }

    public final class Server {
        private final ServerSocketChannel channel;
        private final ArrayDeque<TcpApp> accepted = new ArrayDeque<>();

        private Server(ServerSocketChannel channel) throws IOException {
            this.channel = channel;
            opened.add(channel);
            channel.configureBlocking(false);
        }

        public int port() {
            return channel.socket().getLocalPort();
        }

        public TcpApp accept() {
            reactor.runUntil(this::poll);
            return accepted.remove();
        }

        private boolean poll() {
            try {
                SocketChannel next = channel.accept();
                if (next == null) return false;
                opened.add(next);
                return accepted.add(new TcpApp(reactor, next));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
