package org.hollowmere.core.crypto;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Argon2id (RFC 9106, version 0x13) with one lane and 32 bytes of output. Any thread may use it. */
public record Argon2id(int passes, int memoryMib) {
    public static final int SALT = 16;

    private static final int ALGORITHM_ARGON2ID13 = 2;

    /** It takes so long that it must not hold up the garbage collector, so its memory is off the heap. */
    private static final MethodHandle PWHASH = Linker.nativeLinker()
            .downcallHandle(
                    Sodium.function("crypto_pwhash"),
                    FunctionDescriptor.of(
                            JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT));

    public byte[] hash(byte[] password, byte[] salt) {
        Sodium.sized(salt, SALT);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment out = arena.allocate(Crypto.KEY);
            MemorySegment in = arena.allocateFrom(JAVA_BYTE, password);
            int status = (int) PWHASH.invokeExact(
                    out,
                    out.byteSize(),
                    in,
                    in.byteSize(),
                    arena.allocateFrom(JAVA_BYTE, salt),
                    (long) passes,
                    (long) memoryMib << 20,
                    ALGORITHM_ARGON2ID13);
            byte[] hash = out.toArray(JAVA_BYTE);
            in.fill((byte) 0);
            out.fill((byte) 0);
            if (status != 0) throw new OutOfMemoryError("Argon2id needs " + memoryMib + " MiB");
            return hash;
        } catch (Throwable cause) {
            throw Sodium.broken(cause);
        }
    }
}
