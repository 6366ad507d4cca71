package org.hollowmere.daemon.serve;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.WireWriter;

/**
 * The header of HAProxy's PROXY protocol, with a pseudonym for the visitor in place of an IP address.
 *
 * <p>The pseudonym is a keyed hash of the address that the visitor has proved to hold. The key follows from the site's, so
 * all of a site's routers agree, and the logs of two sites cannot be joined.
 */
public final class ProxyHeader {
    /**
     * 2001:20::/28 is for identifiers that are hashes, and is never routed (RFC 7343). A private range would not do: servers
     * trust those, for example to state a client's address in X-Forwarded-For.
     */
    private static final String PREFIX = "2001:2";

    private static final int GROUPS_AFTER_PREFIX = 6;

    /** The header needs an address for the site and a port for the visitor. Neither means anything. */
    private static final String SITE = "2001:20::";

    private static final int VISITORS_PORT = 65_535;

    /** Version 2's signature, and its codes for a proxied connection of TCP over IPv6. */
    private static final String BINARY_START = "\r\n\r\n\0\r\nQUIT\n!!";

    /** The first of the types that are left to applications. */
    private static final int READER_FIELD = 0xe0;

    private final Crypto crypto;
    private final byte[] key;

    public ProxyHeader(Crypto crypto, Seed siteKeys) {
        this.crypto = crypto;
        this.key = crypto.hmac(siteKeys.reveal(), "hollowmere visitor pseudonym 1".getBytes(US_ASCII));
    }

    /** {@code port} is the one that the visitor asked for. */
    byte[] of(Address visitor, int port) {
        return ("PROXY TCP6 " + pseudonym(visitor.reveal()) + " " + SITE + " " + VISITORS_PORT + " " + port + "\r\n")
                .getBytes(US_ASCII);
    }

    /** In version 2, since version 1 has no room for the name. */
    byte[] ofReader(String name, int port) {
        WireWriter fields = new WireWriter()
                .bytes(InetAddress.ofLiteral(pseudonymOf(name)).getAddress())
                .bytes(InetAddress.ofLiteral(SITE).getAddress())
                .u16(VISITORS_PORT)
                .u16(port)
                .u8(READER_FIELD)
                .blob(name.getBytes(US_ASCII));
        return new WireWriter()
                .bytes(BINARY_START.getBytes(US_ASCII))
                .blob(fields.toBytes())
                .toBytes();
    }

    /** An invited reader's follows from the name, and so lasts. */
    public String pseudonymOf(String reader) {
        return pseudonym(crypto.hmac(key, reader.getBytes(US_ASCII)));
    }

    private String pseudonym(byte[] visitor) {
        var hash = ByteBuffer.wrap(crypto.hmac(key, visitor));
        var text = new StringBuilder(PREFIX).append(Integer.toHexString(hash.get() & 0xf));
        for (int i = 0; i < GROUPS_AFTER_PREFIX; i++) text.append(':').append(Integer.toHexString(hash.getChar()));
        return text.toString();
    }
}
