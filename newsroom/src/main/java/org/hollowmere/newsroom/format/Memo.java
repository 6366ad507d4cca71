package org.hollowmere.newsroom.format;

import java.util.Arrays;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * All that a source can read of their own tip on a later visit: enough to count what is stored, and not to send a tip twice.
 *
 * @param textTag 0 for a tip without files. Otherwise see {@link FilesKey#tagOf}
 */
public record Memo(int number, long textTag, @Nullable ItemId files) {
    static final int SIZE = Integer.BYTES + Long.BYTES + Id.SIZE;

    public static Memo of(Letter tip, NewsroomId newsroom) {
        FilesLink files = tip.files();
        return files == null
                ? new Memo(tip.number(), 0, null)
                : new Memo(tip.number(), files.key().tagOf(tip.text(), tip.attachments()), files.item(newsroom));
    }

    /** Whether both have the same text and files. It cannot be told of tips without files. */
    public boolean saysTheSameAs(Memo other) {
        return files != null && files.equals(other.files) && textTag == other.textTag;
    }

    static Memo read(WireReader in) throws Malformed {
        int number = Encoding.number(in);
        if (in.remaining() == 0) return new Memo(number, 0, null); // Of the earliest format.
        long textTag = in.i64();
        byte[] files = in.bytes(Id.SIZE);
        return new Memo(number, textTag, Arrays.equals(files, new byte[Id.SIZE]) ? null : new ItemId(files));
    }

    void write(WireWriter out) {
        out.u32(number).i64(textTag).bytes(files == null ? new byte[Id.SIZE] : files.reveal());
    }
}
