package org.hollowmere.core.tunnel.cell;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Reads one outbound tunnel's delivery instructions at its endpoint, and keeps the table of leases that {@link
 * InstructionEncoder} fills. Links reorder cells, so a datagram that arrives before its lease waits for it, like a
 * blocked stream in QPACK (RFC 9204). The caller bounds how many, by the credit that it gives.
 */
public final class InstructionDecoder {
    private static final int BYTES_PER_ENTRY = 128;

    /**
     * What one cell held.
     *
     * @param deliveries its own that are complete, and earlier ones that were waiting for its leases
     * @param instructions how many instructions it had
     */
    public record Decoded(List<DeliveryInstruction> deliveries, int instructions) {}

    /** The lease is kept encoded, which takes half of the memory. */
    private record Entry(int index, byte[] lease) {}

    private record Blocked(int index, byte[] datagram) {}

    private final int entries;
    private final List<Blocked> blocked = new ArrayList<>(0);
    /** Allocated on first use, since few tunnels are busy. */
    private @Nullable Entry @Nullable [] table;

    public InstructionDecoder(RateClass rateClass) {
        entries = entriesFor(rateClass);
    }

    /** The heap that a full table takes. */
    public static int tableBytes(RateClass rateClass) {
        return entriesFor(rateClass) * BYTES_PER_ENTRY;
    }

    static int entriesFor(RateClass rateClass) {
        return rateClass == RateClass.CHAT ? 256 : 1024;
    }

    public int blocked() {
        return blocked.size();
    }

    public void clear() {
        blocked.clear();
        table = null;
    }

    public Decoded decode(WireReader cell) throws Malformed {
        var deliveries = new ArrayList<DeliveryInstruction>(4);
        int instructions = 0;
        for (int kind; cell.remaining() > 0 && (kind = cell.u8()) != DeliveryInstruction.PADDING; instructions++) {
            switch (kind) {
                case DeliveryInstruction.STORE ->
                    store(cell.u16(), new DeliveryInstruction(Contact.read(cell), cell.i64(), cell.bytes(CellFormat.SMALL_DATAGRAM)), deliveries);
                case DeliveryInstruction.STORE_FLOODFILL -> store(cell.u16(), DeliveryInstruction.readRequest(cell), deliveries);
                case DeliveryInstruction.INDEXED ->
                    resolve(cell.u16(), cell.bytes(CellFormat.SMALL_DATAGRAM), deliveries);
                default -> deliveries.add(kind < DeliveryInstruction.MIN_INDEXED_REQUEST ? DeliveryInstruction.read(kind, cell) : toStored(cell.u16(), cell.bytes(kind)));
            }
        }
        return new Decoded(deliveries, instructions);
    }

    private void store(int index, DeliveryInstruction first, List<DeliveryInstruction> deliveries) {
        Contact gateway = first.to();
        long leaseId = first.leaseId();
        deliveries.add(first);
        for (Blocked each : blocked) {
            if (each.index == index) deliveries.add(new DeliveryInstruction(gateway, leaseId, each.datagram));
        }
        blocked.removeIf(each -> each.index == index);

        Entry old = entryAt(index);
        if (old != null && old.index > index) return;
        if (table == null) table = new Entry[entries];
        table[index % entries] =
                new Entry(index, gateway.write(new WireWriter()).i64(leaseId).toBytes());
    }

    private void resolve(int index, byte[] datagram, List<DeliveryInstruction> deliveries) throws Malformed {
        Entry entry = entryAt(index);
        if (entry == null || entry.index < index) blocked.add(new Blocked(index, datagram));
        else deliveries.add(toStored(index, datagram));
    }

    private DeliveryInstruction toStored(int index, byte[] datagram) throws Malformed {
        Entry entry = entryAt(index);
        if (entry == null || entry.index != index) throw new Malformed("no such entry");
        var lease = new WireReader(entry.lease);
        return new DeliveryInstruction(Contact.read(lease), lease.i64(), datagram);
    }

    private @Nullable Entry entryAt(int index) {
        return table == null ? null : table[index % entries];
    }
}
