package org.hollowmere.core.crypto;

import static org.hollowmere.core.crypto.Crypto.KEY;
import static org.hollowmere.core.crypto.Crypto.SIGNATURE;
import static org.hollowmere.core.crypto.Primitives.sized;

import java.util.Arrays;
import java.util.HexFormat;
import org.hollowmere.core.crypto.Crypto.Signer;
import org.hollowmere.core.crypto.Primitives.Function;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;

/** RFC 8032 signatures, and the key blinding of Tor's onion services. */
final class Ed25519 {
    private static final Function KEY_PAIR = Primitives.linked().function("crypto_sign_seed_keypair");
    private static final Function SIGN = Primitives.linked().function("crypto_sign_detached");
    private static final Function VERIFY = Primitives.linked().function("crypto_sign_verify_detached");
    private static final Function TO_MONTGOMERY = Primitives.linked().function("crypto_sign_ed25519_pk_to_curve25519");
    private static final Function TIMES_POINT = Primitives.linked().function("crypto_scalarmult_ed25519_noclamp");
    private static final Function TIMES_BASE = Primitives.linked().function("crypto_scalarmult_ed25519_base_noclamp");
    private static final Function REDUCE = Primitives.linked().function("crypto_core_ed25519_scalar_reduce");
    private static final Function MULTIPLY = Primitives.linked().function("crypto_core_ed25519_scalar_mul");
    private static final Function ADD = Primitives.linked().function("crypto_core_ed25519_scalar_add");

    /** The subgroup's order less one, little-endian. */
    private static final String MINUS_ONE = "ecd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

    private Ed25519() {}

    static Signer signer(byte[] seed) {
        byte[] publicKey = new byte[KEY];
        byte[] secret = new byte[2 * KEY];
        KEY_PAIR.call(publicKey, secret, sized(seed, KEY));
        return new Plain(publicKey, secret);
    }

    static Signer blindedSigner(byte[] seed, byte[] factor) {
        byte[] scalar = combine(MULTIPLY, blindingScalar(factor), reduce(secretScalar(seed)));
        // Unlike Tor's, the nonce key depends on the factor: one nonce under two blindings would reveal the secret.
        byte[] nonceKey = Arrays.copyOfRange(Sha2.sha512(seed), KEY, 2 * KEY);
        return new Blinded(
                timesBase(scalar),
                scalar,
                Arrays.copyOf(Sha2.sha512(Bytes.ascii("hollowmere blinded nonce"), nonceKey, factor), KEY));
    }

    static byte[] blind(byte[] publicKey, byte[] factor) throws Malformed {
        byte[] blinded = new byte[KEY];
        if (publicKey.length != KEY || TIMES_POINT.call(blinded, blindingScalar(factor), publicKey) != 0) {
            throw new Malformed("not a signing key");
        }
        return blinded;
    }

    static boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        return publicKey.length == KEY
                && signature.length == SIGNATURE
                && VERIFY.call(signature, message, message.length, publicKey) == 0;
    }

    /**
     * Checks that {@code (L - 1) * A = -A}. The test in libsodium up to 1.0.20 lets a component of order 2 pass, and
     * routers with different versions of it must agree on which router infos are valid.
     */
    static boolean isInPrimeOrderSubgroup(byte[] publicKey) {
        byte[] product = new byte[KEY];
        if (publicKey.length != KEY || TIMES_POINT.call(product, HexFormat.of().parseHex(MINUS_ONE), publicKey) != 0) {
            return false;
        }
        product[KEY - 1] ^= (byte) 0x80; // The sign of x.
        return Arrays.equals(product, publicKey);
    }

    static byte[] secretScalar(byte[] seed) {
        return clamp(Sha2.sha512(sized(seed, KEY)));
    }

    static byte[] toMontgomery(byte[] publicKey) throws Malformed {
        byte[] converted = new byte[KEY];
        if (publicKey.length != KEY || TO_MONTGOMERY.call(converted, publicKey) != 0) {
            throw new Malformed("not a signing key");
        }
        return converted;
    }

    private static byte[] blindingScalar(byte[] factor) {
        return reduce(clamp(sized(factor, KEY)));
    }

    private static byte[] clamp(byte[] bytes) {
        byte[] scalar = Arrays.copyOf(bytes, KEY);
        scalar[0] &= (byte) 248;
        scalar[31] = (byte) ((scalar[31] & 63) | 64);
        return scalar;
    }

    private static byte[] reduce(byte[] number) {
        byte[] scalar = new byte[KEY];
        REDUCE.call(scalar, Arrays.copyOf(number, 2 * KEY));
        return scalar;
    }

    private static byte[] combine(Function operation, byte[] left, byte[] right) {
        byte[] scalar = new byte[KEY];
        operation.call(scalar, left, right);
        return scalar;
    }

    private static byte[] timesBase(byte[] scalar) {
        byte[] point = new byte[KEY];
        if (TIMES_BASE.call(point, scalar) != 0) throw new IllegalStateException("a hash came out as zero");
        return point;
    }

    private record Plain(byte[] point, byte[] secret) implements Signer {
        @Override
        public byte[] publicKey() {
            return point.clone();
        }

        @Override
        public byte[] sign(byte[] message) {
            byte[] signature = new byte[SIGNATURE];
            SIGN.call(signature, null, message, message.length, secret);
            return signature;
        }
    }

    /** Section 5.1.6 of RFC 8032 from step 2 on, since a blinded scalar has no seed to hand to libsodium. */
    private record Blinded(byte[] point, byte[] scalar, byte[] nonceKey) implements Signer {
        @Override
        public byte[] publicKey() {
            return point.clone();
        }

        @Override
        public byte[] sign(byte[] message) {
            byte[] nonce = reduce(Sha2.sha512(nonceKey, message));
            byte[] commitment = timesBase(nonce);
            byte[] challenge = reduce(Sha2.sha512(commitment, point, message));
            byte[] signature = Arrays.copyOf(commitment, SIGNATURE);
            System.arraycopy(combine(ADD, nonce, combine(MULTIPLY, challenge, scalar)), 0, signature, KEY, KEY);
            return signature;
        }
    }
}
