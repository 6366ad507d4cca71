package org.hollowmere.node.bridge;

import java.util.HexFormat;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * The payload of a client's handshake message.
 *
 * @param session the same in all connections of one run of the client
 * @param claim decides the session's UDP port; a server's is the same in every run
 */
record Hello(byte[] session, byte[] claim) {
    static final int TOKEN = 16;

    private static final int VERSION = 1;

    static Hello read(byte[] payload) throws Malformed {
        var in = new WireReader(payload);
        if (in.u8() != VERSION) throw new Malformed("an unknown version");
        return new Hello(in.bytes(TOKEN), in.end(in.bytes(TOKEN)));
    }

    byte[] toBytes() {
        return new WireWriter()
                .u8(VERSION)
                .bytes(session, 0, TOKEN)
                .bytes(claim, 0, TOKEN)
                .toBytes();
    }

    String sessionName() {
        return HexFormat.of().formatHex(session);
    }

    String claimName() {
        return HexFormat.of().formatHex(claim);
    }

    /** Stands for the client's address, where the bridge is not told that. */
    long standInForAddress() {
        return Bytes.i64(session, 0);
    }
}
