package org.hollowmere.lab.bench;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.Harness;
import org.hollowmere.node.RouterLoop;

/** Puts one real router behind its line and NAT, and the scenario's delay and loss. */
final class EmulatedLine implements Harness {
    private final SharedScenarioState sharedState;
    private final long startedAt = Deadline.monotonicClock();
    private final NetworkEmulator emulator;
    private final NatEmulator nat;
    private final StopProbe probe;

    EmulatedLine(SharedScenarioState sharedState, int router, RandomGenerator random) {
        this.sharedState = sharedState;
        emulator = new NetworkEmulator(sharedState, router, random);
        probe = new StopProbe(sharedState, router);
        nat = new NatEmulator(sharedState, router, random);
    }

    @Override
    public PacketSink outgoing(PacketSink socket, RouterLoop loop) {
        return (to, packet, length) -> {
            int receiver = sharedState.router(to);
            // Routers that join from outside the scenario have private addresses.
            if (receiver < 0 && Internet.PUBLIC.mayDial(to)) return;
            long now = loop.now() - startedAt;
            byte[] copy = StopProbe.room(nat.wrap(now, to, packet, length));
            Endpoint real = receiver < 0 ? to : sharedState.endpoint(receiver);
            long delay = emulator.send(now, receiver, length);
            long due = loop.now() + delay;
            Runnable send = () -> {
                StopProbe.stamp(copy, due);
                socket.send(real, copy, copy.length);
            };
            if (delay == 0) send.run();
            else if (delay != NetworkEmulator.LOST) loop.after(delay, send);
        };
    }

    @Override
    public PacketSink incoming(PacketSink inside, RouterLoop loop) {
        PacketSink translated =
                (from, packet, length) -> nat.unwrap(loop.now() - startedAt, from, packet, length, inside);
        // Timers with the same deadline run in any order, so a queue keeps the packets in order.
        Queue<Runnable> onDownlink = new ArrayDeque<>();
        return (from, packet, whole) -> {
            boolean stamped = whole >= StopProbe.FROM + StopProbe.STAMP;
            int length = stamped ? whole - StopProbe.STAMP : whole;
            long late = stamped ? java.nio.ByteBuffer.wrap(packet).getLong(length) : 0;
            long sentAt = stamped ? java.nio.ByteBuffer.wrap(packet).getLong(length + 8) : 0;
            long readAt = System.nanoTime();
            probe.onAny();
            long delay = emulator.receive(loop.now() - startedAt, nat.payloadLength(from, length));
            if (delay == 0 && onDownlink.isEmpty()) {
                if (stamped) probe.onGiven(late, sentAt, readAt, loop);
                translated.send(from, packet, length);
            } else if (delay != NetworkEmulator.LOST) {
                byte[] copy = Arrays.copyOf(packet, length);
                onDownlink.add(() -> {
                    if (stamped) probe.onGiven(late, sentAt, readAt, loop);
                    translated.send(from, copy, length);
                });
                loop.after(delay, () -> onDownlink.remove().run());
            }
        };
    }
}
