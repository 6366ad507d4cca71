package org.hollowmere.lab.bench;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.lab.bench.SharedScenarioState.Column;
import org.hollowmere.lab.line.NatTable;
import org.hollowmere.lab.scenario.SeededRandom;
import org.jspecify.annotations.Nullable;

/**
 * Emulates one router's NAT, and its view of the other routers' NATs. A process has one real socket, so a router that
 * roams or is behind a symmetric NAT is shown to its peers at {@linkplain SharedScenarioState#translated virtual
 * endpoints}. The harnesses at both ends rewrite addresses, and name the virtual endpoints in a packet trailer that
 * does not count against any line's bandwidth.
 */
final class NatEmulator {
    /** The sender's roaming count and port, and then the receiver's. */
    static final int TRAILER = 6;

    private static final int HALF = TRAILER / 2;

    private final SharedScenarioState sharedState;
    private final int router;
    private final RandomGenerator random;
    private final @Nullable NatTable table;
    private int moves;
    private double nextMoveAt;

    NatEmulator(SharedScenarioState sharedState, int router, RandomGenerator random) {
        this.sharedState = sharedState;
        this.router = router;
        this.random = random;
        this.table = sharedState.is(router, Column.NAT)
                ? new NatTable(sharedState.endpoint(router).port(), sharedState.is(router, Column.SYMMETRIC))
                : null;
        this.nextMoveAt = untilNextMove();
    }

    /** A copy of an outgoing packet, as it must go to the receiver's real socket. */
    byte[] wrap(long now, Endpoint to, byte[] packet, int length) {
        // It leaves from a new port, so its receiver takes it for a packet from outside the scenario.
        if (DialBack.is(packet, length)) return Arrays.copyOf(packet, length);
        roam(now);
        int port = table == null ? sharedState.endpoint(router).port() : table.map(now, to);
        if (!hasTrailer(sharedState.router(to))) return Arrays.copyOf(packet, length);
        return new WireWriter(length + TRAILER)
                .bytes(Arrays.copyOf(packet, length))
                .u8(moves)
                .u16(port)
                .u8(SharedScenarioState.moveOf(to))
                .u16(to.port())
                .toBytes();
    }

    /** The length of the router's own part of a packet from a real socket. */
    int payloadLength(Endpoint from, int length) {
        return hasTrailer(sharedState.router(from)) ? length - TRAILER : length;
    }

    /** Hands {@code inside} a packet from a real socket, if the NAT lets it through. */
    void unwrap(long now, Endpoint from, byte[] packet, int length, PacketSink inside) {
        roam(now);
        int peer = sharedState.router(from);
        int end = payloadLength(from, length);
        Endpoint own = sharedState.endpoint(router);
        Endpoint source = end == length ? from : endpointIn(packet, end, peer);
        Endpoint target = end == length ? own : endpointIn(packet, end + HALF, router);
        boolean ours =
                end == length || !sharedState.isTranslated(router) || SharedScenarioState.moveOf(target) == moves;
        if (ours && (table == null || table.admits(now, source, target.port()))) inside.send(source, packet, end);
    }

    private Endpoint endpointIn(byte[] packet, int at, int owner) {
        if (!sharedState.isTranslated(owner)) return sharedState.endpoint(owner);
        return SharedScenarioState.translated(
                owner, packet[at] & 0xff, (packet[at + 1] & 0xff) << 8 | (packet[at + 2] & 0xff));
    }

    /** A router from outside the scenario has no harness, so its packets have no trailer. */
    private boolean hasTrailer(int peer) {
        return peer >= 0 && (sharedState.isTranslated(router) || sharedState.isTranslated(peer));
    }

    private void roam(long now) {
        while (table != null && nextMoveAt <= (double) now) {
            moves = (moves + 1) % SharedScenarioState.NO_MOVE;
            table.clear();
            nextMoveAt += untilNextMove();
        }
    }

    private double untilNextMove() {
        return sharedState.real(router, Column.ROAM_EVERY_MILLIS) * SeededRandom.exponential(random);
    }
}
