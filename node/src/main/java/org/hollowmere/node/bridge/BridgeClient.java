package org.hollowmere.node.bridge;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.NoiseChannel;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client connected to one of its bridges. While no connection works, it tries its routes in turn, without
 * waiting for the slow ones to fail, and takes the first that answers (Happy Eyeballs, RFC 8305).
 */
final class BridgeClient implements Lane.Listener {
    /** With fewer, a lost segment delays too many messages. journal/decisions/bridges.md has the figures. */
    static final int LANES = 3;

    /** A lane that is stalled for this long, and for four round trips, is replaced. TCP's back-off would outlast the links. */
    private static final int STALL_MILLIS = 1_000;

    /** A stalled lane may yet recover, so it is kept for so long, or until it has been replaced. */
    private static final int ABANDON_MILLIS = 8_000;

    /** The time that a route gets before the next is tried too, until a round trip is known. */
    private static final int NEXT_ROUTE_MILLIS = 1_500;

    /**
     * After that it gets five round trips, of which a connection takes three, or twice as long as the last connection
     * took, and at least this. Each move to another bridge makes every link migrate.
     */
    private static final int MIN_NEXT_ROUTE_MILLIS = 500;

    /** Long enough for a proxy that is Tor. */
    private static final int DIAL_MILLIS = 20_000;

    /** So many may be under way, or one for each route. After each such round, the gap between dials grows. */
    private static final int DIALS_IN_A_ROUND = 6;

    /** The pause after every route has been tried doubles from the one to the other. */
    private static final int MIN_PAUSE_MILLIS = 100;

    private static final int MAX_PAUSE_MILLIS = 4_000;

    /**
     * A bridge that brings no answer from any relay for this long is left. It is longer than the gap between the offers
     * of a peer backup, which come only to the bridge that a wiped router last used.
     */
    private static final int UNANSWERED_MILLIS = 5_000;

    /** That time starts after so many packets, since the last ack of each link gets no answer. */
    private static final int UNANSWERED_PACKETS = 8;

    private static final int CHECK_MILLIS = 250;

    private final Timers timers;
    private final Crypto crypto;
    private final RandomGenerator random;
    private final List<Route> routes;

    private final Dialler dialler;
    private final Consumer<Parcel> receiver;
    private final Lanes lanes = new Lanes();
    private final List<Dial> dials = new ArrayList<>();
    /** The routes of the bridges that have been left since a relay last answered. */
    private final Set<Integer> left = new HashSet<>();

    private final Timer check;
    private byte[] secret;
    private byte[] run;
    private boolean asleep;
    private SendWindow window;
    private int current;
    private int tried;
    private long nextDialAt;
    private int pauseMillis = MIN_PAUSE_MILLIS;
    private long unanswered;
    private long unansweredSince = Timers.NEVER;
    private long workedAt;
    private long lastDialMillis;
    private int failures;
    private @Nullable String lastFailure;
    private long connections;

    /** Those who have the same {@code secret} get the same UDP port from a bridge. */
    BridgeClient(
            Timers timers,
            Crypto crypto,
            RandomGenerator random,
            List<Route> routes,
            byte[] secret,
            Dialler dialler,
            Consumer<Parcel> receiver) {
        this.timers = timers;
        this.crypto = crypto;
        this.random = random;
        this.routes = routes;
        this.secret = secret;
        run = Bytes.random(random, Crypto.KEY);
        this.dialler = dialler;
        this.receiver = receiver;
        window = new SendWindow(timers);
        workedAt = nextDialAt = timers.now();
        check = timers.after(0, this::check);
    }

    /** Returns how many were dropped. Packets wait in the router, and only while it {@link #isInterrupted}. */
    int send(List<Parcel> parcels) {
        window.onSending(
                bytesInFlight(), parcels.stream().mapToInt(Parcel::size).sum());
        if (isConnected()) unanswered += parcels.size();
        if (unanswered >= UNANSWERED_PACKETS) unansweredSince = Math.min(unansweredSince, timers.now());
        check.noLaterThan(timers.now() + CHECK_MILLIS);
        return lanes.send(parcels);
    }

    boolean isConnected() {
        return !lanes.all().isEmpty();
    }

    /** Whether every route has failed since the last connection was made. */
    boolean hasFailed() {
        return failures >= routes.size();
    }

    /** Why no connection has worked for longer than links survive, if none has. It completes a sentence. */
    @Nullable
    String trouble() {
        if (asleep || !workingLanes().isEmpty()) return null;
        if (connections > 0 && timers.now() - workedAt < 2 * NEXT_ROUTE_MILLIS) return null;
        return lastFailure == null ? "nothing has answered" : lastFailure;
    }

    /** Whether packets would be lost or stuck just now, though it is too early to call that {@link #trouble}. */
    boolean isInterrupted() {
        return lanes.areAllStuck() && trouble() == null;
    }

    /** The bytes that may be sent now. It is negative if more are on their way than should be. */
    int room() {
        return window.bytes() - bytesInFlight();
    }

    int kbit() {
        return window.kbit();
    }

    long connections() {
        return connections;
    }

    /** Closes every connection, and makes no other until {@link #wake}. */
    void sleep() {
        asleep = true;
        dropAll();
        check.cancel();
    }

    /** It comes with new tokens, which would otherwise link the places from which a device has called. */
    void wake() {
        asleep = false;
        secret = Bytes.random(random, Crypto.KEY);
        run = Bytes.random(random, Crypto.KEY);
        left.clear();
        tried = failures = 0;
        pauseMillis = MIN_PAUSE_MILLIS;
        workedAt = nextDialAt = timers.now();
        check.after(0);
    }

    void close() {
        dials.forEach(Dial::cancel);
        lanes.all().forEach(lanes::remove);
        check.cancel();
    }

    @Override
    public void onAcked(int bytes, long roundTripMillis) {
        lanes.onRoundTrip(roundTripMillis);
        window.onAcked(bytes, roundTripMillis, bytesInFlight());
        pauseMillis = MIN_PAUSE_MILLIS;
    }

    @Override
    public void onParcel(Parcel parcel) {
        forgetUnanswered();
        left.clear();
        receiver.accept(parcel);
    }

    private void forgetUnanswered() {
        unanswered = 0;
        unansweredSince = Timers.NEVER;
    }

    private int bytesInFlight() {
        return workingLanes().stream().mapToInt(Lane::bytesInFlight).sum();
    }

    private List<Lane> workingLanes() {
        return lanes.all().stream().filter(lane -> !isStalled(lane)).toList();
    }

    private boolean isStalled(Lane lane) {
        return lane.stalledMillis() > Math.max(STALL_MILLIS, 4 * lanes.roundTripMillis());
    }

    private void check() {
        if (asleep) return; // A connection may report its end after it was dropped.
        long now = timers.now();
        for (Dial dial : List.copyOf(dials)) {
            if (now - dial.startedAt >= DIAL_MILLIS) dial.fail("it did not answer");
        }
        for (Lane lane : lanes.all()) {
            if (lane.stalledMillis() >= ABANDON_MILLIS) lanes.remove(lane);
        }
        if (isConnected() && now - unansweredSince >= UNANSWERED_MILLIS + 4 * lanes.roundTripMillis()) leave();
        int working = workingLanes().size();
        if (working > 0) workedAt = now;
        if (now >= nextDialAt) {
            if (working == 0) search();
            else if (working + dials.size() < LANES) dial(current);
        }
        boolean isIdle = working == LANES && unansweredSince == Timers.NEVER && bytesInFlight() == 0;
        check.after(isIdle ? ABANDON_MILLIS / 2 : CHECK_MILLIS);
        if (working + dials.size() < LANES || working == 0) check.noLaterThan(Math.max(nextDialAt, now + 1));
    }

    /**
     * The route in use comes first, since its bridge still has this session's port. One that was left waits until the others have
     * failed, since it would win the race against any that is further away.
     */
    private void search() {
        int round = Math.max(DIALS_IN_A_ROUND, routes.size());
        if (dials.size() >= round) dials.getFirst().fail("it did not answer");
        while (failures < routes.size() - left.size() && left.contains((current + tried) % routes.size())) tried++;
        dial((current + tried++) % routes.size());
        long expected = Math.max(5 * lanes.roundTripMillis(), 2 * lastDialMillis);
        long gap = Math.max(connections == 0 || !left.isEmpty() ? NEXT_ROUTE_MILLIS : MIN_NEXT_ROUTE_MILLIS, expected);
        nextDialAt = timers.now() + Math.min(gap * (1 + tried / round), MAX_PAUSE_MILLIS);
    }

    /** For another bridge, if there is one. */
    private void leave() {
        forgetUnanswered();
        List<Integer> own = IntStream.range(0, routes.size())
                .filter(route -> routes.get(route).card() == routes.get(current).card())
                .boxed()
                .toList();
        if (own.size() == routes.size()) return;
        left.addAll(own);
        if (left.size() == routes.size()) left.retainAll(own);
        for (int step = 1; step < routes.size(); step++) {
            int next = (current + step) % routes.size();
            if (left.contains(next)) continue;
            dropAll();
            current = next;
            tried = failures = 0;
            nextDialAt = timers.now();
            return;
        }
    }

    private void dropAll() {
        dials.forEach(Dial::cancel);
        dials.clear();
        lanes.all().forEach(lanes::remove);
        forgetUnanswered();
        window = new SendWindow(timers);
    }

    private void dial(int route) {
        try {
            dials.add(new Dial(route));
        } catch (Malformed _) {
            onFailure(route, "its card has a key that no bridge can have");
        } catch (IOException _) {
            onFailure(route, "this program may open no more sockets");
        }
    }

    /** The next route is tried at once, but each round, and each new try of the route in use, waits a little longer. */
    private void onFailure(int route, String why) {
        // Most machines cannot reach a site's IPv6 address, which says less than what happened at its other one.
        if (route == current || lastFailure == null || !why.equals(Connection.UNREACHABLE)) lastFailure = why;
        failures++;
        nextDialAt = timers.now();
        if (tried % routes.size() == 0) pause();
        check.noLaterThan(nextDialAt);
    }

    private void pause() {
        nextDialAt = timers.now() + pauseMillis - random.nextInt(pauseMillis / 2);
        pauseMillis = Math.min(2 * pauseMillis, MAX_PAUSE_MILLIS);
    }

    private void onOpened(int route, Lane lane) {
        if (route != current) dropAll();
        // No answer could come while there was no connection.
        if (!isConnected() && unansweredSince != Timers.NEVER) unansweredSince += timers.now() - workedAt;
        current = route;
        for (Dial dial : List.copyOf(dials)) {
            if (dial.route != route && dials.remove(dial)) dial.cancel();
        }
        lanes.all().stream().filter(this::isStalled).forEach(lanes::remove);
        lanes.add(lane);
        lane.send(List.of()); // It shows the bridge that the hello was no replay.
        if (lanes.all().size() > LANES) lanes.remove(lanes.all().getFirst());
        connections++;
        tried = failures = 0;
        lastFailure = null;
        nextDialAt = timers.now();
        check.noLaterThan(nextDialAt);
    }

    private final class Dial implements Connection.Listener {
        private final int route;
        private final long startedAt = timers.now();
        private final NoiseChannel.Dial handshake;
        private final Connection connection;
        private @Nullable Lane lane;

        Dial(int route) throws Malformed, IOException {
            this.route = route;
            byte[] key = routes.get(route).card().key();
            // Each bridge gets other tokens, or one could take the client's port at the others.
            handshake = new NoiseChannel.Dial(
                    crypto, random, key, new Hello(crypto.hmac(run, key), crypto.hmac(secret, key)).toBytes());
            connection = dialler.dial(routes.get(route), handshake.message(), this);
        }

        @Override
        public void onMessage(byte[] message) throws Malformed {
            if (lane != null) {
                lane.onMessage(message);
                return;
            }
            lane = new Lane(timers, random, connection, handshake.finish(message), BridgeClient.this);
            lastDialMillis = timers.now() - startedAt;
            dials.remove(this);
            onOpened(route, lane);
        }

        @Override
        public void onClosed(String why) {
            if (lane == null) {
                fail(why);
                return;
            }
            if (!isStalled(lane)) workedAt = timers.now();
            lanes.remove(lane);
            if (nextDialAt <= timers.now()) pause();
            check.noLaterThan(nextDialAt);
        }

        void fail(String why) {
            cancel();
            if (dials.remove(this)) onFailure(route, why);
        }

        void cancel() {
            connection.close();
        }
    }
}
