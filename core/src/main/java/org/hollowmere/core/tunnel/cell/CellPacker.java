package org.hollowmere.core.tunnel.cell;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.hollowmere.core.flow.FairQueue;
import org.hollowmere.core.flow.Overtaking;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * Queues items for a tunnel, and packs them into cells only when a cell can be sent, so a busier tunnel has fuller
 * cells. The items' sources share a {@link FairQueue}, so that one which floods the tunnel delays only itself.
 * An item that is alone, and can leave in its own turn, never enters that queue.
 */
public final class CellPacker {
    // What the heap needs beyond the items' bytes.
    private static final int ITEM_OVERHEAD = 56;
    private static final int SOURCE_OVERHEAD = 200;

    private record Item(byte[] bytes, long since) {}

    private static final class Source {
        final long id;
        final ArrayDeque<Item> waiting = new ArrayDeque<>(2);
        final FairQueue.Flow<Source> flow = new FairQueue.Flow<>(this);

        Source(long id) {
            this.id = id;
        }
    }

    private final Timers timers;
    private final CellSender sender;
    private final CellFormat format;
    private final Consumer<byte[]> emit;
    private final Map<Long, Source> sources = new HashMap<>(2);
    private final FairQueue<Source> scheduler;

    private final Runnable flush = this::flush;

    /** The only item, from when it is added until a second is, or the turn ends. */
    private byte @Nullable [] lone;

    private long loneSource;
    private final Overtaking overtaking = new Overtaking();
    private int bytes;
    private int items;
    private boolean flushDue;

    /** {@code emit} turns a payload, padded with zeros, into a cell for {@code sender}. */
    public CellPacker(Timers timers, CellSender sender, CellFormat format, Consumer<byte[]> emit) {
        this.timers = timers;
        this.sender = sender;
        this.format = format;
        this.emit = emit;
        this.scheduler = new FairQueue<>(timers, format.maxPayload(), idle -> sources.remove(idle.id));
    }

    public void add(long sourceId, byte[] item) {
        if (!CellFormat.isShort(item.length)) overtaking.onLongPacket();
        if (items == 0) {
            lone = item;
            loneSource = sourceId;
        } else {
            enqueueLone();
            enqueue(sourceId, item);
        }
        bytes += item.length;
        items++;
        flushSoon();
    }

    public int cellsWaiting() {
        return Math.ceilDiv(bytes, format.maxPayload());
    }

    public long heapBytes() {
        return bytes + (long) items * ITEM_OVERHEAD + (long) (isQueueing() ? sources.size() : items) * SOURCE_OVERHEAD;
    }

    public int itemsWaiting() {
        return items;
    }

    public int itemsWaiting(long sourceId) {
        if (!isQueueing()) return sourceId == loneSource ? items : 0;
        Source source = sources.get(sourceId);
        return source == null ? 0 : source.waiting.size();
    }

    /** How long a source's oldest item has waited, or the length of a round of the fair queue if that is longer. */
    public long waitMillis(long sourceId) {
        if (!isQueueing()) return 0;
        Source source = sources.get(sourceId);
        Item oldest = source == null ? null : source.waiting.peek();
        return Math.max(scheduler.roundMillis(), oldest == null ? 0 : timers.now() - oldest.since);
    }

    public void flushSoon() {
        if (flushDue || items == 0) return;
        flushDue = true;
        timers.defer(flush);
    }

    public void clear() {
        scheduler.clear();
        sources.clear();
        lone = null;
        bytes = 0;
        items = 0;
    }

    private boolean isQueueing() {
        return items > 0 && lone == null;
    }

    private void enqueueLone() {
        if (lone != null) enqueue(loneSource, lone);
        lone = null;
    }

    private void enqueue(long sourceId, byte[] item) {
        Source source = sources.computeIfAbsent(sourceId, Source::new);
        Item first = source.waiting.peek();
        // One that overtakes takes on the age of the queue, which is measured at its head.
        if (first != null && overtakes(item, first)) source.waiting.addFirst(new Item(item, first.since));
        else source.waiting.add(new Item(item, timers.now()));
        scheduler.setActive(source.flow, true);
    }

    private boolean overtakes(byte[] item, Item first) {
        return CellFormat.isShort(item.length)
                && !CellFormat.isShort(first.bytes.length)
                && first.since < timers.now()
                && overtaking.take();
    }

    private void flush() {
        flushDue = false;
        while (items > 0 && sender.hasRoom()) emit.accept(lone == null ? pack() : packLone(lone));
        enqueueLone();
    }

    private byte[] packLone(byte[] item) {
        lone = null;
        items = 0;
        bytes = 0;
        return Arrays.copyOf(item, format.payloadFor(item.length));
    }

    private byte[] pack() {
        byte[] payload = new byte[format.maxPayload()];
        int used = 0;
        for (FairQueue.Flow<Source> flow; (flow = scheduler.next()) != null; ) {
            ArrayDeque<Item> waiting = flow.owner().waiting;
            if (used + waiting.element().bytes.length > payload.length) break;
            byte[] item = waiting.remove().bytes;
            System.arraycopy(item, 0, payload, used, item.length);
            used += item.length;
            items--;
            scheduler.onSent(flow, item.length);
            scheduler.setActive(flow, !waiting.isEmpty());
        }
        bytes -= used;
        return Arrays.copyOf(payload, format.payloadFor(used));
    }
}
