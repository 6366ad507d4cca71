package org.hollowmere.core.stream.wire;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The decrypted contents of one datagram.
 *
 * @param leases replace those that its sender offered before
 * @param known the receiver's leases that its sender has looked up, by {@code ReplyLeases.shortId}
 */
public record Cloves(
        @Nullable Ack ack,
        @Nullable Ask ask,
        List<Lease> leases,
        List<Integer> known,
        List<Fragment> fragments,
        @Nullable End end,
        @Nullable Renewal renewal) {
    public static final int ASK_SIZE = 2;
    public static final int MAX_LEASES = 3;

    private static final int PADDING = 0;
    private static final int ACK = 1;
    private static final int ASK = 2;
    private static final int LEASES = 3;
    private static final int FRAGMENT = 4;
    private static final int END = 5;
    private static final int KNOWN_LEASES = 6;
    private static final int NOTICE = 7;
    private static final int STAMP = 8;

    /** A request for an ACK. Fragments without one imply {@link #ONCE}. */
    public enum Ask {
        ONCE,
        /**
         * This datagram is hedged on two routes, and its ACK should be too. The copy that arrives second needs no ACK.
         */
        TWICE,
        /** An earlier datagram was not acknowledged, possibly because the ACK's route is dead. */
        AGAIN,
        /** This reply's ACK and receipt may wait for the next message, for up to {@link #LATER_MILLIS}. */
        LATER,
        /** As {@link #ONCE}. These fragments are a transfer's, which its first short messages would not show. */
        TRANSFER;

        public static final long LATER_MILLIS = 8_000;
    }

    /**
     * Ends the stream. Its sender has given {@code handedOver} messages to its application, and will give it no more.
     */
    public record End(Reason reason, long receipts, Receipt kind, long handedOver) {
        public End(Reason reason, long receipts, long handedOver) {
            this(reason, receipts, Receipt.ACKNOWLEDGED, handedOver);
        }

        static End read(WireReader in) throws Malformed {
            int first = in.u8();
            Reason reason = Reason.values()[Receipt.beside(first, Reason.values().length)];
            return new End(reason, in.u32(), Receipt.in(first), in.u32());
        }
    }

    public Cloves(
            @Nullable Ack ack,
            @Nullable Ask ask,
            List<Lease> leases,
            List<Integer> known,
            List<Fragment> fragments,
            @Nullable End end) {
        this(ack, ask, leases, known, fragments, end, null);
    }

    public static Cloves read(WireReader in) throws Malformed {
        Ack ack = null;
        Ask ask = null;
        End end = null;
        Renewal renewal = null;
        List<Lease> leases = List.of();
        List<Integer> known = List.of();
        var fragments = new ArrayList<Fragment>(1);
        for (int type; in.remaining() > 0 && (type = in.u8()) != PADDING; ) {
            switch (type) {
                case ACK -> ack = Ack.read(in);
                case ASK -> ask = in.oneOf(Ask.values());
                case LEASES -> leases = readLeases(in);
                case KNOWN_LEASES -> known = readKnown(in);
                case FRAGMENT -> fragments.add(Fragment.read(in));
                case END -> end = End.read(in);
                case NOTICE -> renewal = new Renewal.Notice(in.i64(), in.u8());
                case STAMP -> renewal = new Renewal.Stamp(in.i64());
                default -> throw new Malformed("unknown clove");
            }
        }
        return new Cloves(ack, ask, leases, known, fragments, end, renewal);
    }

    public byte[] toBytes() {
        var out = fragments.isEmpty() ? new WireWriter() : new WireWriter(GarlicSession.ROOM);
        if (ack != null) ack.write(out.u8(ACK));
        if (ask != null) out.u8(ASK).u8(ask.ordinal());
        if (!leases.isEmpty()) out.u8(LEASES).u8(leases.size());
        for (Lease lease : leases) lease.write(out);
        if (!known.isEmpty()) out.u8(KNOWN_LEASES).u8(known.size());
        for (int id : known) out.u32(Integer.toUnsignedLong(id));
        for (Fragment fragment : fragments) fragment.write(out.u8(FRAGMENT));
        if (end != null)
            out.u8(END)
                    .u8(end.kind.with(end.reason.ordinal()))
                    .u32(end.receipts)
                    .u32(end.handedOver);
        if (renewal instanceof Renewal.Notice(long nonce, int effort))
            out.u8(NOTICE).i64(nonce).u8(effort);
        if (renewal instanceof Renewal.Stamp(long stamp)) out.u8(STAMP).i64(stamp);
        return out.toBytes();
    }

    public boolean wantsAnswer() {
        return ask != null || !fragments.isEmpty();
    }

    private static List<Lease> readLeases(WireReader in) throws Malformed {
        int count = readCount(in);
        var leases = new ArrayList<Lease>(count);
        while (leases.size() < count) leases.add(Lease.read(in));
        return List.copyOf(leases);
    }

    private static List<Integer> readKnown(WireReader in) throws Malformed {
        int count = readCount(in);
        var ids = new ArrayList<Integer>(count);
        while (ids.size() < count) ids.add((int) in.u32());
        return ids;
    }

    private static int readCount(WireReader in) throws Malformed {
        int count = in.u8();
        if (count > MAX_LEASES) throw new Malformed("too many leases");
        return count;
    }

    /** Whether it has a fragment so long that no other could share its cell. */
    public boolean fillsACell() {
        return !fragments.isEmpty() && fragments.getFirst().bytes().length > Fragment.MAX_BYTES / 2;
    }
}
