package org.hollowmere.core.link;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.testing.Seeds;

/** A few routers' links on an unreliable network, in virtual time. */
final class Network {
    final Crypto crypto = new SodiumCrypto();
    final SplittableRandom random = new SplittableRandom(Seeds.of(1));

    /** Every packet that was sent, whatever became of it. */
    final List<Packet> log = new ArrayList<>();

    long now = 1_000_000;
    int delay = 50;
    int jitter;
    MemoryPlan memory = MemoryPlan.SHIPPED;
    double loss;
    double duplication;
    Predicate<Packet> drop = _ -> false;

    private final List<Node> nodes = new ArrayList<>();
    private final PriorityQueue<Arrival> arrivals =
            new PriorityQueue<>(Comparator.comparingLong(Arrival::at).thenComparingLong(Arrival::order));
    private long order;

    record Packet(long sentAt, Endpoint from, Endpoint to, byte[] bytes) {}

    private record Arrival(long at, long order, Packet packet, boolean pastDownlink) {}

    Node add() {
        return add(100_000);
    }

    Node add(int upKbit) {
        var node = new Node(this, Endpoint.ipv4(0x0a000001 + nodes.size(), 7000), Seed.generate(random), upKbit);
        nodes.add(node);
        return node;
    }

    void send(Node from, Endpoint to, byte[] bytes, int length) {
        var packet = new Packet(now, from.endpoint, to, Arrays.copyOf(bytes, length));
        log.add(packet);
        long leavesAt = from.uplink.pass(now, length, random);
        if (leavesAt == Line.DROPPED || drop.test(packet) || random.nextDouble() < loss) return;
        do {
            arrivals.add(new Arrival(leavesAt + delay + random.nextInt(jitter + 1), order++, packet, false));
        } while (random.nextDouble() < duplication);
    }

    /** Delivers a packet in the next millisecond, as an attacker could. */
    void inject(Endpoint from, Endpoint to, byte[] bytes) {
        arrivals.add(new Arrival(now, order++, new Packet(now, from, to, bytes), true));
    }

    void run(long millis) {
        for (long end = now + millis; now < end; now++) step();
    }

    /** Says how long it took. */
    long runUntil(BooleanSupplier done) {
        long start = now;
        for (step(); !done.getAsBoolean(); step()) {
            if (++now - start > 120_000) throw new AssertionError("it never happened");
        }
        return now - start;
    }

    List<Packet> sentBy(Node node) {
        return log.stream().filter(packet -> packet.from.equals(node.endpoint)).toList();
    }

    private void step() {
        while (!arrivals.isEmpty() && arrivals.element().at <= now) {
            Arrival arrival = arrivals.remove();
            for (Node node : nodes) {
                if (node.endpoint.equals(arrival.packet.to)) deliver(arrival, node);
            }
        }
        for (Node node : nodes) node.turn();
    }

    private void deliver(Arrival arrival, Node to) {
        if (arrival.pastDownlink) {
            to.socket.add(arrival.packet);
            return;
        }
        long at = to.downlink.pass(now, arrival.packet.bytes.length, random);
        if (at != Line.DROPPED) arrivals.add(new Arrival(at, order++, arrival.packet, true));
    }
}
