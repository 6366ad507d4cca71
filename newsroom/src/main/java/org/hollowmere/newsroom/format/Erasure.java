package org.hollowmere.newsroom.format;

import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * Asks colleagues to delete a thread too, since the desk that has deleted it could not open all of its letters, and so has
 * no tokens for those. It travels as a journalist's letter with no text, in a box that the source does not read.
 *
 * @param tips how many the thread was known to have had. Later ones are not meant, and the same goes for {@code replies}
 */
public record Erasure(ThreadKeys thread, int tips, int replies) {
    public static Erasure read(WireReader in) throws Malformed {
        return new Erasure(ThreadKeys.read(in), Encoding.number(in), Encoding.number(in));
    }

    public void write(WireWriter out) {
        thread.write(out);
        out.u32(tips).u32(replies);
    }

    /** For a letter of its thread. */
    public boolean covers(boolean isReply, int number) {
        return number < (isReply ? replies : tips);
    }

    static Erasure of(Letter letter) {
        return new Erasure(letter.thread(), letter.answers(), letter.number());
    }

    Letter toLetter(JournalistId author, int day) {
        return new Letter(thread, author, replies, tips, day, "", List.of(), null);
    }
}
