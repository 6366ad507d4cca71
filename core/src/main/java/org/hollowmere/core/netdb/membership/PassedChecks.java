package org.hollowmere.core.netdb.membership;

import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * The router infos and keys that an earlier run of this router found valid, so that a restart need not check them again.
 * Each is known by its SipHash. The key of those is secret, so nobody can fit other bytes to one.
 *
 * <p>It says only that bytes are valid. Whether a floodfill enters the table is still decided by peers' votes.
 */
public final class PassedChecks {
    public static final PassedChecks NONE = new PassedChecks(new byte[Crypto.SHORT_HASH_KEY], new long[0]);

    /** Any further ones are checked again. */
    private static final int MAX_HASHES = 8_000;

    private static final byte[] LABEL = Bytes.ascii("hollowmere 1 passed checks");

    private final byte[] key;
    /** Sorted. */
    private final long[] hashes;

    private PassedChecks(byte[] key, long[] hashes) {
        Arrays.sort(hashes);
        this.key = key;
        this.hashes = hashes;
    }

    /** Remembers these whole router infos and routers' keys as valid. */
    public static PassedChecks of(List<byte[]> valid, Seed identity, Crypto crypto) {
        byte[] key = Arrays.copyOf(crypto.hmac(identity.reveal(), LABEL), Crypto.SHORT_HASH_KEY);
        long[] hashes = new long[Math.min(valid.size(), MAX_HASHES)];
        for (int i = 0; i < hashes.length; i++) hashes[i] = crypto.shortHash(key, valid.get(i));
        return new PassedChecks(key, hashes);
    }

    public static PassedChecks read(WireReader in) throws Malformed {
        byte[] key = in.bytes(Crypto.SHORT_HASH_KEY);
        long[] hashes = new long[in.u16()];
        for (int i = 0; i < hashes.length; i++) hashes[i] = in.i64();
        return new PassedChecks(key, hashes);
    }

    public WireWriter write(WireWriter out) {
        out.bytes(key).u16(hashes.length);
        for (long hash : hashes) out.i64(hash);
        return out;
    }

    public boolean has(byte[] bytes, Crypto crypto) {
        return hashes.length > 0 && Arrays.binarySearch(hashes, crypto.shortHash(key, bytes)) >= 0;
    }
}
