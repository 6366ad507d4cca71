package org.hollowmere.lab.sim;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.lab.line.NatTable;
import org.hollowmere.lab.line.Shaper;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.SeededRandom;
import org.jspecify.annotations.Nullable;

/** One machine's place on the network: its line, its NAT, and the packets that are about to reach it. */
final class Socket {
    /** Nobody sends to it, so no NAT has a mapping for it. */
    private static final int NEW_PORT = 1_023;

    private final int router;
    private final Line line;
    private final Addresses addresses;
    private final Wires wires;
    private final RandomGenerator random;
    private final Shaper uplink;
    private final Shaper downlink;
    private final @Nullable NatTable nat;
    private final ArrayDeque<Addresses.Move> moves;
    /** Packets that are on the downlink, or through it and not yet read. */
    private final ArrayDeque<Packet> incoming = new ArrayDeque<>();

    private Endpoint publicEndpoint;
    private long sent;
    private long sentBytes;
    /** Packets that have not reached the downlink, in the order in which they will. */
    private @Nullable Packet arrivals;

    Socket(int router, Line line, Addresses addresses, Wires wires, SeededRandom seededRandom, RandomGenerator random) {
        this.router = router;
        this.line = line;
        this.addresses = addresses;
        this.wires = wires;
        this.random = random;
        this.uplink = new Shaper(line.quality(), seededRandom, router, Shaper.Direction.UP);
        this.downlink = new Shaper(line.quality(), seededRandom, router, Shaper.Direction.DOWN);
        this.nat = line.hasNat() ? new NatTable(Addresses.PORT, line.nat() == Line.Nat.SYMMETRIC) : null;
        this.moves = new ArrayDeque<>(addresses.moves(router));
        this.publicEndpoint = addresses.first(router);
    }

    /**
     * The packet is ready at {@code readyAt}, in the iteration that began at {@code now}. False if the queue was full.
     */
    boolean send(long now, double readyAt, Endpoint to, byte[] bytes, int length, PacketQueue packetQueue) {
        if (length > Packet.MAX_LENGTH) throw new IllegalArgumentException("a packet of " + length + " bytes");
        sentBytes += length + Line.IP_AND_UDP_HEADERS;
        double leavesAt = uplink.pass(readyAt, length, wires.upKbit(router, line.upKbit()));
        if (leavesAt < 0) return leavesAt != Shaper.QUEUE_FULL;
        int receiver = addresses.owner(to);
        if (receiver < 0) return true;
        Endpoint source =
                DialBack.is(bytes, length) ? new Endpoint(0, publicEndpoint.low(), NEW_PORT) : translate(now, to);
        double journey = wires.journey(router, receiver, random);
        if (journey == Wires.LOST) return true;
        Packet packet = packetQueue.blank();
        System.arraycopy(bytes, 0, packet.bytes, 0, length);
        packet.length = length;
        packet.source = source;
        packet.target = to;
        packet.from = router;
        packet.to = receiver;
        packet.serial = sent++;
        packet.arrivesAt = Math.max(now + 1, Math.round(leavesAt + journey));
        packetQueue.post(packet, now);
        return true;
    }

    /** All that was offered to the uplink, with the headers of IP and UDP. */
    long sentBytes() {
        return sentBytes;
    }

    /** Takes a packet that reaches the downlink in the coming window, or later. */
    void expect(Packet packet) {
        Packet before = null;
        Packet after = arrivals;
        for (; after != null && after.isBefore(packet); after = after.next) before = after;
        packet.next = after;
        if (before == null) arrivals = packet;
        else before.next = packet;
    }

    /** Puts on the downlink whatever reaches it before {@code end}. All of that must have been expected by now. */
    void admitUntil(long end, PacketQueue packetQueue) {
        while (arrivals != null && arrivals.arrivesAt < end) {
            Packet packet = arrivals;
            arrivals = packet.next;
            double leavesAt = downlink.pass((double) packet.arrivesAt, packet.length, line.downKbit());
            packet.arrivesAt = Math.round(leavesAt);
            if (leavesAt < 0) packetQueue.recycle(packet);
            else incoming.add(packet);
        }
    }

    /** When the next packet can be read, or else when one must be admitted. */
    long nextArrival() {
        long admitAt = arrivals == null ? Timers.NEVER : arrivals.arrivesAt;
        return incoming.isEmpty() ? admitAt : Math.min(admitAt, incoming.element().arrivesAt);
    }

    /** Loses the packets that have arrived behind the first {@code room}, as a full receive buffer does. */
    void overflow(long now, int room) {
        if (incoming.size() <= room) return;
        int arrived = 0;
        for (int left = incoming.size(); left > 0; left--) {
            Packet packet = incoming.remove();
            if (packet.arrivesAt > now || ++arrived <= room) incoming.add(packet);
        }
    }

    /** The next packet that has arrived and that the NAT lets through. */
    @Nullable
    Packet receive(long now, PacketQueue packetQueue) {
        while (!incoming.isEmpty() && incoming.element().arrivesAt <= now) {
            Packet packet = incoming.remove();
            if (isForUs(now, packet)) return packet;
            packetQueue.recycle(packet);
        }
        return null;
    }

    private Endpoint translate(long now, Endpoint peer) {
        if (nat == null) return publicEndpoint;
        roam(now, nat);
        int port = nat.map(now, peer);
        return port == publicEndpoint.port() ? publicEndpoint : new Endpoint(0, publicEndpoint.low(), port);
    }

    private boolean isForUs(long now, Packet packet) {
        if (nat == null) return packet.target.port() == publicEndpoint.port();
        roam(now, nat);
        return packet.target.low() == publicEndpoint.low() && nat.admits(now, packet.source, packet.target.port());
    }

    private void roam(long now, NatTable table) {
        while (!moves.isEmpty() && moves.element().at() <= now) {
            publicEndpoint = moves.remove().endpoint();
            table.clear();
        }
    }
}
