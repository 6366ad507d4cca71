package org.hollowmere.core.tunnel;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.hollowmere.core.time.Timers;

/**
 * Items on their way into a tunnel. They are packed at the last moment, so the busier the tunnel, the fuller its cells.
 */
final class CellPacker {
    private record Item(byte[] bytes, long since) {}

    private final Timers timers;
    private final CellSender sender;
    private final int payloadSize;
    private final Consumer<byte[]> emit;
    private final ArrayDeque<Item> items = new ArrayDeque<>(2);
    private int bytes;
    private boolean flushDue;

    /** {@code emit} turns a payload, padded with zeros, into a cell for {@code sender}. */
    CellPacker(Timers timers, CellSender sender, int payloadSize, Consumer<byte[]> emit) {
        this.timers = timers;
        this.sender = sender;
        this.payloadSize = payloadSize;
        this.emit = emit;
    }

    void add(byte[] item) {
        items.add(new Item(item, timers.now()));
        bytes += item.length;
        flushSoon();
    }

    int cellsWaiting() {
        return Math.ceilDiv(bytes, payloadSize);
    }

    long oldestWaitMillis() {
        return items.isEmpty() ? 0 : timers.now() - items.element().since;
    }

    void flushSoon() {
        if (flushDue || items.isEmpty()) return;
        flushDue = true;
        timers.defer(this::flush);
    }

    void clear() {
        items.clear();
        bytes = 0;
    }

    private void flush() {
        flushDue = false;
        while (!items.isEmpty() && sender.hasRoom()) {
            byte[] payload = new byte[payloadSize];
            int used = 0;
            while (!items.isEmpty() && used + items.element().bytes.length <= payloadSize) {
                byte[] item = items.remove().bytes;
                System.arraycopy(item, 0, payload, used, item.length);
                used += item.length;
            }
            bytes -= used;
            emit.accept(payload);
        }
    }
}
