package org.hollowmere.core.crypto;

import static org.hollowmere.core.crypto.Crypto.KEM_PUBLIC;
import static org.hollowmere.core.crypto.Crypto.KEM_SEED;
import static org.hollowmere.core.crypto.Crypto.KEY;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Security;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.DecapsulateException;
import javax.crypto.KEM;
import javax.crypto.KEMSpi;
import org.hollowmere.core.crypto.Crypto.Encapsulation;
import org.hollowmere.core.crypto.Crypto.KemKey;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;

/** The JDK's ML-KEM-768 (FIPS 203) on raw keys and given seeds. A router with no destination never loads it. */
final class MlKem {
    private static final String ALGORITHM = "ML-KEM-768";

    private static final String SECRET_FORMAT = "Generic";

    /** What X.509 puts in front of a raw public key. */
    private static final String KEY_PREFIX = "308204b2300b0609608648016503040402038204a100";

    private MlKem() {}

    static KemKey key(byte[] seed) {
        try {
            var generator = KeyPairGenerator.getInstance(ALGORITHM);
            generator.initialize(NamedParameterSpec.ML_KEM_768, new FixedSeed(Primitives.sized(seed, KEM_SEED)));
            KeyPair pair = generator.generateKeyPair();
            byte[] encoded = pair.getPublic().getEncoded();
            return new Key(
                    Arrays.copyOfRange(encoded, encoded.length - KEM_PUBLIC, encoded.length),
                    kem().engineNewDecapsulator(pair.getPrivate(), null));
        } catch (GeneralSecurityException cause) {
            throw missing(cause);
        }
    }

    static Encapsulation encapsulate(byte[] publicKey, byte[] seed) throws Malformed {
        if (publicKey.length != KEM_PUBLIC) throw new Malformed("not an ML-KEM key");
        var encoded = new X509EncodedKeySpec(new WireWriter()
                .bytes(HexFormat.of().parseHex(KEY_PREFIX))
                .bytes(publicKey)
                .toBytes());
        try {
            KEM.Encapsulated result = kem().engineNewEncapsulator(
                            KeyFactory.getInstance(ALGORITHM).generatePublic(encoded),
                            null,
                            new FixedSeed(Primitives.sized(seed, KEY)))
                    .engineEncapsulate(0, KEY, SECRET_FORMAT);
            return new Encapsulation(result.encapsulation(), result.key().getEncoded());
        } catch (InvalidKeyException | InvalidKeySpecException _) {
            throw new Malformed("not an ML-KEM key");
        } catch (GeneralSecurityException cause) {
            throw missing(cause);
        }
    }

    /** What {@link KEM#getInstance} wraps. That would first open every jar, whose indexes then take 2 MB for good. */
    private static KEMSpi kem() throws GeneralSecurityException {
        return (KEMSpi)
                Security.getProvider("SunJCE").getService("KEM", ALGORITHM).newInstance(null);
    }

    private static IllegalStateException missing(GeneralSecurityException cause) {
        return new IllegalStateException("this Java has no " + ALGORITHM, cause);
    }

    private record Key(byte[] raw, KEMSpi.DecapsulatorSpi decapsulator) implements KemKey {
        @Override
        public byte[] publicKey() {
            return raw.clone();
        }

        @Override
        public byte[] decapsulate(byte[] ciphertext) {
            try {
                return decapsulator
                        .engineDecapsulate(ciphertext, 0, KEY, SECRET_FORMAT)
                        .getEncoded();
            } catch (DecapsulateException cause) {
                throw new IllegalArgumentException("a ciphertext of the wrong size", cause);
            }
        }
    }

    /** The JDK takes seeds only from a SecureRandom. This one returns the given seed, and throws if asked for more. */
    private static final class FixedSeed extends SecureRandom {
        private static final long serialVersionUID = 1;
        private final transient ByteBuffer seed;

        FixedSeed(byte[] seed) {
            super(null, null);
            this.seed = ByteBuffer.wrap(seed);
        }

        @Override
        public void nextBytes(byte[] into) {
            seed.get(into);
        }
    }
}
