package org.hollowmere.daemon.serve;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;

/**
 * The header of HAProxy's PROXY protocol, version 1, with a pseudonym for the visitor in place of an IP address.
 *
 * <p>The pseudonym is a keyed hash of the address that the visitor has proved to hold. The key follows from the site's, so
 * all of a site's routers agree, and the logs of two sites cannot be joined.
 */
final class ProxyHeader {
    /**
     * 2001:20::/28 is for identifiers that are hashes, and is never routed (RFC 7343). A private range would not do: servers
     * trust those, for example to state a client's address in X-Forwarded-For.
     */
    private static final String PREFIX = "2001:2";

    private static final int GROUPS_AFTER_PREFIX = 6;

    /** The header needs an address for the site and a port for the visitor. Neither means anything. */
    private static final String SITE_AND_VISITORS_PORT = " 2001:20:: 65535 ";

    private final Crypto crypto;
    private final byte[] key;

    ProxyHeader(Crypto crypto, Seed siteKeys) {
        this.crypto = crypto;
        this.key = crypto.hmac(siteKeys.reveal(), "hollowmere visitor pseudonym 1".getBytes(US_ASCII));
    }

    /** {@code port} is the one that the visitor asked for. */
    byte[] of(Address visitor, int port) {
        var hash = ByteBuffer.wrap(crypto.hmac(key, visitor.reveal()));
        var line = new StringBuilder("PROXY TCP6 " + PREFIX).append(Integer.toHexString(hash.get() & 0xf));
        for (int i = 0; i < GROUPS_AFTER_PREFIX; i++) line.append(':').append(Integer.toHexString(hash.getChar()));
        return (line + SITE_AND_VISITORS_PORT + port + "\r\n").getBytes(US_ASCII);
    }
}
