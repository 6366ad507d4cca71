package org.hollowmere.core.tunnel.relay;

import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellSender;
import org.hollowmere.core.tunnel.cell.CreditWindow;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/**
 * A relay's {@link CreditWindow}. Cells beyond the reservation can wait long for a full line, and hold all of a tunnel's
 * credit meanwhile. The hop before must not end the tunnel for that, so it gets credit for one more cell in time. That
 * cell is within the reservation, and overtakes the others.
 */
final class HopCredit {
    private static final long MAX_WAIT_MILLIS = CellSender.STALL_MILLIS / 2;

    private final CreditWindow window;
    private final Timer starved;
    private boolean closed;

    HopCredit(Timers timers, CreditWindow window) {
        this.window = window;
        starved = timers.timer(() -> {
            window.grantOne();
            watch();
        });
    }

    boolean admit() {
        boolean admitted = window.admit();
        watch();
        return admitted;
    }

    void onDeparted() {
        if (closed) return;
        window.onDeparted();
        watch();
    }

    void onReturned(WireReader in) throws Malformed {
        window.onReturned(in);
        watch();
    }

    int size() {
        return window.size();
    }

    void onMemoryFreed() {
        if (closed || !window.isSpent()) return;
        window.adjust();
        watch();
    }

    void close() {
        closed = true;
        starved.cancel();
    }

    private void watch() {
        if (!window.isSpent()) starved.cancel();
        else if (!starved.isSet()) starved.after(MAX_WAIT_MILLIS);
    }
}
