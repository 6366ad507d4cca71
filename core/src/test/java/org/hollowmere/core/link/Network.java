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
import org.hollowmere.core.wire.Endpoint;

/** A few routers' links on an unreliable network, in virtual time. */
final class Network {
    private static final int LINE_QUEUE_MILLIS = 200;

    final Crypto crypto = new SodiumCrypto();
    final SplittableRandom random = new SplittableRandom(1);

    /** Every packet that was sent, whatever became of it. */
    final List<Packet> log = new ArrayList<>();

    long now = 1_000_000;
    int delay = 50;
    int jitter;
    double loss;
    double duplication;
    Predicate<Packet> drop = _ -> false;
    int overflows;

    private final List<Node> nodes = new ArrayList<>();
    private final PriorityQueue<Arrival> arrivals =
            new PriorityQueue<>(Comparator.comparingLong(Arrival::at).thenComparingLong(Arrival::order));
    private long order;

    record Packet(long sentAt, Endpoint from, Endpoint to, byte[] bytes) {}

    private record Arrival(long at, long order, Packet packet) {}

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
        double start = Math.max((double) now, from.lineBusyUntil);
        if (start - now > LINE_QUEUE_MILLIS) {
            overflows++;
            return;
        }
        from.lineBusyUntil = start + (length + 28) * 8.0 / from.lineKbit;
        if (drop.test(packet) || random.nextDouble() < loss) return;
        do {
            arrivals.add(new Arrival((long) from.lineBusyUntil + delay + random.nextInt(jitter + 1), order++, packet));
        } while (random.nextDouble() < duplication);
    }

    /** Delivers a packet in the next millisecond, as an attacker could. */
    void inject(Endpoint from, Endpoint to, byte[] bytes) {
        arrivals.add(new Arrival(now, order++, new Packet(now, from, to, bytes)));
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
            Packet packet = arrivals.remove().packet;
            for (Node node : nodes) {
                if (node.endpoint.equals(packet.to)) node.socket.add(packet);
            }
        }
        for (Node node : nodes) node.turn();
    }
}
