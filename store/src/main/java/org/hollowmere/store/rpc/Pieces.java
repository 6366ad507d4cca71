package org.hollowmere.store.rpc;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Lets a request or a response be longer than a stream's message, so that a record can hold the longest one. A message of
 * the greatest length is continued by the next, which must be shorter.
 */
final class Pieces {
    private byte @Nullable [] first;

    static List<byte[]> of(byte[] whole) {
        assert whole.length < 2 * Message.MAX_DATA;
        if (whole.length < Message.MAX_DATA) return List.of(whole);
        return List.of(
                Arrays.copyOf(whole, Message.MAX_DATA), Arrays.copyOfRange(whole, Message.MAX_DATA, whole.length));
    }

    static boolean isLast(byte[] piece) {
        return piece.length < Message.MAX_DATA;
    }

    /** The whole, if this piece ends it. */
    Optional<byte[]> add(byte[] piece) throws Malformed {
        byte[] before = first;
        first = isLast(piece) ? null : piece;
        if (before == null) return Optional.of(piece).filter(Pieces::isLast);
        if (!isLast(piece)) throw new Malformed("it is too long");
        return Optional.of(new WireWriter(before.length + piece.length)
                .bytes(before)
                .bytes(piece)
                .toBytes());
    }
}
