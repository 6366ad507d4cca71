package org.hollowmere.core.garlic;

import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Who may find and reach a private site, as with the client authorisation of Tor's onion services.
 *
 * @param siteSecret locates the site's record; every invitation has it
 */
public record Readers(Seed siteSecret, List<Invited> all) {
    /** Each takes 16 bytes of the record. */
    public static final int MAX = 64;

    static final int SITE_SECRET_BYTES = 16;

    /** {@code secret} decrypts the site's leases, and opens streams. */
    public record Invited(String name, Seed secret) {}

    public Readers {
        if (all.size() > MAX) throw new IllegalArgumentException("too many readers");
        all = List.copyOf(all);
    }

    public boolean admit(@Nullable Invited reader) {
        return reader != null && all.contains(reader);
    }

    /** The site's secret follows from its keys, so that all its routers agree. */
    public static Readers of(Crypto crypto, Seed siteKeys, List<Invited> all) {
        return new Readers(siteSecretOf(crypto.hmac(siteKeys.reveal(), Bytes.ascii("hollowmere 1 site secret"))), all);
    }

    static Seed siteSecretOf(byte[] bytes) {
        return new Seed(Arrays.copyOf(Arrays.copyOf(bytes, SITE_SECRET_BYTES), Seed.SIZE));
    }
}
