package org.hollowmere.core.netdb;

import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.tunnel.Lease;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** Where a floodfill sends its reply, and the one-time key that hides it from the gateway. */
record ReturnAddress(Lease lease, byte[] key) {
    static ReturnAddress read(WireReader in) throws Malformed {
        return new ReturnAddress(new Lease(Contact.read(in), in.i64(), 0), in.bytes(Crypto.KEY));
    }

    WireWriter write(WireWriter out) {
        return lease.gateway().write(out).i64(lease.id()).bytes(key);
    }

    /** What the reply's parcels start with. */
    long name(Crypto crypto) {
        return Bytes.i64(crypto.hmac(key, Bytes.ascii("reply name")), 0);
    }

    /** The nonce is random, since a replayed request may be answered differently. */
    List<byte[]> seal(Essentials essentials, Reply reply) {
        long nonce = essentials.random().nextLong();
        byte[] sealed =
                reply.write(new WireWriter().i64(nonce)).zeros(Crypto.TAG).toBytes();
        essentials.crypto().seal(key, nonce, sealed, Long.BYTES, 0, sealed.length - Long.BYTES - Crypto.TAG);
        return Parts.split(name(essentials.crypto()), sealed);
    }

    Reply open(Crypto crypto, byte[] sealed) throws Malformed {
        int length = sealed.length - Long.BYTES - Crypto.TAG;
        if (length < 0 || !crypto.open(key, Bytes.i64(sealed, 0), sealed, Long.BYTES, 0, length)) {
            throw new Malformed("forged reply");
        }
        return Reply.read(new WireReader(sealed, Long.BYTES, length));
    }
}
