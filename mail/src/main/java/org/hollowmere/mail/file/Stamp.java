package org.hollowmere.mail.file;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Continuity;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.wire.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * What a mailbox with one copy writes with each of its changes.
 *
 * @param witness the identity of its {@link Witness}, or empty if it has never had one
 * @param newestEpoch the highest {@link Position#began} of any mail or floor
 * @param unconfirmed the parcels of a batch between the two phases of its commit. The first stores them with this list, and
 *     the second empties the list, if the first ended in time. Receipts follow the second, so these had none.
 * @param tally null unless this release has written it
 */
public record Stamp(
        long changes,
        String witness,
        Continuity continuity,
        long newestEpoch,
        List<Position> unconfirmed,
        @Nullable Tally tally) {
    // The bits of one byte. Earlier releases had only the first.
    private static final int RESTORED = 1;
    private static final int HAS_TALLY = 2;
    private static final int HAS_LOSS = 4;

    public static final Stamp NONE = new Stamp(0, "", new Continuity(0, false, Continuity.UNDATED), 0, List.of());

    static final Name NAME = new Name(Section.OWN, Position.START.withCount(1));

    public Stamp(long changes, String witness, Continuity continuity, long newestEpoch, List<Position> unconfirmed) {
        this(changes, witness, continuity, newestEpoch, unconfirmed, null);
    }

    static Stamp of(Item item) throws Malformed {
        var in = new WireReader(item.body());
        String witness = Encoding.text(in);
        long since = in.i64();
        int flags = in.u8();
        if (flags > (RESTORED | HAS_TALLY | HAS_LOSS)) throw new Malformed("a stamp has an unknown flag");
        var continuity = new Continuity(since, (flags & RESTORED) != 0, in.i64());
        long newestEpoch = in.u32();
        Tally tally = (flags & HAS_TALLY) == 0 ? null : new Tally(in.i64(), (flags & HAS_LOSS) != 0);
        var unconfirmed = new ArrayList<Position>();
        while (in.remaining() > 0) unconfirmed.add(Position.read(in));
        return new Stamp(item.version(), witness, continuity, newestEpoch, unconfirmed, tally);
    }

    /** For a file whose witness does not vouch for it. One that never had a witness has at most that of an attempt. */
    Stamp startingAnew(long witnessed, long now) {
        boolean restored = !witness.isEmpty() || witnessed > 0;
        var anew = new Continuity(Math.max(now, continuity.since() + 1), restored, Continuity.UNDATED);
        return new Stamp(Math.max(changes, witnessed), "", anew, newestEpoch, unconfirmed);
    }

    /** The first mail after a restore dates it, since this machine's clock may have been wrong. */
    Stamp storing(List<Position> parcels, long networkTime) {
        boolean dates = continuity.restored() && continuity.restoredBy() == Continuity.UNDATED;
        Continuity dated = dates
                ? new Continuity(continuity.since(), true, Math.max(networkTime, Continuity.UNDATED))
                : continuity;
        return new Stamp(
                changes, witness, dated, Math.max(newestEpoch, parcels.getLast().began()), parcels);
    }

    Stamp withUnconfirmed(List<Position> parcels) {
        return new Stamp(changes, witness, continuity, newestEpoch, parcels);
    }

    Stamp withEpoch(long began) {
        return new Stamp(changes, witness, continuity, Math.max(newestEpoch, began), unconfirmed);
    }

    Item toItem() {
        var out = new WireWriter();
        Encoding.writeText(out, witness);
        int flags = continuity.restored() ? RESTORED : 0;
        if (tally != null) flags |= tally.hasLoss() ? HAS_TALLY | HAS_LOSS : HAS_TALLY;
        out.i64(continuity.since()).u8(flags).i64(continuity.restoredBy()).u32(newestEpoch);
        if (tally != null) out.i64(tally.sum());
        for (Position position : unconfirmed) out.bytes(position.toBytes());
        return new Item(NAME, changes, out.toBytes());
    }
}
