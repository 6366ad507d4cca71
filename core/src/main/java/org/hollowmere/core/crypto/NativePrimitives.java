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
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/** The native libsodium, and the JDK's ML-KEM. */
final class NativePrimitives implements Primitives {
    static final Primitives INSTANCE = new NativePrimitives();

    private static final MemorySegment HMAC_INIT = Sodium.function("crypto_auth_hmacsha256_init");
    private static final MemorySegment HMAC_UPDATE = Sodium.function("crypto_auth_hmacsha256_update");
    private static final MemorySegment HMAC_FINAL = Sodium.function("crypto_auth_hmacsha256_final");
    private static final int HMAC_STATE_LONGS =
            Sodium.call(Sodium.function("crypto_auth_hmacsha256_statebytes")) / 8 + 1;

    private record Symbol(MemorySegment address) implements Function {
        @Override
        public int call(@Nullable Object... arguments) {
            return Sodium.call(address, arguments);
        }
    }

    /** Apart, since linking it would delay the start of routers, which never use it. */
    private static final class PasswordHash {
        static final int ARGON2ID13 = 2;

        /** It takes so long that it must not hold up the garbage collector, so its memory is off the heap. */
        static final MethodHandle PWHASH = Linker.nativeLinker()
                .downcallHandle(
                        Sodium.function("crypto_pwhash"),
                        FunctionDescriptor.of(
                                JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG,
                                JAVA_INT));
    }

    private NativePrimitives() {}

    @Override
    public Function function(String name) {
        return new Symbol(Sodium.function(name));
    }

    @Override
    public byte[] hmac(byte[] key, byte[] message) {
        MemorySegment state = MemorySegment.ofArray(new long[HMAC_STATE_LONGS]);
        Sodium.call(HMAC_INIT, state, key, key.length);
        Sodium.call(HMAC_UPDATE, state, message, message.length);
        byte[] mac = new byte[Crypto.KEY];
        Sodium.call(HMAC_FINAL, state, mac);
        return mac;
    }

    @Override
    public ChaChaPoly chaChaPoly() {
        return SodiumAead.chaChaPoly();
    }

    @Override
    public @Nullable Aead aesGcm() {
        return SodiumAead.aesGcm();
    }

    @Override
    public Crypto.KemKey kemKey(byte[] seed) {
        return MlKem.key(seed);
    }

    @Override
    public Crypto.Encapsulation encapsulate(byte[] kemPublic, byte[] seed) throws Malformed {
        return MlKem.encapsulate(kemPublic, seed);
    }

    @Override
    public byte @Nullable [] argon2id(Argon2id cost, byte[] password, byte[] salt) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment out = arena.allocate(Crypto.KEY);
            MemorySegment in = arena.allocateFrom(JAVA_BYTE, password);
            int status = (int) PasswordHash.PWHASH.invokeExact(
                    out,
                    out.byteSize(),
                    in,
                    in.byteSize(),
                    arena.allocateFrom(JAVA_BYTE, salt),
                    (long) cost.passes(),
                    (long) cost.memoryMib() << 20,
                    PasswordHash.ARGON2ID13);
            byte[] hash = out.toArray(JAVA_BYTE);
            in.fill((byte) 0);
            out.fill((byte) 0);
            return status == 0 ? hash : null;
        } catch (Throwable cause) {
            throw Sodium.broken(cause);
        }
    }
}
