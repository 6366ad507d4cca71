package org.hollowmere.mail.box;

import java.util.Set;
import java.util.TreeSet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;

/**
 * A writer's word that two hosts have signed for each of its parcels up to a count, or that it has taken them back. It outranks a
 * {@link Closing}, which one of the two may have misled. Each epoch has one, which is written over.
 *
 * @param except the counts of which that was not yet known
 */
record SignedList(long upTo, Set<Long> except) {
    static Name nameFor(Position parcel) {
        return new Name(Section.OWN, parcel.withCount(1));
    }

    static SignedList of(Item item) throws Malformed {
        var in = new WireReader(item.body());
        var list = new SignedList(in.i64(), new TreeSet<>());
        while (in.remaining() > 0) list.except.add(in.i64());
        return list;
    }

    byte[] body() {
        var out = new WireWriter().i64(upTo);
        except.forEach(out::i64);
        return out.toBytes();
    }

    boolean has(Position parcel) {
        return parcel.count() <= upTo && !except.contains(parcel.count());
    }
}
