package org.hollowmere.core.tunnel;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.hollowmere.core.time.Timers;

/**
 * Items on their way into a tunnel. They are packed at the last moment, so the busier the tunnel, the fuller its cells.
 * Their sources take turns, a cell at a time, so that one which floods the tunnel delays only itself.
 */
final class CellPacker {
    private record Item(byte[] bytes, long since) {}

    private static final class Source {
        final long name;
        final ArrayDeque<Item> items = new ArrayDeque<>(2);
        long inLineSince;

        Source(long name, long now) {
            this.name = name;
            this.inLineSince = now;
        }
    }

    private final Timers timers;
    private final CellSender sender;
    private final CellFormat format;
    private final Consumer<byte[]> emit;
    /** Those that have something waiting, the next to be served first. */
    private final LinkedHashMap<Long, Source> line = new LinkedHashMap<>(2);

    private int bytes;
    private int items;
    private boolean flushDue;

    /** {@code emit} turns a payload, padded with zeros, into a cell for {@code sender}. */
    CellPacker(Timers timers, CellSender sender, CellFormat format, Consumer<byte[]> emit) {
        this.timers = timers;
        this.sender = sender;
        this.format = format;
        this.emit = emit;
    }

    void add(long source, byte[] item) {
        line.computeIfAbsent(source, name -> new Source(name, timers.now()))
                .items
                .add(new Item(item, timers.now()));
        bytes += item.length;
        items++;
        flushSoon();
    }

    int cellsWaiting() {
        return Math.ceilDiv(bytes, format.maxPayload());
    }

    int itemsWaiting() {
        return items;
    }

    int itemsWaiting(long source) {
        Source waiting = line.get(source);
        return waiting == null ? 0 : waiting.items.size();
    }

    /** How long a source's oldest item has waited, or a turn takes if that is longer. */
    long waitMillis(long source) {
        if (line.isEmpty()) return 0;
        Source waiting = line.get(source);
        long since = next().inLineSince;
        return timers.now() - (waiting == null ? since : Math.min(since, waiting.items.element().since));
    }

    void flushSoon() {
        if (flushDue || line.isEmpty()) return;
        flushDue = true;
        timers.defer(this::flush);
    }

    void clear() {
        line.clear();
        bytes = 0;
        items = 0;
    }

    private void flush() {
        flushDue = false;
        while (!line.isEmpty() && sender.hasRoom()) emit.accept(pack());
    }

    private byte[] pack() {
        byte[] payload = new byte[format.maxPayload()];
        Source first = next();
        int used = 0;
        while (!line.isEmpty() && used + next().items.element().bytes.length <= format.maxPayload()) {
            Source source = next();
            byte[] item = source.items.remove().bytes;
            System.arraycopy(item, 0, payload, used, item.length);
            used += item.length;
            items--;
            if (source.items.isEmpty()) line.remove(source.name);
        }
        bytes -= used;
        if (!first.items.isEmpty()) {
            first.inLineSince = timers.now();
            line.putLast(first.name, first);
        }
        return Arrays.copyOf(payload, format.payloadFor(used));
    }

    private Source next() {
        return line.values().iterator().next();
    }
}
