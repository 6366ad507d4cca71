package org.hollowmere.mail.box;

import java.util.Arrays;
import java.util.Collection;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;

/** Says that mail of a stream with a reader's label has been erased. It has the form of a key, and lasts as long. */
record LabelUse(MessageKey key) {
    static final long RECORD_VERSION = 5;

    // The digest has hashes of the label and of the stream.
    private static final int STREAM_AT = Long.BYTES;

    static LabelUse of(String label, String stream, long networkTime) {
        var digest = new WireWriter().bytes(hash(label)).bytes(hash(stream));
        return new LabelUse(new MessageKey(digest.toBytes(), networkTime));
    }

    static Item toItem(Position position, Collection<LabelUse> uses) {
        return new Item(
                new Name(Section.KEYS, position),
                RECORD_VERSION,
                MessageKey.toBytes(uses.stream().map(LabelUse::key).toList()));
    }

    /** A digest for that label whose other bytes are all the same. */
    static byte[] bound(String label, int filler) {
        byte[] digest = Arrays.copyOf(hash(label), MessageKey.DIGEST_BYTES);
        Arrays.fill(digest, STREAM_AT, digest.length, (byte) filler);
        return digest;
    }

    boolean isOf(long stream) {
        return Bytes.i64(key.digest(), STREAM_AT) == stream;
    }

    private static byte[] hash(String name) {
        return Bytes.of(CopyList.Named.numberOf(name));
    }
}
