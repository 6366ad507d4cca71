package org.hollowmere.node.bridge;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.flow.FairTokenBucket;
import org.hollowmere.core.link.NoiseChannel;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.bridge.BridgeStatus.Counter;
import org.jspecify.annotations.Nullable;

/** A bridge's sessions, and who may have one. It stores nothing. */
final class Bridge {
    /** For a client to show, by its first record, that its hello was no replay. */
    private static final int CONFIRM_MILLIS = 10_000;

    /** Linux gives the ports above these to outgoing connections. */
    private static final int FIRST_PORT = 10_000;

    private static final int PORTS = 32_768 - FIRST_PORT;

    record Parts(Timers timers, Crypto crypto, RandomGenerator random, Internet internet, UdpPort.Opener ports) {}

    private final Parts parts;
    private final byte[] secret;
    private final BridgeLimits limits;
    private final FairTokenBucket hellos;
    private final FairTokenBucket packets;
    private final BridgeMeter meter;

    private final SequencedSet<Visit> unconfirmed = new LinkedHashSet<>();

    private final SessionTable sessions = new SessionTable();

    Bridge(Parts parts, byte[] secret, BridgeLimits limits) {
        this.limits = limits;
        this.parts = parts;
        this.secret = secret;
        meter = new BridgeMeter(parts.timers);
        hellos = new FairTokenBucket(parts.timers, limits.hellosPerSecond(), limits.hellosPerSecond());
        double perSecond = limits.kbit() * 1000.0 / 8 / PacketSink.MAX_PACKET;
        packets = new FairTokenBucket(parts.timers, perSecond, Math.max(perSecond / 2, 64));
    }

    /**
     * Decides on a request to upgrade. If it is granted, the function is to be given the WebSocket.
     *
     * @param client the address that the site saw, if it says
     */
    Optional<Function<Connection, Connection.Listener>> admit(byte[] handshake, @Nullable Endpoint client) {
        long asker = client == null ? 0 : originOf(client);
        if (!hellos.take(asker)) return refused(Counter.REFUSED_HELLO_RATE);
        try {
            NoiseChannel.Answer answer = NoiseChannel.answer(parts.crypto, parts.random, secret, handshake);
            Hello hello = Hello.read(answer.payload());
            long origin = client == null ? hello.standInForAddress() : asker;
            boolean hasPlace = sessions.named(hello.sessionName()) != null
                    || earlierRunOf(hello).filter(Session::isConnected).isPresent();
            if (!hasPlace && !hasRoomFor(origin)) return Optional.of(Bridge::sayFull);
            return Optional.of(connection -> new Visit(connection, answer, hello, origin));
        } catch (Malformed _) {
            return refused(Counter.REFUSED_STRANGERS);
        }
    }

    BridgeMeter meter() {
        return meter;
    }

    BridgeStatus status() {
        return meter.status(sessions.connected(), limits.sessions());
    }

    void close() {
        sessions.all().forEach(Session::end);
    }

    private <T> Optional<T> refused(Counter reason) {
        meter.count(reason);
        return Optional.empty();
    }

    /** A session that only lingers gives way. Each no is counted as a refusal. */
    private boolean hasRoomFor(long origin) {
        if (sessions.connected() >= limits.sessions()) meter.count(Counter.REFUSED_FULL);
        else if (sessions.connectedFrom(origin) >= limits.sessionsPerAddress())
            meter.count(Counter.REFUSED_ADDRESS_LIMIT);
        else return true;
        return false;
    }

    private Session sessionOf(Hello hello, long origin) throws IOException {
        Session known = sessions.named(hello.sessionName());
        if (known != null && known.isConnected()) return known;
        Optional<Session> earlier = known != null ? Optional.of(known) : earlierRunOf(hello);
        earlier.ifPresent(Session::disconnect); // Before room is counted, since it may hold the last place.
        if (!hasRoomFor(origin)) throw new IOException("the bridge is full");
        Session session = earlier.isPresent() ? earlier.get() : open(hello);
        session.chargeTo(origin);
        sessions.put(hello.sessionName(), session);
        return session;
    }

    /** A server that has restarted finds its relays still sending to its port. */
    private Optional<Session> earlierRunOf(Hello hello) {
        return sessions.claiming(hello.claimName()).stream()
                .filter(Session::yieldsToNewRun)
                .findFirst();
    }

    private Session open(Hello hello) throws IOException {
        if (sessions.size() >= limits.sessions()) sessions.longestLingering().ifPresent(Session::end);
        // The same after the bridge's own restart, so that links go on, and peer backups are offered to the right port.
        int port = FIRST_PORT
                + Bytes.u16(parts.crypto.hmac(secret, Bytes.ascii("hollowmere bridge port"), hello.claim()), 0) % PORTS;
        try {
            var session = new Session(parts, meter, hello.claimName(), port, packets::take, sessions);
            meter.count(Counter.SESSIONS_OPENED);
            return session;
        } catch (IOException e) {
            meter.count(Counter.REFUSED_NO_PORT);
            throw e;
        }
    }

    /** A browser does not show a page why an upgrade has failed, so this is said after it. */
    private static Connection.Listener sayFull(Connection connection) {
        connection.closeAsFull();
        return new Connection.Listener() {
            @Override
            public void onMessage(byte[] message) {}

            @Override
            public void onClosed(String why) {}
        };
    }

    /** Whoever has an IPv6 address may have all of its site. */
    private static long originOf(Endpoint client) {
        return client.isIpv4() ? client.low() : Internet.PUBLIC.site(client);
    }

    /** One connection, which joins its session with its first record. */
    private final class Visit implements Connection.Listener, Lane.Listener {
        private final Hello hello;
        private final long origin;
        private final Connection connection;
        private final Lane lane;
        private final Timer timeout;
        private @Nullable Session session;

        Visit(Connection connection, NoiseChannel.Answer answer, Hello hello, long origin) {
            this.connection = connection;
            this.hello = hello;
            this.origin = origin;
            lane = new Lane(parts.timers, parts.random, connection, answer.channel(), this);
            timeout = parts.timers.after(CONFIRM_MILLIS, this::close);
            if (unconfirmed.size() == limits.unconfirmed())
                unconfirmed.getFirst().close();
            unconfirmed.add(this);
            connection.send(answer.response());
        }

        @Override
        public void onMessage(byte[] message) throws Malformed {
            lane.onMessage(message);
            if (session != null) return;
            stopWaiting();
            try {
                session = sessionOf(hello, origin);
                session.add(lane);
            } catch (IOException _) {
                connection.closeAsFull();
                lane.close();
            }
        }

        @Override
        public void onClosed(String why) {
            close();
        }

        @Override
        public void onAcked(int bytes, long roundTripMillis) {
            if (session != null) session.onAcked(bytes, roundTripMillis);
        }

        @Override
        public void onParcel(Parcel parcel) {
            if (session != null) session.onParcel(parcel);
        }

        private void close() {
            stopWaiting();
            if (session == null) lane.close();
            else session.remove(lane);
        }

        private void stopWaiting() {
            timeout.cancel();
            unconfirmed.remove(this);
        }
    }
}
