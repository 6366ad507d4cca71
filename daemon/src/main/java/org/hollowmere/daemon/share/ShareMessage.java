package org.hollowmere.daemon.share;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** What the two ends of a share say to each other. */
@SuppressWarnings("ArrayRecordComponent") // Messages with bytes are never compared.
sealed interface ShareMessage {
    int CLAIM_BYTES = 16;

    /** Opens every stream. The first {@code claim} that the sender sees is the only one that it serves. */
    record Hello(byte[] secret, byte[] claim) implements ShareMessage {}

    /** The next entries of the manifest. A long one would not cross a slow line within one message's deadline. */
    record Files(Manifest piece, boolean isLast) implements ShareMessage {
        private static final int ENTRIES = 16;

        static List<Files> inPieces(Manifest manifest) {
            List<Manifest.Entry> all = manifest.files();
            var pieces = new ArrayList<Files>();
            for (int start = 0; start < all.size(); start += ENTRIES) {
                int end = Math.min(all.size(), start + ENTRIES);
                pieces.add(new Files(new Manifest(all.subList(start, end)), end == all.size()));
            }
            return pieces;
        }
    }

    /** Asks for that file from that offset, and for all the files after it. */
    record Fetch(int index, long offset) implements ShareMessage {}

    /** The next bytes, all of one file. */
    record Data(byte[] bytes) implements ShareMessage {}

    enum Signal implements ShareMessage {
        /** The receiver has checked and saved everything. The sender says it back once it has forgotten the share. */
        DONE,
        /** Another claim came first. */
        TAKEN,
        /** The sender can no longer read a file as it was. */
        CHANGED
    }

    static ShareMessage read(byte[] bytes) throws Malformed {
        var in = new WireReader(bytes);
        return in.end(
                switch (in.u8()) {
                    case 1 -> new Hello(in.bytes(ShareLink.SECRET_BYTES), in.bytes(CLAIM_BYTES));
                    case 2 -> new Files(Manifest.read(in), true);
                    case 3 -> new Fetch(in.u16(), in.i64());
                    case 4 -> new Data(in.rest());
                    case 5 -> in.oneOf(Signal.values());
                    case 6 -> new Files(Manifest.read(in), false);
                    default -> throw new Malformed("a message is of an unknown kind");
                });
    }

    default byte[] toBytes() {
        WireWriter out = switch (this) {
            case Hello(byte[] secret, byte[] claim) ->
                new WireWriter().u8(1).bytes(secret).bytes(claim);
            case Files(Manifest piece, boolean isLast) ->
                new WireWriter().u8(isLast ? 2 : 6).bytes(piece.toBytes());
            case Fetch(int index, long offset) ->
                new WireWriter().u8(3).u16(index).i64(offset);
            case Data(byte[] bytes) -> new WireWriter(bytes.length + 1).u8(4).bytes(bytes);
            case Signal signal -> new WireWriter().u8(5).u8(signal.ordinal());
        };
        return out.toBytes();
    }
}
