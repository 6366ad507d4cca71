package org.hollowmere.core.crypto;

/** Argon2id (RFC 9106, version 0x13) with one lane and 32 bytes of output. Any thread may use it. */
public record Argon2id(int passes, int memoryMib) {
    public static final int SALT = 16;

    public byte[] hash(byte[] password, byte[] salt) {
        byte[] hash = Primitives.linked().argon2id(this, password, Primitives.sized(salt, SALT));
        if (hash == null) throw new OutOfMemoryError("Argon2id needs " + memoryMib + " MiB");
        return hash;
    }
}
