package org.hollowmere.core.tunnel.cell;

import java.util.LinkedHashMap;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes one outbound tunnel's delivery instructions. A lease is two thirds as long as a receipt, so a busy tunnel
 * stores its leases in a table at the endpoint and then refers to them by index, as with HPACK's dynamic table (RFC
 * 7541). Eight receipts then share a cell instead of five. Floodfills that get short requests are stored too, so that a
 * round of renewals fits one cell. {@link InstructionDecoder} is the other half.
 */
public final class InstructionEncoder {
    /**
     * Cells overtake one another, so an entry is replaced only after it has been unused for this long. A tunnel that
     * delays a cell by as much is given up anyway. It also keeps a tunnel's indexes within 16 bits.
     */
    static final long IDLE_MILLIS = 20_000;

    private static final int NONE = -1;

    /**
     * A lease is stored again at every so many uses. Otherwise the datagrams that overtake its cell could use up all of
     * the endpoint's credit, and the cell that they wait for could not follow.
     */
    static final int USES_PER_STORE = 64;

    private record Entry(int index, long usedAt, int uses, @Nullable Contact floodfill, long storedAt) {}

    private final int capacity;
    /** By target, least recently used first. */
    private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>(0);

    public InstructionEncoder(RateClass rateClass) {
        capacity = InstructionDecoder.entriesFor(rateClass);
    }

    /**
     * Returns the shortest form of an instruction that the endpoint can read.
     *
     * @param target the delivery's {@link DeliveryInstruction#target}, which identifies its lease
     * @param mayStore whether a lease that is not in the table is worth its memory at both ends
     */
    public byte[] encode(DeliveryInstruction delivery, long target, boolean mayStore, long now) {
        byte[] datagram = delivery.bytes();
        if (delivery.leaseId() == DeliveryInstruction.TO_FLOODFILL) return encodeRequest(delivery, target, now);
        if (datagram.length != CellFormat.SMALL_DATAGRAM) return delivery.toBytes();
        Entry stored = entries.get(target);
        int index = stored != null ? stored.index : mayStore ? takeIndex(now) : NONE;
        if (index == NONE) return delivery.toBytes();
        int uses = stored == null ? 0 : (stored.uses + 1) % USES_PER_STORE;
        entries.putLast(target, new Entry(index, now, uses, null, now));

        var out = new WireWriter(DeliveryInstruction.MAX_HEADER + datagram.length);
        out.u8(uses == 0 ? DeliveryInstruction.STORE : DeliveryInstruction.INDEXED)
                .u16(index);
        if (uses == 0) delivery.to().write(out).i64(delivery.leaseId());
        return out.bytes(datagram).toBytes();
    }

    /** A request never waits for its floodfill, so it goes by index only once the first store can no longer be overtaken. */
    private byte[] encodeRequest(DeliveryInstruction delivery, long target, long now) {
        byte[] request = delivery.bytes();
        Entry stored = entries.get(target);
        // A request that brings a 0-RTT key is a lookup, and is not repeated. A floodfill that has moved keeps its target.
        if (request.length < DeliveryInstruction.MIN_INDEXED_REQUEST
                || request.length > DeliveryInstruction.MAX_INDEXED_REQUEST
                || delivery.to().zeroRttKey() != null
                || (stored != null && !delivery.to().equals(stored.floodfill))) return delivery.toBytes();
        int index = stored != null ? stored.index : takeIndex(now);
        if (index == NONE) return delivery.toBytes();
        long storedAt = stored == null ? now : stored.storedAt;
        entries.putLast(target, new Entry(index, now, 0, delivery.to(), storedAt));

        var out = new WireWriter(DeliveryInstruction.MAX_HEADER + request.length);
        if (now - storedAt >= IDLE_MILLIS) out.u8(request.length).u16(index).bytes(request);
        else delivery.to().write(out.u8(DeliveryInstruction.STORE_FLOODFILL).u16(index)).blob(request);
        return out.toBytes();
    }

    /** The index for an empty entry, or the next one for an idle entry, or none if all are in use. */
    private int takeIndex(long now) {
        if (entries.size() < capacity) return entries.size();
        if (now - entries.firstEntry().getValue().usedAt < IDLE_MILLIS) return NONE;
        return entries.pollFirstEntry().getValue().index + capacity;
    }
}
