package org.hollowmere.upgrade.newsroom;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.ItemFormat;
import org.hollowmere.store.wire.Encoding;

/** Both layouts of format 1 were stored as beginning with 1. */
final class OldItems {
    private OldItems() {}

    /** Bytes of 15ca741 that begin with an item's header, as they are stored today. */
    static byte[] asEarly(byte[] stored) {
        byte[] bytes = stored.clone();
        if (bytes.length > 0) bytes[0] = (byte) ItemFormat.EARLY_1.ordinal();
        return bytes;
    }

    /** For a letter or a tombstone. The later layout is tried first, since a signature or a lock then proves it. */
    static <T> T inEitherLayout(byte[] stored, Encoding.Reader<T> reader) throws Malformed {
        try {
            return Encoding.whole(stored, reader);
        } catch (Malformed _) {
            return Encoding.whole(asEarly(stored), reader);
        }
    }
}
