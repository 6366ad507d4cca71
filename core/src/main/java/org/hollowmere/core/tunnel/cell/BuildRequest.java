package org.hollowmere.core.tunnel.cell;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/**
 * A build message as one hop sees it.
 *
 * @param key shared with the owner, for the answer
 * @param onward the message for the next hop
 */
public record BuildRequest(BuildRecord record, byte[] ownerEphemeral, byte[] key, byte[] onward) {
    private static final int STEP = BuildRecord.SIZE + Crypto.TAG + Crypto.KEY;
    public static final int SIZE = Onion.HOPS * STEP;

    public static BuildRequest open(Crypto crypto, byte[] routerSecret, WireReader in) throws Malformed {
        byte[] message = in.end(in.bytes(SIZE));
        byte[] ephemeral = Arrays.copyOfRange(message, SIZE - Crypto.KEY, SIZE);
        byte[] key = key(crypto, crypto.agree(routerSecret, ephemeral), ephemeral);
        if (!crypto.open(key, 0, message, 0, 0, SIZE - STEP + BuildRecord.SIZE)) throw new Malformed("not for us");
        byte[] onward = new byte[SIZE];
        Onion.fill(crypto, key, 0, onward, 0, STEP);
        System.arraycopy(message, 0, onward, STEP, SIZE - STEP);
        return new BuildRequest(
                BuildRecord.read(new WireReader(message, SIZE - STEP, BuildRecord.SIZE)), ephemeral, key, onward);
    }

    /** The owner's side: the layer that {@link #open} takes off. */
    public static Onion.Layer layer(Crypto crypto, byte[] ephemeralSecret, RouterId hop, BuildRecord record)
            throws Malformed {
        byte[] ephemeral = crypto.agreementPublic(ephemeralSecret);
        byte[] shared = crypto.agree(ephemeralSecret, crypto.agreementPublicOfRouter(hop.reveal()));
        return new Onion.Layer(key(crypto, shared, ephemeral), 0, record.toBytes(), ephemeral);
    }

    private static byte[] key(Crypto crypto, byte[] shared, byte[] ephemeral) {
        return crypto.hmac(shared, Bytes.ascii("hollowmere 1 build"), ephemeral);
    }
}
