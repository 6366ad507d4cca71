package org.hollowmere.upgrade.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.upgrade.EarlierDesk;
import org.hollowmere.store.wire.Encoding;

/** The records of a desk or backup of format 1 that have another form today. */
final class OldDesk implements EarlierDesk {
    @Override
    public KeptLetter letter(WireReader in) throws Malformed {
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

    @Override
    public Prekey prekey(WireReader in) throws Malformed {
        return new Prekey(new Seed(in.bytes(Seed.SIZE)), Encoding.number(in), Encoding.number(in), Encoding.number(in));
    }

    @Override
    public ThreadLabels labels(WireReader in) throws Malformed {
        return new ThreadLabels(
                new ThreadId(in.bytes(Id.SIZE)),
                in.flag(),
                Encoding.text(in),
                new String(in.bytes(Encoding.number(in)), UTF_8),
                in.flag(),
                in.i64(),
                in.flag());
    }

    @Override
    public Members roster(WireReader in) throws Malformed {
        OldRoster roster = OldRoster.read(in);
        return new Members(
                roster.hosts(),
                roster.terms().journalists().stream().map(Journalist::id).toList());
    }

    @Override
    public Item unsentReply(WireReader in, NewsroomId newsroom) throws Malformed {
        return OldItems.inEitherLayout(in.rest(), item -> Item.read(item, newsroom));
    }

    @Override
    public Tombstone unsentTombstone(WireReader in) throws Malformed {
        return OldItems.inEitherLayout(in.rest(), Tombstone::read);
    }
}
