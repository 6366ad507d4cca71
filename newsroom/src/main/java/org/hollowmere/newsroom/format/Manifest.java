package org.hollowmere.newsroom.format;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Suite;

/**
 * The hashes of the encrypted chunks of a letter's files. With it anyone can check any chunk, whoever supplied it.
 *
 * @param length of the files together, padded, before encryption
 */
public record Manifest(long length, byte[] hashes) {
    public static final int CHUNK = 256 << 10;
    public static final int SEALED_CHUNK = CHUNK + Crypto.TAG;

    /** Of all the files of one letter together. */
    public static final long MAX_LENGTH = 5L << 30;

    static final Manifest EMPTY = new Manifest(0, new byte[0]);

    static Manifest parse(byte[] payload) throws Malformed {
        var in = new WireReader(payload);
        long length = in.i64();
        if (length < 1 || length > MAX_LENGTH) throw new Malformed("the files' length is out of range");
        return in.end(new Manifest(length, in.bytes(chunksIn(length) * Crypto.KEY)));
    }

    byte[] toBytes() {
        return new WireWriter().i64(length).bytes(hashes).toBytes();
    }

    public int chunks() {
        return chunksIn(length);
    }

    public long sealedLength() {
        return length + (long) chunks() * Crypto.TAG;
    }

    public int sealedLength(int index) {
        return (int) Math.min(SEALED_CHUNK, sealedLength() - (long) index * SEALED_CHUNK);
    }

    public boolean matches(int index, byte[] sealed) {
        if (index < 0 || index >= chunks() || sealed.length != sealedLength(index)) return false;
        return Arrays.equals(hashes, index * Crypto.KEY, (index + 1) * Crypto.KEY, hash(sealed), 0, Crypto.KEY);
    }

    static byte[] hash(byte[] sealed) {
        return Suite.hash("chunk", sealed);
    }

    static int chunksIn(long length) {
        return (int) Math.ceilDiv(length, CHUNK);
    }
}
