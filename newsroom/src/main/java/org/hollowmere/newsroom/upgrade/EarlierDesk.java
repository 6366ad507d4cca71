package org.hollowmere.newsroom.upgrade;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.format.Tombstone;

/** Reads the records of a desk or backup of format 1 that have another form today. */
public interface EarlierDesk {
    int VAULT_VERSION = 1;

    record KeptLetter(ItemId id, String author, boolean unread, Tombstone tombstone, Letter letter) {}

    /** Each was drawn at random, and a week could have several. */
    record Prekey(Seed seed, int week, int generation, int eraseOn) {}

    /** A thread, and not each letter, had a place in the order of arrival, and the mark of a colleague's deletion. */
    record ThreadLabels(
            ThreadId thread,
            boolean starred,
            String name,
            String draft,
            boolean draftHadFiles,
            long arrival,
            boolean deletedElsewhere) {}

    record Members(List<Address> hosts, List<JournalistId> journalists) {}

    KeptLetter letter(WireReader in) throws Malformed;

    Prekey prekey(WireReader in) throws Malformed;

    ThreadLabels labels(WireReader in) throws Malformed;

    Members roster(WireReader in) throws Malformed;

    Item unsentReply(WireReader in, NewsroomId newsroom) throws Malformed;

    Tombstone unsentTombstone(WireReader in) throws Malformed;
}
