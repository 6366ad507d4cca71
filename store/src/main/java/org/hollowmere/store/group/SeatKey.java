package org.hollowmere.store.group;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * A host's key file. With it, a host whose disk is empty can find the others and catch up.
 *
 * @param purpose what the group stores, such as "mail", so that a key is not run under another's policy
 * @param view with its own seating, and those that were known to be in force when the key was made
 */
public record SeatKey(String purpose, Seed seed, View view) {
    public static final String PREFIX = "hollowmere:seat-secret:";

    private static final int VERSION = 1;

    /** The keys of a new group of two or three hosts, whose seatings are numbered from 1. */
    public static List<SeatKey> found(String purpose, Seed root, int hosts) {
        if (hosts < 2 || hosts > Seating.SEATS) throw new IllegalArgumentException("a group has two or three hosts");
        var seeds = new ArrayList<Seed>();
        var seatings = new ArrayList<Seating>();
        for (int seat = 0; seat < hosts; seat++) {
            seeds.add(Seed.generate(Platform.current().random()));
            seatings.add(Seating.sign(root, seat, 0, seat + 1, seeds.getLast().address(Suite.crypto()), List.of()));
        }
        View view = View.of(GroupId.of(root), seatings);
        return seeds.stream().map(seed -> new SeatKey(purpose, seed, view)).toList();
    }

    public static SeatKey parse(String text) throws Malformed {
        return Encoding.whole(Encoding.unarmour(PREFIX, text), in -> {
            Encoding.version(in, VERSION, VERSION);
            return new SeatKey(
                    Encoding.text(in), new Seed(in.bytes(Seed.SIZE)), View.read(in, View.empty(GroupId.read(in))));
        });
    }

    public String revealText() {
        var out = new WireWriter().u8(VERSION);
        Encoding.writeText(out, purpose);
        view.write(out.bytes(seed.reveal()).bytes(view.group().reveal()));
        return Encoding.armour(PREFIX, out.toBytes());
    }

    public Address address() {
        return seed.address(Suite.crypto());
    }
}
