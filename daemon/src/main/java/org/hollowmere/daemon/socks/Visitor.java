package org.hollowmere.daemon.socks;

import java.util.BitSet;
import org.hollowmere.daemon.bytes.ByteDestination;

/** The destination from which one site is visited under one login, and what it has learnt of that site. */
final class Visitor {
    final ByteDestination byteDestination;
    long lastBusy;
    private final BitSet openPorts = new BitSet();

    Visitor(ByteDestination byteDestination) {
        this.byteDestination = byteDestination;
    }

    /** Whether the last connection to this port was accepted. */
    boolean wasOpen(int port) {
        return openPorts.get(port);
    }

    void onOutcome(int port, boolean accepted) {
        openPorts.set(port, accepted);
    }
}
