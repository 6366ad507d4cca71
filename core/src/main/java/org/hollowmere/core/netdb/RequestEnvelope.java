package org.hollowmere.core.netdb;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** Encrypts a request to one floodfill, so that the endpoint which delivers it reads nothing. */
final class RequestEnvelope {
    static final int OVERHEAD = Crypto.KEY + Crypto.TAG;

    private RequestEnvelope() {}

    /** {@code floodfillKey} is the X25519 form of its identity. */
    static byte[] seal(Essentials essentials, byte[] floodfillKey, byte[] request) throws Malformed {
        Crypto crypto = essentials.crypto();
        byte[] secret = essentials.randomKey();
        byte[] ephemeral = crypto.agreementPublic(secret);
        byte[] envelope = new WireWriter(request.length + OVERHEAD)
                .bytes(ephemeral)
                .bytes(request)
                .zeros(Crypto.TAG)
                .toBytes();
        crypto.seal(key(crypto, crypto.agree(secret, floodfillKey)), 0, envelope, 0, Crypto.KEY, request.length);
        return envelope;
    }

    static WireReader open(Crypto crypto, byte[] secret, byte[] envelope) throws Malformed {
        int length = envelope.length - OVERHEAD;
        if (length < 0) throw new Malformed("truncated");
        byte[] key = key(crypto, crypto.agree(secret, Arrays.copyOf(envelope, Crypto.KEY)));
        if (!crypto.open(key, 0, envelope, 0, Crypto.KEY, length)) throw new Malformed("not for us");
        return new WireReader(envelope, Crypto.KEY, length);
    }

    private static byte[] key(Crypto crypto, byte[] shared) {
        return crypto.hmac(shared, Bytes.ascii("hollowmere 1 envelope"));
    }
}
