package org.hollowmere.core.link;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/** All of one router's links: the only thing in it that sees a UDP packet. */
public final class Links {
    private final RandomGenerator random;
    private final NetworkTime time;
    private final Internet internet;
    private final RouterId id;
    private final Counters counters = new Counters();
    private final LinkTable table;
    private final Station station;
    private final EarlyGate gate;
    private final Doorman doorman;
    private final Responder responder;
    private final Overdrafts overdrafts;
    private long heardAt = Long.MIN_VALUE;

    public Links(
            Crypto crypto,
            RandomGenerator random,
            Timers timers,
            NetworkTime time,
            Internet internet,
            Seed identity,
            int upKbit,
            PacketSink network,
            LinkListener listener) {
        this.random = random;
        this.time = time;
        this.internet = internet;
        id = new RouterId(crypto.signer(identity.reveal()).publicKey());
        table = new LinkTable(internet, random);
        var uplink = new Uplink(
                timers, new LineGauge(timers, upKbit, new Witnesses(timers, table::chosen)), network, counters);
        station = new Station(crypto, timers, uplink, new FramePool(), table, listener, counters);
        gate = new EarlyGate(crypto, random, time, timers.now());
        doorman = new Doorman(station, random, internet, id, upKbit);
        responder = new Responder(station, random, gate, identity);
        overdrafts = new Overdrafts(timers, internet);
    }

    public RouterId id() {
        return id;
    }

    public EarlyKey earlyKey() {
        return gate.key();
    }

    /** The key before the new one keeps working until the next rotation. */
    public void rotateEarlyKey() {
        gate.rotate();
    }

    /**
     * The live link that we dialled to this router at this endpoint, or a new one. Null if the endpoint may not be
     * dialled, a key is bad, or there is no room.
     */
    public @Nullable Link dial(Contact to) {
        LinkEnd link = unpaid(to);
        if (link != null) link.markChosen();
        return link;
    }

    /** As {@link #dial}, when another could have put us up to it. That makes it none of our {@link Witnesses}. */
    public @Nullable Link dialPrompted(Contact to) {
        return unpaid(to);
    }

    private @Nullable LinkEnd unpaid(Contact to) {
        LinkEnd link = shared(to, false);
        if (link != null) link.waivePostage();
        return link;
    }

    /** As {@link #dial}, but at the request of a stranger, who sent us {@code paidBytes} for it: see {@link Postage}. */
    public @Nullable Link dialFor(Contact to, int paidBytes) {
        LinkEnd link = shared(to, true);
        if (link != null) link.addPostage(paidBytes);
        return link;
    }

    /** Always a new link, which {@link #dial} never returns. */
    public @Nullable Link dialApart(Contact to) {
        LinkEnd link = open(to, null);
        if (link != null) link.markApart();
        return link;
    }

    /** For the lab's account of costs. */
    public static boolean isHandshake(byte[] packet) {
        return !Packets.isTransport(packet[0]);
    }

    /** Takes any UDP packet, and may change its bytes. */
    public void receive(Endpoint from, byte[] packet, int length) {
        counters.packetsReceived++;
        counters.bytesReceived += length;
        try {
            if (dispatch(from, packet, length)) heardAt = station.timers().now();
            else counters.packetsRejected++;
        } catch (Malformed _) {
            counters.packetsRejected++;
        }
        table.shed(station.pool());
    }

    /** When any link last accepted a packet. */
    public long heardAt() {
        return heardAt;
    }

    /** How long a prompt frame that was queued now would wait for the uplink. */
    public long backlogMillis() {
        return station.uplink().backlogMillis();
    }

    /** How long the uplink needs to send all that is ready in this class and above. */
    public long queueDelayMillis(Link.Priority priority) {
        return station.uplink().queueDelayMillis(priority);
    }

    /** How long frames have been waiting for the uplink without a break. */
    public long busyMillis() {
        return station.uplink().busyMillis();
    }

    /** What the uplink is estimated to carry. It changes, but never exceeds the operator's limit. */
    public int capacityKbit() {
        return (int) station.uplink().gauge().kbit();
    }

    public Crowding crowding() {
        return station.uplink().crowding();
    }

    /** What the operator said, or less while the line proves narrower. */
    public double upKbit() {
        return station.uplink().gauge().kbit();
    }

    /** Whether the line has lately carried less than its operator said. */
    public boolean isNarrowed() {
        return station.uplink().gauge().isNarrowed();
    }

    /** Whether it is asked to carry more than it can, and not just for a moment. */
    public boolean isSwamped() {
        return station.uplink().gauge().isChoked() || crowding() == Crowding.LASTING;
    }

    public int count() {
        return table.size();
    }

    /** The far ends of the links that are proven, each once. */
    public List<Endpoint> neighbours() {
        return table.provenEndpoints();
    }

    public void addCounters(Map<String, Long> into) {
        counters.addTo(into);
    }

    private @Nullable LinkEnd shared(Contact to, boolean forStranger) {
        var neighbour = new Neighbour(to.id(), to.endpoint());
        LinkEnd link = table.sharedWith(neighbour);
        if (link != null && !link.isExpired()) return link;
        link = open(to, forStranger ? new Postage(overdrafts, to.endpoint()) : null);
        if (link != null) table.share(neighbour, link);
        return link;
    }

    private @Nullable LinkEnd open(Contact to, @Nullable Postage postage) {
        if (!internet.mayDial(to.endpoint())) return null;
        Dialling dialling;
        try {
            dialling = new Dialling(station.crypto(), random, time, to);
        } catch (Malformed _) {
            return null;
        }
        if (!table.makeRoom()) return null;
        var link = new LinkEnd(station, dialling.id(), to.endpoint(), to.id(), new Wrapping(dialling, postage));
        table.add(link);
        counters.dials++;
        link.sendSoon();
        return link;
    }

    private boolean dispatch(Endpoint from, byte[] packet, int length) throws Malformed {
        if (length < Packets.COOKIE_PACKET_SIZE || length > Packets.MAX_SIZE) return false;
        int type = packet[0];
        boolean transport = Packets.isTransport(type);
        boolean fromDialler = transport ? (type & Packets.FROM_DIALLER) != 0 : type == Packets.INITIATION;
        LinkEnd link = table.find(Packets.id(packet), !fromDialler);
        if (link != null && !link.endpoint().equals(from)) return false;
        if (type == Packets.INITIATION && length >= Packets.INITIATION_SIZE) {
            if (link == null) link = answer(from, packet);
            return link != null && link.onInitiation(packet, length);
        }
        if (link == null) return false;
        return switch (type) {
            case Packets.RESPONSE -> length >= Packets.RESPONSE_SIZE && link.onResponse(packet, length);
            case Packets.COOKIE -> link.onCookie(packet);
            default -> transport && link.onTransport(packet, 0, length);
        };
    }

    private @Nullable LinkEnd answer(Endpoint from, byte[] initiation) throws Malformed {
        if (!doorman.isForUs(initiation) || gate.remembers(Packets.id(initiation))) return null;
        if (!doorman.admit(from, initiation)) return null;
        LinkEnd link = responder.answer(from, initiation);
        if (!table.makeRoom()) {
            counters.handshakesRefused++;
            return null;
        }
        table.add(link);
        counters.answers++;
        return link;
    }
}
