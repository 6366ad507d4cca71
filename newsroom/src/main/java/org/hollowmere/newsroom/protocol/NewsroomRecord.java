package org.hollowmere.newsroom.protocol;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.FetchMark;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.store.wire.Encoding;

/**
 * All that a newsroom keeps in the store. Each can be checked with the root key alone, so hosts copy them in any order.
 * That is why what a journalist signs comes with their hiring.
 */
public sealed interface NewsroomRecord {
    int VERSION = 1;

    /** In its hosts' key files. */
    String PURPOSE = "newsroom";

    /** By these, and by tags, records are listed. */
    enum Kind {
        ROSTER_ENTRY,
        PREKEY,
        LETTER,
        FILES,
        NOTE,
        DELETION,
        FETCHED,
        /** A {@link Item.Header#provisional} letter. Only a host that serves, or has copied from one that did, lists it. */
        PROVISIONAL_LETTER
    }

    record OfRoster(RosterEntry entry) implements NewsroomRecord {}

    record Prekey(RosterEntry hiring, WeeklyPrekey prekey) implements NewsroomRecord {}

    /** Its id is the item's, whatever the proof of work. */
    record Mail(long proof, Item item) implements NewsroomRecord {}

    /** The proof of work is for the deleted item's id, so that not even a host can make tombstones for nothing. */
    record Deletion(long proof, Tombstone tombstone) implements NewsroomRecord {}

    record Fetched(RosterEntry hiring, FetchMark mark) implements NewsroomRecord {}

    /** Checks every signature, but no proof of work. */
    static NewsroomRecord parse(byte[] bytes, NewsroomId newsroom) throws Malformed {
        return Encoding.whole(bytes, in -> {
            Encoding.version(in, VERSION, VERSION);
            Kind kind = in.oneOf(Kind.values());
            NewsroomRecord record = read(kind, in, newsroom);
            if (record.kind() != kind) throw new Malformed("a record is not of its kind");
            return record;
        });
    }

    /** Empty if the roster's founding or renewal is not among them. Records of other kinds are passed over. */
    static Optional<KeyDirectory> directoryOf(NewsroomId newsroom, Collection<? extends NewsroomRecord> records) {
        var entries = new ArrayList<RosterEntry>();
        var prekeys = new ArrayList<WeeklyPrekey>();
        for (NewsroomRecord record : records) {
            if (record instanceof OfRoster(var entry)) entries.add(entry);
            if (record instanceof Prekey(var _, var prekey)) prekeys.add(prekey);
        }
        return Roster.of(newsroom, entries).map(roster -> KeyDirectory.of(roster, prekeys));
    }

    default Kind kind() {
        return switch (this) {
            case OfRoster _ -> Kind.ROSTER_ENTRY;
            case Prekey _ -> Kind.PREKEY;
            case Mail mail ->
                switch (mail.item.header().kind()) {
                    case LETTER -> mail.item.header().provisional() ? Kind.PROVISIONAL_LETTER : Kind.LETTER;
                    case FILES -> Kind.FILES;
                    case NOTE -> Kind.NOTE;
                };
            case Deletion _ -> Kind.DELETION;
            case Fetched _ -> Kind.FETCHED;
        };
    }

    default byte[] toBytes() {
        WireWriter out = new WireWriter().u8(VERSION).u8(kind().ordinal());
        switch (this) {
            case OfRoster(var entry) -> entry.write(out);
            case Prekey(var hiring, var prekey) -> {
                prekey.write(out);
                hiring.write(out);
            }
            case Mail(long proof, var item) -> item.write(out.i64(proof));
            case Deletion(long proof, var tombstone) -> tombstone.write(out.i64(proof));
            case Fetched(var hiring, var mark) -> {
                mark.write(out);
                hiring.write(out);
            }
        }
        return out.toBytes();
    }

    private static NewsroomRecord read(Kind kind, WireReader in, NewsroomId newsroom) throws Malformed {
        return switch (kind) {
            case ROSTER_ENTRY -> new OfRoster(RosterEntry.read(in, newsroom));
            case PREKEY -> {
                WeeklyPrekey prekey = WeeklyPrekey.read(in, newsroom);
                yield new Prekey(readHiring(in, newsroom, prekey.journalist()), prekey);
            }
            case LETTER, PROVISIONAL_LETTER, FILES, NOTE -> new Mail(in.i64(), Item.read(in, newsroom));
            case DELETION -> new Deletion(in.i64(), Tombstone.read(in));
            case FETCHED -> {
                FetchMark mark = FetchMark.read(in, newsroom);
                yield new Fetched(readHiring(in, newsroom, mark.journalist()), mark);
            }
        };
    }

    private static RosterEntry readHiring(WireReader in, NewsroomId newsroom, JournalistId of) throws Malformed {
        RosterEntry entry = RosterEntry.read(in, newsroom);
        if (entry.statement() instanceof RosterEntry.Hiring hiring
                && hiring.journalist().id().equals(of)) return entry;
        throw new Malformed("the hiring is not the signer's");
    }
}
