package org.hollowmere.core.crypto;

/** Authenticated encryption in place, with a 32-byte key. The nonce is four zero bytes and a little-endian counter. */
public interface Aead {
    /**
     * The first {@code clear} bytes at {@code offset} are associated data, the next {@code length} are encrypted, and the
     * tag is written behind them.
     */
    void seal(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length);

    /**
     * Reverses {@link #seal}; {@code length} excludes the tag. If it returns false, the encrypted part is undefined.
     */
    boolean open(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length);
}
