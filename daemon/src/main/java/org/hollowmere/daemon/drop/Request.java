package org.hollowmere.daemon.drop;

import java.util.Arrays;
import java.util.HexFormat;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * What a source says to a drop; docs/protocol/drop.md has the bytes. Each stands alone, and may be repeated. The token
 * is a secret that names the submission, so that nobody else can add to it or ask about it.
 */
sealed interface Request {
    /** No text starts like this, since 0xff is not in UTF-8. The last byte is the version. */
    long MAGIC = 0xff_68_6d_64_72_6f_70_01L;

    int OFFER = 1;
    int PIECE = 2;
    int ID_DIGITS = 16;

    byte[] token();

    byte[] toBytes();

    /** The submission's public name: its folder at the drop, and the number on its receipt. */
    static String idOf(byte[] token) {
        return HexFormat.of().formatHex(Sha256.of(token), 0, ID_DIGITS / 2);
    }

    static boolean isOne(byte[] message) {
        return Arrays.equals(Arrays.copyOf(message, Long.BYTES), Bytes.of(MAGIC));
    }

    static Request read(byte[] message) throws Malformed {
        var in = new WireReader(message);
        in.skip(Long.BYTES);
        return switch (in.u8()) {
            case OFFER -> new Offer(in.bytes(Sha256.SIZE), Manifest.read(in));
            case PIECE -> new Piece(in.bytes(Sha256.SIZE), in.i64(), in.rest());
            default -> throw new Malformed("unknown request");
        };
    }

    record Offer(byte[] token, Manifest manifest) implements Request {
        @Override
        public byte[] toBytes() {
            return start(OFFER, token).bytes(manifest.toBytes()).toBytes();
        }
    }

    record Piece(byte[] token, long offset, byte[] data) implements Request {
        @Override
        public byte[] toBytes() {
            return start(PIECE, token).i64(offset).bytes(data).toBytes();
        }
    }

    private static WireWriter start(int kind, byte[] token) {
        return new WireWriter().i64(MAGIC).u8(kind).bytes(token);
    }
}
