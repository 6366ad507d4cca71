package org.hollowmere.node.bridge;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.node.bridge.BridgeStatus.Counter;

/** One client at a bridge: its connections, its UDP port and its quota. */
final class Session implements Lane.Listener {
    /** Each way. With full packets that is 25 Mbit/s. */
    static final int PACKETS_PER_SECOND = 2_500;

    /** Those in use, and as many that the client has given up and the bridge has not seen closed. */
    static final int MAX_LANES = 2 * BridgeClient.LANES;

    /** A client sends something on each connection at least every 20 s. */
    private static final int SILENT_MILLIS = 45_000;

    /** A client that has guards acknowledges their keepalives more often than this. */
    private static final int ALIVE_MILLIS = 3_000;

    /** With no connection, it keeps its port and its relays until they have given up its links. */
    static final int LINGER_MILLIS = 30_000;

    interface Listener {
        void onConnectionsChanged(Session session);

        void onEnded(Session session);
    }

    private final Timers timers;
    private final BridgeMeter meter;
    private final Lanes lanes = new Lanes();
    private final UdpPort port;
    private final RelayFilter filter;
    private final TokenBucket up;
    private final TokenBucket down;
    private final LongPredicate bridgeQuota;
    private final Listener listener;
    private final Timer review;

    /** Those that arrived in this turn, which the port's reading bounds. */
    private final List<Parcel> forClient = new ArrayList<>();

    private final String claimName;
    private long origin;

    /** {@code bridgeQuota} takes one packet from an origin's share of the whole bridge's. */
    Session(
            Bridge.Parts parts,
            BridgeMeter meter,
            String claimName,
            int preferredPort,
            LongPredicate bridgeQuota,
            Listener listener)
            throws IOException {
        timers = parts.timers();
        this.meter = meter;
        this.claimName = claimName;
        this.bridgeQuota = bridgeQuota;
        this.listener = listener;
        up = new TokenBucket(timers, PACKETS_PER_SECOND, PACKETS_PER_SECOND / 2.0);
        down = new TokenBucket(timers, PACKETS_PER_SECOND, PACKETS_PER_SECOND / 2.0);
        port = parts.ports().open(preferredPort, this::onPacket);
        filter = new RelayFilter(
                timers, parts.crypto(), parts.random(), parts.internet(), this::toRelay, this::toClient);
        review = timers.after(LINGER_MILLIS, this::review);
    }

    String claimName() {
        return claimName;
    }

    /** Stands for the address that it came from. */
    long origin() {
        return origin;
    }

    /** Whenever it gets a connection after having had none, since the client may have moved. */
    void chargeTo(long newOrigin) {
        origin = newOrigin;
    }

    boolean isConnected() {
        return !lanes.all().isEmpty();
    }

    /**
     * Whether a new run with this claim may take over. It may not while the old run is heard from, since machines that
     * were copied from one image can have one claim. If it may, the old run's connections are closed.
     */
    boolean yieldsToNewRun() {
        return lanes.all().stream().noneMatch(lane -> lane.silentMillis() < ALIVE_MILLIS);
    }

    void disconnect() {
        lanes.all().forEach(this::remove);
    }

    void add(Lane lane) {
        if (lanes.all().size() == MAX_LANES) lanes.remove(lanes.all().getFirst());
        lanes.add(lane);
        listener.onConnectionsChanged(this);
    }

    void remove(Lane lane) {
        if (!lanes.all().contains(lane)) return; // It has been closed at this end, perhaps with the whole session.
        lanes.remove(lane);
        listener.onConnectionsChanged(this);
        if (!isConnected()) review.after(LINGER_MILLIS);
    }

    void end() {
        lanes.all().forEach(lanes::remove);
        review.cancel();
        port.close();
        listener.onEnded(this);
    }

    @Override
    public void onAcked(int bytes, long roundTripMillis) {
        lanes.onRoundTrip(roundTripMillis);
    }

    @Override
    public void onParcel(Parcel parcel) {
        if (mayPass(up)) filter.fromClient(parcel);
    }

    private void onPacket(Endpoint from, byte[] packet) {
        filter.fromNetwork(from, packet);
    }

    private boolean mayPass(TokenBucket ownQuota) {
        if (!ownQuota.take()) meter.count(Counter.DROPPED_USER_LIMIT);
        else if (!bridgeQuota.test(origin)) meter.count(Counter.DROPPED_BRIDGE_LIMIT);
        else return true;
        return false;
    }

    private void toRelay(Endpoint relay, byte[] packet, int length) {
        meter.count(Counter.PACKETS_TO_RELAYS);
        port.send(relay, packet, length);
    }

    private void toClient(Parcel parcel) {
        meter.onRelayHeard();
        if (!isConnected() || !mayPass(down)) return;
        meter.count(Counter.PACKETS_TO_USERS);
        if (forClient.isEmpty()) timers.defer(this::flush);
        forClient.add(parcel);
    }

    private void flush() {
        lanes.send(forClient);
        forClient.clear();
    }

    private void review() {
        if (!isConnected()) {
            end();
            return;
        }
        review.after(LINGER_MILLIS / 2);
        for (Lane lane : lanes.all()) {
            if (lane.silentMillis() >= SILENT_MILLIS) remove(lane);
        }
    }
}
