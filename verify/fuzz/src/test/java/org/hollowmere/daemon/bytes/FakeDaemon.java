package org.hollowmere.daemon.bytes;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.spi.AbstractSelectionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.time.Timer;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Clock;
import org.hollowmere.fuzz.Input;
import org.hollowmere.node.LocalMemory;
import org.hollowmere.node.Opener;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.RouterLoop;

/** What the daemon gives its local ports, in virtual time and with a {@link FailingDestination} in place of the network. */
public final class FakeDaemon implements Reactor, Opener, AutoCloseable {
    public final Crypto crypto = new ClearCrypto();
    public final LocalPorts ports = new LocalPorts(this, LocalMemory.SHIPPED);
    public final ByteDestinations byteDestinations = new ByteDestinations(this, this, new SplittableRandom(1));
    public final Clock clock = new Clock();

    private final Map<Integer, Client> clients = new HashMap<>();
    private final List<Key> keys = new ArrayList<>();

    private record Client(FakeSocket channel, LocalSocket socket) {}

    /** Plays up to three clients, which write the fuzzer's bytes, wait and hang up. */
    public void converse(Input in, Consumer<LocalSocket> accepted) throws IOException {
        for (int step = 0; step < 16 && in.hasMore(); step++) {
            int action = in.below(8);
            if (action < 3) write(action, in.chunk(1024), accepted);
            else if (action < 6) hangUp(action - 3);
            else if (action == 6) sendDatagram(in.chunk(1024));
            else clock.pass(in.pause());
            clock.pass(0);
        }
        for (int client : List.copyOf(clients.keySet())) hangUp(client);
        clock.pass(70_000);
    }

    @Override
    public long now() {
        return clock.timers.now();
    }

    @Override
    public Timer timer(Runnable action) {
        return clock.timers.timer(action);
    }

    @Override
    public Timer after(long delayMillis, Runnable action) {
        return clock.timers.after(delayMillis, action);
    }

    @Override
    public SelectionKey register(SelectableChannel channel, int interest, RouterLoop.Handler handler)
            throws IOException {
        keys.add(new Key(channel.configureBlocking(false), handler));
        return keys.getLast();
    }

    @Override
    public boolean isOpen(Seed seed) {
        return false;
    }

    @Override
    public Destination open(Seed seed, boolean publish, Destination.Listener owner) {
        return new FailingDestination(seed.address(crypto), owner, clock.timers);
    }

    @Override
    public void close() throws IOException {
        for (Key key : keys) key.channel.close();
        keys.clear();
    }

    LocalSocket newSocket() throws IOException {
        return new LocalSocket(ports, new FakeSocket());
    }

    private void write(int number, byte[] bytes, Consumer<LocalSocket> accepted) throws IOException {
        Client client = clients.get(number);
        if (client == null) {
            var channel = new FakeSocket();
            client = new Client(channel, new LocalSocket(ports, channel));
            clients.put(number, client);
            accepted.accept(client.socket);
        }
        client.channel.add(bytes);
        client.socket.wake();
    }

    private void hangUp(int number) {
        Client client = clients.remove(number);
        if (client == null) return;
        client.channel.end();
        client.socket.wake();
    }

    /** A datagram port is real, and sends to itself. */
    private void sendDatagram(byte[] bytes) throws IOException {
        for (Key key : List.copyOf(keys)) {
            if (!(key.channel instanceof DatagramChannel port)) continue;
            port.send(ByteBuffer.wrap(bytes), port.getLocalAddress());
            key.handler.onReady(key);
        }
    }

    private static final class Key extends AbstractSelectionKey {
        final SelectableChannel channel;
        final RouterLoop.Handler handler;

        Key(SelectableChannel channel, RouterLoop.Handler handler) {
            this.channel = channel;
            this.handler = handler;
        }

        @Override
        public SelectableChannel channel() {
            return channel;
        }

        @Override
        public Selector selector() {
            throw new UnsupportedOperationException();
        }

        @Override
        public int interestOps() {
            return OP_READ;
        }

        @Override
        public SelectionKey interestOps(int interest) {
            return this;
        }

        @Override
        public int readyOps() {
            return OP_READ;
        }
    }
}
