package org.hollowmere.core.crypto;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Argon2id (RFC 9106, version 0x13) with one lane and 32 bytes of output. Any thread may use it. */
public record Argon2id(int passes, int memoryMib) {
    public static final int SALT = 16;

    private static final int ALGORITHM_ARGON2ID13 = 2;
    private static final MethodHandle PWHASH = Sodium.slowFunction(
            "crypto_pwhash", ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT);

    public byte[] hash(byte[] password, byte[] salt) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment out = arena.allocate(Crypto.KEY);
            MemorySegment in = arena.allocateFrom(JAVA_BYTE, password);
            int status = Sodium.call(
                    PWHASH,
                    out,
                    out.byteSize(),
                    in,
                    in.byteSize(),
                    arena.allocateFrom(JAVA_BYTE, Sodium.sized(salt, SALT)),
                    (long) passes,
                    (long) memoryMib << 20,
                    ALGORITHM_ARGON2ID13);
            byte[] hash = out.toArray(JAVA_BYTE);
            in.fill((byte) 0);
            out.fill((byte) 0);
            if (status != 0) throw new OutOfMemoryError("Argon2id needs " + memoryMib + " MiB");
            return hash;
        }
    }
}
