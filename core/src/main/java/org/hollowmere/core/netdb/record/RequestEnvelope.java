package org.hollowmere.core.netdb.record;

import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;

/**
 * Encrypts requests to one floodfill under one ephemeral key, so that the tunnel endpoint cannot read them. Requests
 * that share an instance are linkable, so it is reused only for the same record through the same tunnel.
 */
public final class RequestEnvelope {
    private final Environment env;
    private final byte[] ephemeral;
    private final byte[] key;

    public RequestEnvelope(Environment env, RouterId floodfill) throws Malformed {
        this.env = env;
        Crypto crypto = env.crypto();
        byte[] secret = env.randomKey();
        ephemeral = crypto.agreementPublic(secret);
        key = key(crypto, secret, crypto.agreementPublicOfRouter(floodfill.reveal()));
    }

    /** Encrypts a request and splits it into datagrams. Their random name is also the nonce. */
    public List<byte[]> seal(byte[] request) {
        long name = env.random().nextLong() & Long.MAX_VALUE;
        byte[] envelope = new WireWriter(Crypto.KEY + request.length + Crypto.TAG)
                .bytes(ephemeral)
                .bytes(request)
                .zeros(Crypto.TAG)
                .toBytes();
        env.crypto().seal(key, name, envelope, 0, Crypto.KEY, request.length);
        return Parts.split(name, envelope);
    }

    /** A floodfill takes these for a while after it has stored a record that came in this envelope. */
    public ShortRenewals shortRenewals() {
        return new ShortRenewals(env.crypto(), key);
    }

    public static byte[] key(Crypto crypto, byte[] ownSecret, byte[] otherPublic) throws Malformed {
        return crypto.hmac(crypto.agree(ownSecret, otherPublic), Bytes.ascii("hollowmere 1 envelope"));
    }
}
