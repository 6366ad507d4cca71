package org.hollowmere.core.netdb;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** A floodfill's side of {@link RequestEnvelope}. It caches publishers' keys, so that a renewal costs no key agreement. */
final class RequestOpener {
    private static final class Ephemeral extends Id {
        Ephemeral(byte[] bytes) {
            super(bytes);
        }
    }

    private final Crypto crypto;
    private final byte[] secret;
    private final Expiring<Ephemeral, byte[]> keys;

    RequestOpener(Essentials essentials, Seed identity, int publishers) {
        crypto = essentials.crypto();
        secret = crypto.agreementSecretOf(identity.reveal());
        keys = new Expiring<>(essentials.timers(), Proof.GOOD_FOR_MILLIS, publishers);
    }

    Request open(long name, byte[] envelope) throws Malformed {
        int length = envelope.length - Crypto.KEY - Crypto.TAG;
        if (length < 0) throw new Malformed("truncated");
        var ephemeral = new Ephemeral(Arrays.copyOf(envelope, Crypto.KEY));
        byte[] key = keys.get(ephemeral);
        if (key == null) key = RequestEnvelope.key(crypto, secret, ephemeral.reveal());
        if (!crypto.open(key, name, envelope, 0, Crypto.KEY, length)) throw new Malformed("not for us");
        Request request = Request.read(new WireReader(envelope, Crypto.KEY, length));
        if (request instanceof Request.Renew || request instanceof Request.Store) keys.put(ephemeral, key);
        return request;
    }
}
