package org.hollowmere.core.crypto;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import org.hollowmere.core.wire.Malformed;

/**
 * The X25519 keys of the routers that were used last. Converting one costs as much as the rest of its layer in a build,
 * and builds and lookups name the same guards and floodfills again and again.
 */
public final class RouterKeyCache {
    static final int CAPACITY = 64;

    private final LinkedHashMap<ByteBuffer, byte[]> converted = new LinkedHashMap<>();

    public byte[] get(byte[] identity, Crypto crypto) throws Malformed {
        ByteBuffer name = ByteBuffer.wrap(identity.clone());
        byte[] key = converted.get(name);
        if (key == null) key = crypto.agreementPublicOf(identity);
        converted.putLast(name, key);
        if (converted.size() > CAPACITY) converted.pollFirstEntry();
        return key.clone();
    }
}
