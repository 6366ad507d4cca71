package org.hollowmere.lab.sim;

import com.carrotsearch.hppc.IntLongHashMap;
import java.util.random.RandomGenerator;
import org.hollowmere.core.time.Timers;
import org.hollowmere.lab.scenario.Scenario.Line;
import org.jspecify.annotations.Nullable;

/** One machine's place on the network: its uplink's queue, its NAT, and the packets that are about to reach it. */
final class Socket {
    static final int MAX_QUEUE_MILLIS = 200;

    private static final int IP_AND_UDP_HEADERS = 28;
    private static final long NAT_MILLIS = 30_000;
    private static final int MIN_NAT_SWEEP = 64;

    private final int router;
    private final int upKbit;
    private final Wires wires;
    private final RandomGenerator random;
    /** Until when each peer is heard; absent without NAT. */
    private final @Nullable IntLongHashMap natHoles;

    private int natSweepAt = MIN_NAT_SWEEP;
    private double uplinkBusyUntil;
    private long sent;
    private @Nullable Packet arrivals;

    Socket(int router, Line line, Wires wires, RandomGenerator random) {
        this.router = router;
        this.upKbit = line.upKbit();
        this.wires = wires;
        this.random = random;
        this.natHoles = line.nat() ? new IntLongHashMap() : null;
    }

    /** False if the uplink's queue was full. */
    boolean send(long now, int to, byte[] bytes, int length, Postbag postbag) {
        if (length > Packet.MAX_LENGTH) throw new IllegalArgumentException("a packet of " + length + " bytes");
        double leavesAt = Math.max((double) now, uplinkBusyUntil)
                + 8.0 * (length + IP_AND_UDP_HEADERS) / wires.upKbit(router, upKbit);
        if (leavesAt > (double) (now + MAX_QUEUE_MILLIS)) return false;
        uplinkBusyUntil = leavesAt;
        if (to < 0) return true;
        openNat(now, to);
        double journey = wires.journey(router, to, random);
        if (journey == Wires.LOST) return true;
        Packet packet = postbag.blank();
        System.arraycopy(bytes, 0, packet.bytes, 0, length);
        packet.length = length;
        packet.from = router;
        packet.to = to;
        packet.serial = sent++;
        packet.arrivesAt = Math.max(now + 1, Math.round(leavesAt + journey));
        postbag.post(packet);
        return true;
    }

    /** Takes a packet that arrives in the coming window. */
    void expect(Packet packet) {
        Packet before = null;
        Packet after = arrivals;
        for (; after != null && after.isBefore(packet); after = after.next) before = after;
        packet.next = after;
        if (before == null) arrivals = packet;
        else before.next = packet;
    }

    long nextArrival() {
        return arrivals == null ? Timers.NEVER : arrivals.arrivesAt;
    }

    /** The next packet that has arrived and that the NAT lets through. */
    @Nullable
    Packet receive(long now, Postbag postbag) {
        while (arrivals != null && arrivals.arrivesAt <= now) {
            Packet packet = arrivals;
            arrivals = packet.next;
            if (natHoles == null || natHoles.getOrDefault(packet.from, -1) >= now) return packet;
            postbag.recycle(packet);
        }
        return null;
    }

    private void openNat(long now, int peer) {
        if (natHoles == null) return;
        natHoles.put(peer, now + NAT_MILLIS);
        if (natHoles.size() < natSweepAt) return;
        natHoles.removeAll((int _, long until) -> until < now);
        natSweepAt = Math.max(MIN_NAT_SWEEP, 2 * natHoles.size());
    }
}
