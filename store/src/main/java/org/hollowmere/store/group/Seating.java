package org.hollowmere.store.group;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;
import org.jspecify.annotations.Nullable;

/**
 * The root key's word that a host holds a seat. For each seat the highest rank wins.
 *
 * @param rank when it was signed, but above the seat's known ranks. It is 0 for a group's first hosts, and in version 1.
 * @param number by which people know the host. Two copies of a folder may give the same one to different hosts.
 * @param formers hosts without a seat that are copied from while they answer. Never name one that may have been seized.
 */
public record Seating(int seat, long rank, int number, Address host, List<Address> formers, byte[] signature) {
    public static final int SEATS = 3;
    public static final int MAX_FORMERS = 4;

    public static final Comparator<Seating> ORDER = Comparator.comparingLong(Seating::rank)
            .thenComparingInt(Seating::number)
            .thenComparing(Seating::host)
            .thenComparing((a, b) ->
                    a.seat == b.seat && a.formers.equals(b.formers) ? 0 : Arrays.compare(a.terms(), b.terms()));

    private static final int UNRANKED = 1;
    private static final int RANKED = 2;
    private static final String LABEL = "store seating";

    /** Seats are numbered from 0. */
    public static Seating sign(Seed root, int seat, long rank, int number, Address host, List<Address> formers) {
        if (seat < 0 || seat >= SEATS || rank < 0 || number < 0 || formers.size() > MAX_FORMERS)
            throw new IllegalArgumentException("a seating's field is out of range");
        byte[] terms = new Seating(seat, rank, number, host, formers, new byte[0]).terms();
        return new Seating(seat, rank, number, host, List.copyOf(formers), Suite.sign(root, LABEL, terms));
    }

    public static Seating read(WireReader in, GroupId group) throws Malformed {
        Seating seating = readUnverified(in);
        seating.verify(group);
        return seating;
    }

    /** A list, with at most one for each seat. */
    public static List<Seating> readAll(WireReader in, GroupId group) throws Malformed {
        return Encoding.list(in, SEATS, _ -> read(in, group));
    }

    /**
     * Whether this retires its seat's holder, but was signed in ignorance of that one: its number is no higher, or both
     * succeed the same host. The successor of a seized host names no former, and overlooks nobody. Nor does one that names
     * itself, as it does if it succeeds that successor before the hosts are known to have heard of it.
     */
    public boolean overlooks(Seating holder) {
        return seat == holder.seat
                && ORDER.compare(this, holder) > 0
                && !formers.isEmpty()
                && !formers.contains(host)
                && !formers.contains(holder.host)
                && (number <= holder.number || !Collections.disjoint(formers, holder.formers));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Seating seating && ORDER.compare(this, seating) == 0;
    }

    @Override
    public int hashCode() {
        return host.hashCode();
    }

    public void write(WireWriter out) {
        out.bytes(terms()).bytes(signature);
    }

    static Seating readUnverified(WireReader in) throws Malformed {
        int version = Encoding.version(in, UNRANKED, RANKED);
        var seating = new Seating(
                in.u8(),
                version == RANKED ? in.i64() : 0,
                Encoding.number(in),
                Encoding.address(in),
                Encoding.list(in, MAX_FORMERS, Encoding::address),
                in.bytes(Crypto.SIGNATURE));
        if (seating.seat >= SEATS) throw new Malformed("a group has three seats");
        return seating;
    }

    void verify(GroupId group) throws Malformed {
        Suite.verify(group.reveal(), signature, LABEL, terms());
    }

    byte[] terms() {
        var out = new WireWriter().u8(rank == 0 ? UNRANKED : RANKED).u8(seat);
        if (rank != 0) out.i64(rank);
        out.u32(number).bytes(host.reveal());
        Encoding.writeIds(out, formers);
        return out.toBytes();
    }
}
