package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.wire.Suite;

/** A journalist's public signing key. */
public final class JournalistId extends Id implements Comparable<JournalistId> {
    public JournalistId(byte[] bytes) {
        super(bytes);
    }

    public static JournalistId of(Seed journalist) {
        return new JournalistId(Suite.publicKey(journalist));
    }

    @Override
    public int compareTo(JournalistId other) {
        return compareBytes(other);
    }
}
