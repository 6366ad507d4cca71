package org.hollowmere.lab.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.UdpSocket;

/** Many peers of the router that is measured, each with a UDP socket on loopback, sharing a few threads. */
final class PeerPool implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final int KERNEL_BUFFER = 4 << 20;

    /** A peer that is driven by an event loop, as a router is. */
    interface Member {
        void advance(long now);

        void receive(Endpoint from, byte[] packet, int length);

        /** Ends a loop iteration, and returns when the next is due. */
        long finishTurn();
    }

    @FunctionalInterface
    interface Maker {
        Member make(Crypto crypto, Endpoint endpoint, PacketSink network) throws Malformed;
    }

    private final List<Row> rows = new ArrayList<>();
    private final boolean batched;
    private int members;
    private volatile boolean running = true;

    PeerPool(int threads) throws IOException {
        this(threads, false);
    }

    /** @param batched whether peers send and receive runs of packets as routers on Linux do, which takes a megabyte each */
    PeerPool(int threads, boolean batched) throws IOException {
        this.batched = batched;
        while (rows.size() < threads) rows.add(new Row());
    }

    static DatagramChannel bindAnywhere() throws IOException {
        return DatagramChannel.open(StandardProtocolFamily.INET)
                .setOption(StandardSocketOptions.SO_RCVBUF, KERNEL_BUFFER)
                .bind(new InetSocketAddress(LOOPBACK, 0));
    }

    static InetSocketAddress freeAddress() throws IOException {
        try (DatagramChannel free = bindAnywhere()) {
            return (InetSocketAddress) free.getLocalAddress();
        }
    }

    /** Before {@link #start} only. The member's first iteration runs {@code delayMillis} from now. */
    void add(long delayMillis, Maker maker) throws IOException, Malformed {
        rows.get(members++ % rows.size()).add(Deadline.monotonicClock() + delayMillis, maker);
    }

    void start() {
        for (Row row : rows) row.thread.start();
    }

    @Override
    public void close() throws IOException {
        running = false;
        try {
            for (Row row : rows) row.thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        for (Row row : rows) {
            for (Seat seat : row.seats) seat.socket.close();
            row.selector.close();
        }
    }

    private static final class Seat {
        final UdpSocket socket;
        final Member member;
        long due;

        Seat(UdpSocket socket, Member member, long due) {
            this.socket = socket;
            this.member = member;
            this.due = due;
        }
    }

    private final class Row {
        final Thread thread = Thread.ofPlatform().name("crowd").daemon().unstarted(this::run);
        final Selector selector = Selector.open();
        final List<Seat> seats = new ArrayList<>();
        private final Crypto crypto = SodiumCrypto.forRelay();

        Row() throws IOException {}

        void add(long firstTurn, Maker maker) throws IOException, Malformed {
            var anywhere = new InetSocketAddress(LOOPBACK, 0);
            UdpSocket socket = batched ? UdpSocket.bind(anywhere) : UdpSocket.bindWithoutBatches(anywhere);
            seats.add(new Seat(socket, maker.make(crypto, socket.endpoint(), socket), firstTurn));
            socket.channel().register(selector, SelectionKey.OP_READ, seats.getLast());
        }

        private void run() {
            try {
                while (running) {
                    selector.select(key -> turn((Seat) key.attachment()), 2);
                    long now = Deadline.monotonicClock();
                    for (Seat seat : seats) if (seat.due <= now) turn(seat);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void turn(Seat seat) {
            seat.member.advance(Deadline.monotonicClock());
            try {
                seat.socket.drainDeferred((from, packet, length, _) -> seat.member.receive(from, packet, length));
                seat.socket.drain(seat.member::receive);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            seat.due = seat.member.finishTurn();
            seat.socket.flush();
        }
    }
}
