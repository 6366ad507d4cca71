package org.hollowmere.core.router;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** A router whose core is shared: it runs only now and then, and its packets wait in the socket meanwhile. */
public final class LateTurns implements VirtualNetwork.Resident {
    private final VirtualNetwork network;
    private final Machine machine;
    private final LongSupplier gapMillis;
    private final ArrayDeque<VirtualNetwork.Packet> unread = new ArrayDeque<>();
    private long nextTurnAt;

    private LateTurns(VirtualNetwork network, Machine machine, LongSupplier gapMillis) {
        this.network = network;
        this.machine = machine;
        this.gapMillis = gapMillis;
    }

    /** It lasts until the machine is settled at its address again. */
    public static void impose(VirtualNetwork network, Machine machine, LongSupplier gapMillis) {
        network.settle(machine.endpoint, new LateTurns(network, machine, gapMillis));
    }

    @Override
    public void hear(VirtualNetwork.Packet packet) {
        unread.add(packet);
    }

    @Override
    public void turn() {
        if (network.now() < nextTurnAt) return;
        while (!unread.isEmpty()) machine.hear(unread.remove());
        machine.turn();
        nextTurnAt = network.now() + gapMillis.getAsLong();
    }
}
