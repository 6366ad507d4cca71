package org.hollowmere.daemon.mail.box;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;

/** Says that a router has erased mail of a stream with a reader's label. It has the form of a key, and lasts as long. */
record LabelUse(MessageKey key) {
    static final long RECORD_VERSION = 5;

    // The digest has hashes of the label and of the stream, and then the router.
    private static final int STREAM_AT = 7;
    private static final int ROUTER_AT = 12;

    static LabelUse of(String label, String stream, long router, long networkTime) {
        var digest = new WireWriter()
                .bytes(hash(label), 0, STREAM_AT)
                .bytes(Bytes.of(CopyList.Named.numberOf(stream)), 0, ROUTER_AT - STREAM_AT)
                .u32(router & 0xffff_ffffL);
        return new LabelUse(new MessageKey(digest.toBytes(), networkTime));
    }

    /** A digest for that label whose other bytes are all the same. */
    static byte[] bound(String label, int filler) {
        byte[] digest = Arrays.copyOf(hash(label), MessageKey.DIGEST_BYTES);
        Arrays.fill(digest, STREAM_AT, digest.length, (byte) filler);
        return digest;
    }

    boolean isOf(long stream) {
        return Arrays.equals(key.digest(), STREAM_AT, ROUTER_AT, Bytes.of(stream), 0, ROUTER_AT - STREAM_AT);
    }

    boolean wasAt(long router) {
        return ByteBuffer.wrap(key.digest()).getInt(ROUTER_AT) == (int) router;
    }

    private static byte[] hash(String name) {
        return Bytes.of(CopyList.Named.numberOf(name));
    }
}
