package org.hollowmere.store.rpc;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;

/**
 * Divides a request or a response into a stream's messages. One of exactly {@link #SHORT_PIECE} or {@link Message#MAX_DATA}
 * bytes is continued by the next. So a record can hold the longest message, and a short call is never sent as a transfer,
 * which congestion may hold back for long, with all the calls behind it.
 */
public final class Pieces {
    /** It fills four datagrams. */
    static final int SHORT_PIECE = 3_659;

    private byte[] before = {};

    public static List<byte[]> of(byte[] whole) {
        assert whole.length < 2 * Message.MAX_DATA;
        int size = whole.length <= RpcTransport.SHORT_BYTES ? SHORT_PIECE : Message.MAX_DATA;
        if (whole.length < size) return List.of(whole);
        var pieces = new ArrayList<byte[]>();
        for (int at = 0; pieces.isEmpty() || !isLast(pieces.getLast()); at += pieces.getLast().length)
            pieces.add(Arrays.copyOfRange(whole, at, Math.min(whole.length, at + size)));
        return pieces;
    }

    static boolean isLast(byte[] piece) {
        return piece.length != SHORT_PIECE && piece.length != Message.MAX_DATA;
    }

    /** The whole, if this piece ends it. */
    public Optional<byte[]> add(byte[] piece) throws Malformed {
        int length = before.length + piece.length;
        if (!isLast(piece)
                && before.length > 0
                && length > RpcTransport.SHORT_BYTES
                && length != Message.MAX_DATA + SHORT_PIECE) throw new Malformed("it is too long");
        byte[] all = before.length == 0
                ? piece
                : new WireWriter(length).bytes(before).bytes(piece).toBytes();
        before = isLast(piece) ? new byte[0] : all;
        return Optional.of(all).filter(_ -> isLast(piece));
    }
}
