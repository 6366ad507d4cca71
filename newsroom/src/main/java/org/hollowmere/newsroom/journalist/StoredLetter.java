package org.hollowmere.newsroom.journalist;

import java.util.Arrays;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.SeenTips;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Text;

/**
 * A letter as a journalist keeps it.
 *
 * @param author the journalist's name when it was fetched; empty for the source
 * @param arrival rises with each letter that this desk takes in, since letters themselves carry only a day
 */
public record StoredLetter(
        ItemId id, String author, long arrival, Set<Mark> marks, Tombstone tombstone, Letter letter, SeenTips seen) {
    public enum Mark {
        UNREAD(1),
        /** The hosts have a tombstone for this tip, at someone else's wish. */
        DELETED_ELSEWHERE(2),
        /** A reply of ours that was given up before two hosts had confirmed it. */
        NEVER_CONFIRMED(4),
        /** Its files have been deleted, or every host has answered and none had them all. */
        FILES_LOST(8),
        /** A reply came after this letter, or about then, which this desk will never show: see {@link MissingReplies}. */
        REPLY_MISSING(16),
        /** A colleague who could not open it has deleted its thread: see {@link ColleaguesErasures}. */
        ERASURE_ASKED(32),
        /** Its tombstones have therefore been put in the outbox. */
        ERASURE_QUEUED(64);

        private final int bit;

        Mark(int bit) {
            this.bit = bit;
        }
    }

    /** One that the inbox has yet to take in. */
    StoredLetter(ItemId id, String author, Set<Mark> marks, Tombstone tombstone, Letter letter, SeenTips seen) {
        this(id, author, 0, marks, tombstone, letter, seen);
    }

    /** Earlier versions wrote nothing after the letter. */
    static StoredLetter read(WireReader in) throws Malformed {
        ItemId id = ItemId.read(in);
        String author = Encoding.text(in);
        long arrival = in.i64();
        Set<Mark> marks = readMarks(in);
        Tombstone tombstone = Tombstone.read(in);
        return new StoredLetter(
                id,
                author,
                arrival,
                marks,
                tombstone,
                Letter.read(in, tombstone.header().format()),
                in.remaining() > 0 ? SeenTips.read(in) : SeenTips.UNKNOWN);
    }

    void write(WireWriter out) {
        Encoding.writeText(out.bytes(id.reveal()), author);
        out.i64(arrival).u8(marks.stream().mapToInt(mark -> mark.bit).sum());
        tombstone.write(out);
        letter.write(out);
        seen.write(out);
    }

    public boolean unread() {
        return marks.contains(Mark.UNREAD);
    }

    /** Who wrote it, and when. */
    public String heading() {
        return Text.of("letter_heading", letter.isReply() ? author : Text.of("desk_source"), Text.day(letter.day()));
    }

    /** For a letter whose place is a guess. */
    String describeUnknownOrder() {
        return Text.of(letter.isReply() ? "desk_reply_order_unknown" : "desk_order_unknown");
    }

    StoredLetter withArrival(long number) {
        return new StoredLetter(id, author, number, marks, tombstone, letter, seen);
    }

    StoredLetter with(Mark mark, boolean present) {
        Set<Mark> changed = marksWhere(each -> each == mark ? present : marks.contains(each));
        return new StoredLetter(id, author, arrival, changed, tombstone, letter, seen);
    }

    private static Set<Mark> readMarks(WireReader in) throws Malformed {
        int bits = in.u8();
        return marksWhere(mark -> (bits & mark.bit) != 0);
    }

    private static Set<Mark> marksWhere(Predicate<Mark> test) {
        return Arrays.stream(Mark.values()).filter(test).collect(Collectors.toUnmodifiableSet());
    }
}
