package org.hollowmere.core.tunnel.cell;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.ZeroRttKey;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * One hop's reply to a build. Replies return in a fixed-size message, to which each hop adds its own and a layer of
 * encryption.
 */
public sealed interface BuildReply {
    int BODY = 1 + Crypto.KEY + Long.BYTES + Crypto.KEY;
    int SALT = 16;
    int SLOT = SALT + BODY + Crypto.TAG;
    int SIZE = Onion.HOPS * SLOT;

    /** How gladly a relay has accepted. */
    enum Room {
        AMPLE(0),
        /** What is left is for pools that have no other tunnel. */
        SCARCE(5),
        /** It is shedding load, and prefers not to be used. */
        SHEDDING(4);

        private final int kind;

        Room(int kind) {
            this.kind = kind;
        }
    }

    /** The lease id and 0-RTT key matter only from a gateway. */
    record Accepted(byte[] ephemeral, long leaseId, ZeroRttKey zeroRttKey, Room room) implements BuildReply {}

    record Refused(BuildRefusal why, int retryAfterSeconds) implements BuildReply {}

    record NextDeclined() implements BuildReply {}

    record NextUnreachable() implements BuildReply {}

    /** Puts this answer in front of those from further out, which are zeros if there are none. */
    default byte[] wrap(Crypto crypto, RandomGenerator random, byte[] buildKey, byte[] further) {
        var out = new WireWriter(SIZE).bytes(Bytes.random(random, SALT));
        switch (this) {
            case Accepted(byte[] ephemeral, long leaseId, ZeroRttKey zeroRttKey, Room room) ->
                out.u8(room.kind).bytes(ephemeral).i64(leaseId).bytes(zeroRttKey.reveal());
            case Refused(BuildRefusal why, int retryAfterSeconds) ->
                out.u8(1).u8(why.ordinal()).u16(retryAfterSeconds);
            case NextDeclined _ -> out.u8(2);
            case NextUnreachable _ -> out.u8(3);
        }
        byte[] message =
                out.zeros(SLOT - out.length()).bytes(further, 0, SIZE - SLOT).toBytes();
        byte[] key = key(crypto, buildKey, message);
        crypto.seal(key, 1, message, SALT, 0, BODY);
        crypto.xorKeystream(key, 2, message, SLOT, SIZE - SLOT);
        return message;
    }

    /** Takes the nearest hop's answer off {@code message}, in place. */
    static BuildReply unwrap(Crypto crypto, byte[] buildKey, byte[] message) throws Malformed {
        byte[] key = key(crypto, buildKey, message);
        if (!crypto.open(key, 1, message, SALT, 0, BODY)) throw new Malformed("forged answer");
        var in = new WireReader(Arrays.copyOfRange(message, SALT, SALT + BODY));
        crypto.xorKeystream(key, 2, message, SLOT, SIZE - SLOT);
        System.arraycopy(message, SLOT, message, 0, SIZE - SLOT);
        int kind = in.u8();
        for (Room room : Room.values()) {
            if (kind == room.kind)
                return new Accepted(in.bytes(Crypto.KEY), in.i64(), new ZeroRttKey(in.bytes(Crypto.KEY)), room);
        }
        return switch (kind) {
            case 1 -> new Refused(in.oneOf(BuildRefusal.values()), in.u16());
            case 2 -> new NextDeclined();
            case 3 -> new NextUnreachable();
            default -> throw new Malformed("unknown answer");
        };
    }

    /** The key is salted, because a replayed build gets a different reply, which must not reuse a key and nonce. */
    private static byte[] key(Crypto crypto, byte[] buildKey, byte[] message) {
        return crypto.hmac(buildKey, Bytes.ascii("answer key"), Arrays.copyOf(message, SALT));
    }
}
