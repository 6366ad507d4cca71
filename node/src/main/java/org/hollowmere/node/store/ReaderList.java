package org.hollowmere.node.store;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * A private site's invitations. Revoked ones are remembered, as in a two-phase set, so lists can be merged in any order and an
 * old one never lets a reader back in. Another machine may have invited the same name, so each revocation also leaves a
 * mark of the name: an invitation ends if its list has missed one of them.
 *
 * @param revoked the first eight bytes of their secrets, and a mark for each
 */
public record ReaderList(List<Readers.Invited> invited, List<Long> revoked) {
    public static final ReaderList EMPTY = new ReaderList(List.of(), List.of());

    /** Of a site's whole life. It limits inviting, so that revoking always has room. */
    static final int MAX_INVITATIONS = 4_096;

    public static ReaderList read(WireReader in) throws Malformed {
        var invited = new ArrayList<Readers.Invited>();
        for (int left = in.u8(); left > 0; left--) {
            var name = new String(in.bytes(in.u8()), StandardCharsets.US_ASCII);
            if (!DataDirectory.isName(name)) throw new Malformed("a reader has no usable name");
            invited.add(new Readers.Invited(name, new Seed(in.bytes(Seed.SIZE))));
        }
        var revoked = new ArrayList<Long>();
        for (int left = in.u16(); left > 0; left--) revoked.add(in.i64());
        var list = new ReaderList(invited, revoked);
        if (list.isTooLong()) throw new Malformed("it has too many readers");
        return in.end(list);
    }

    public byte[] toBytes() {
        WireWriter out = new WireWriter().u8(invited.size());
        for (Readers.Invited reader : invited) {
            out.u8(reader.name().length())
                    .bytes(Bytes.ascii(reader.name()))
                    .bytes(reader.secret().reveal());
        }
        out.u16(revoked.size());
        revoked.forEach(out::i64);
        return out.toBytes();
    }

    public List<String> names() {
        return invited.stream().map(Readers.Invited::name).distinct().sorted().toList();
    }

    /** There are several if the name was invited at several routers. */
    List<Readers.Invited> named(String name) {
        return invited.stream().filter(reader -> reader.name().equals(name)).toList();
    }

    ReaderList with(Readers.Invited reader) {
        return merge(new ReaderList(List.of(reader), revoked));
    }

    ReaderList without(String name) {
        var more = new ArrayList<>(revoked);
        for (Readers.Invited reader : named(name)) {
            long prefix = reader.secret().revealPrefix();
            more.add(prefix);
            // Machines that revoke the same invitation make the same mark, so a new one for that name passes both.
            more.add((long) tagOf(name) << Integer.SIZE | prefix >>> Integer.SIZE);
        }
        return merge(new ReaderList(List.of(), more));
    }

    ReaderList onlyRevocations() {
        return new ReaderList(List.of(), revoked);
    }

    ReaderList merge(ReaderList other) {
        var allRevoked = new TreeSet<>(revoked);
        allRevoked.addAll(other.revoked);
        var allInvited = new LinkedHashSet<>(survivorsOf(allRevoked));
        allInvited.addAll(other.survivorsOf(allRevoked));
        return new ReaderList(List.copyOf(allInvited), List.copyOf(allRevoked));
    }

    boolean isTooLong() {
        return invited.size() > Readers.MAX || 2 * invited.size() + revoked.size() > 2 * MAX_INVITATIONS;
    }

    private List<Readers.Invited> survivorsOf(Set<Long> allRevoked) {
        Set<Long> known = Set.copyOf(revoked);
        Set<Integer> missed = allRevoked.stream()
                .filter(entry -> !known.contains(entry))
                .map(entry -> (int) (entry >> Integer.SIZE))
                .collect(Collectors.toSet());
        return invited.stream()
                .filter(reader ->
                        !allRevoked.contains(reader.secret().revealPrefix()) && !missed.contains(tagOf(reader.name())))
                .toList();
    }

    private static int tagOf(String name) {
        return Bytes.i32(new SodiumCrypto().hmac(new byte[Seed.SIZE], Bytes.ascii(name)), 0);
    }
}
