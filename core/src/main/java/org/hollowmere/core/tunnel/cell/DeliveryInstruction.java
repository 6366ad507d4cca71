package org.hollowmere.core.tunnel.cell;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * An instruction to the endpoint of an outbound tunnel: send these bytes to a gateway or, with no lease id, to a
 * floodfill. Their first eight bytes identify them in a NACK.
 */
public record DeliveryInstruction(Contact to, long leaseId, byte[] bytes) {
    public static final long TO_FLOODFILL = 0;
    static final int MAX_HEADER = 1 + Contact.MAX_SIZE + Long.BYTES + Short.BYTES;

    // The first byte of an instruction.
    static final int PADDING = 0;
    private static final int GATEWAY = 1;
    private static final int FLOODFILL = 2;
    /** A small datagram with its lease, which the endpoint stores: see {@link InstructionEncoder}. */
    static final int STORE = 3;
    /** A small datagram for a stored lease. */
    static final int INDEXED = 4;
    /** A short request with its floodfill, which the endpoint stores in the same table. */
    static final int STORE_FLOODFILL = 5;
    /**
     * From here on, the first byte is the length of a request for a stored floodfill. No more of these fit a cell than of the
     * shortest instructions with a contact.
     */
    static final int MIN_INDEXED_REQUEST = 48;

    static final int MAX_INDEXED_REQUEST = 255;

    /** Reads the rest of an instruction that does not use the table of leases. */
    static DeliveryInstruction read(int kind, WireReader in) throws Malformed {
        var delivery = switch (kind) {
            case GATEWAY -> new DeliveryInstruction(Contact.read(in), in.i64(), in.blob());
            case FLOODFILL -> new DeliveryInstruction(Contact.read(in), TO_FLOODFILL, in.blob());
            default -> throw new Malformed("unknown instruction");
        };
        checkLength(delivery.bytes.length);
        return delivery;
    }

    static DeliveryInstruction readRequest(WireReader in) throws Malformed {
        return read(FLOODFILL, in);
    }

    public static void checkLength(int datagram) throws Malformed {
        if (datagram < Long.BYTES || datagram > CellFormat.MAX_DATAGRAM) throw new Malformed("not a datagram's length");
    }

    public byte[] toBytes() {
        var out = new WireWriter(bytes.length + MAX_HEADER);
        if (leaseId == TO_FLOODFILL) to.write(out.u8(FLOODFILL)).blob(bytes);
        else to.write(out.u8(GATEWAY)).i64(leaseId).blob(bytes);
        return out.toBytes();
    }

    public byte[] frame() {
        var out = new WireWriter(bytes.length + (leaseId == TO_FLOODFILL ? 1 : TunnelFrame.HEADER));
        if (leaseId == TO_FLOODFILL) out.u8(TunnelFrame.POST);
        else out.u8(TunnelFrame.DATAGRAM).i64(leaseId);
        return out.bytes(bytes).toBytes();
    }

    public long reference() {
        return Bytes.i64(bytes, 0);
    }

    public long target(Crypto crypto) {
        return leaseId == TO_FLOODFILL ? to.id().revealPrefix() : Lease.nackTarget(crypto, to, leaseId);
    }
}
