package org.hollowmere.core.backup;

import org.hollowmere.core.env.Environment;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.WireWriter;

/**
 * Stateless proof that an asker receives at its address, as in DTLS. A list is 40 times the size of a request, so the
 * proof lasts only seconds: whoever has left an address must not be able to aim lists at its next user.
 */
final class AddressCookies {
    /** A cookie is good in the period in which it was made, and in the next. */
    static final long PERIOD_MILLIS = 3_000;

    private final Environment env;
    private final byte[] secret;

    AddressCookies(Environment env) {
        this.env = env;
        secret = env.randomKey();
    }

    long issue(Endpoint asker) {
        return cookie(asker, env.now());
    }

    boolean isValid(Endpoint asker, long token) {
        return token == issue(asker) || token == cookie(asker, env.now() - PERIOD_MILLIS);
    }

    private long cookie(Endpoint asker, long time) {
        byte[] input = asker.write(new WireWriter().i64(Math.floorDiv(time, PERIOD_MILLIS)))
                .toBytes();
        return Bytes.i64(env.crypto().hmac(secret, input), 0);
    }
}
