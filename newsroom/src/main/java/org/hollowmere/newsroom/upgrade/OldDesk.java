package org.hollowmere.newsroom.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.store.wire.Encoding;

/** The records of a desk or backup of format 1 that have another form today. */
public final class OldDesk {
    public static final int VAULT_VERSION = 1;

    public record KeptLetter(ItemId id, String author, boolean unread, Tombstone tombstone, Letter letter) {
        public static KeptLetter read(WireReader in) throws Malformed {
            ItemId id = ItemId.read(in);
            String author = Encoding.text(in);
            boolean unread = in.flag();
            return OldItems.inEitherLayout(in.rest(), rest -> {
                Tombstone tombstone = Tombstone.read(rest);
                return new KeptLetter(
                        id,
                        author,
                        unread,
                        tombstone,
                        Letter.read(rest, tombstone.header().format()));
            });
        }
    }

    /** Each was drawn at random, and a week could have several. */
    public record Prekey(Seed seed, int week, int generation, int eraseOn) {
        public static Prekey read(WireReader in) throws Malformed {
            return new Prekey(
                    new Seed(in.bytes(Seed.SIZE)), Encoding.number(in), Encoding.number(in), Encoding.number(in));
        }
    }

    /** A thread, and not each letter, had a place in the order of arrival, and the mark of a colleague's deletion. */
    public record ThreadLabels(
            ThreadId thread,
            boolean starred,
            String name,
            String draft,
            boolean draftHadFiles,
            long arrival,
            boolean deletedElsewhere) {
        public static ThreadLabels read(WireReader in) throws Malformed {
            return new ThreadLabels(
                    new ThreadId(in.bytes(Id.SIZE)),
                    in.flag(),
                    Encoding.text(in),
                    new String(in.bytes(Encoding.number(in)), UTF_8),
                    in.flag(),
                    in.i64(),
                    in.flag());
        }
    }

    private OldDesk() {}

    public static Item unsentReply(WireReader in, NewsroomId newsroom) throws Malformed {
        return OldItems.inEitherLayout(in.rest(), item -> Item.read(item, newsroom));
    }

    public static Tombstone unsentTombstone(WireReader in) throws Malformed {
        return OldItems.inEitherLayout(in.rest(), Tombstone::read);
    }
}
