package org.hollowmere.core.router;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;

/**
 * Carries the packets that a relay sends to itself, as when it is both a datagram's endpoint and its gateway. Many home routers do not
 * turn a packet for their own public address round (hairpinning). The link's window bounds how many wait.
 */
final class Loopback implements PacketSink {
    private record Packet(Endpoint address, byte[] bytes) {}

    private final Timers timers;
    private final PacketSink receiver;
    private final Timer delivery;
    private final ArrayDeque<Packet> waiting = new ArrayDeque<>(0);

    Loopback(Timers timers, PacketSink receiver) {
        this.timers = timers;
        this.receiver = receiver;
        delivery = timers.timer(this::deliver);
    }

    /** It arrives in a later turn, so that an exchange with itself cannot keep one from ending. */
    @Override
    public void send(Endpoint own, byte[] packet, int length) {
        waiting.add(new Packet(own, Arrays.copyOf(packet, length)));
        delivery.noLaterThan(timers.now() + 1);
    }

    private void deliver() {
        for (int left = waiting.size(); left > 0; left--) {
            Packet packet = waiting.remove();
            receiver.send(packet.address, packet.bytes, packet.bytes.length);
        }
    }
}
