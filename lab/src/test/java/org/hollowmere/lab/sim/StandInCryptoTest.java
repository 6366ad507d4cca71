package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** The stand-in must obey the laws that the protocol relies on, so the real suite takes the same test. */
@ParameterizedClass
@MethodSource("suites")
class StandInCryptoTest {
    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));
    private final byte[] key = bytes(32);
    private final byte[] other = bytes(32);
    private final Crypto crypto;

    StandInCryptoTest(Crypto crypto) {
        this.crypto = crypto;
    }

    static List<Crypto> suites() {
        return List.of(new SodiumCrypto(), new StandInCrypto());
    }

    @Test
    void sealedBytesOpenOnlyUnchangedAndWithTheirKeyAndNonce() {
        for (int length : new int[] {0, 1, 8, 29, 100}) {
            byte[] plain = bytes(5 + length + Crypto.TAG);
            byte[] sealed = plain.clone();
            crypto.seal(key, 9, sealed, 0, 5, length);
            assertThat(crypto.open(other, 9, sealed.clone(), 0, 5, length)).isFalse();
            assertThat(crypto.open(key, 10, sealed.clone(), 0, 5, length)).isFalse();
            for (int bit = 0; bit < 8 * sealed.length; bit++) {
                assertThat(crypto.open(key, 9, flipped(sealed, bit), 0, 5, length))
                        .isFalse();
            }
            assertThat(crypto.open(key, 9, sealed, 0, 5, length)).isTrue();
            assertThat(Arrays.copyOf(sealed, 5 + length)).isEqualTo(Arrays.copyOf(plain, 5 + length));
        }
    }

    /** A search has no memory, so the mean is 2^effort, and one in seven takes over twice that. */
    @Test
    void aStampTakesAsManyTriesAsItsEffortSays() {
        int effort = 8;
        long[] tries = new long[4_000];
        for (int i = 0; i < tries.length; i++) {
            byte[] challenge = bytes(32);
            tries[i] = crypto.findStamp(challenge, effort, 0, Long.MAX_VALUE);
            assertThat(crypto.work(challenge, tries[i])).isGreaterThanOrEqualTo(effort);
        }
        assertThat(Arrays.stream(tries).average().orElseThrow()).isBetween(230.0, 280.0);
        assertThat(Arrays.stream(tries).filter(count -> count > 2 << effort).count())
                .isBetween(430L, 650L);
    }

    @Test
    void theKeystreamIsThatOfSealingWhateverTheLength() {
        byte[] sealed = new byte[3 + 40 + Crypto.TAG];
        crypto.seal(key, 4, sealed, 0, 3, 40);
        byte[] stream = new byte[29];
        crypto.xorKeystream(key, 4, stream, 0, 29);
        assertThat(stream).isEqualTo(Arrays.copyOfRange(sealed, 3, 32)).isNotEqualTo(new byte[29]);
    }

    @Test
    void hashesSeeOnlyTheJoinedBytesAndAllOfThem() {
        byte[] text = bytes(45);
        byte[] hash = crypto.hash(text);
        assertThat(crypto.hash(Arrays.copyOf(text, 7), Arrays.copyOfRange(text, 7, 45)))
                .hasSize(32)
                .isEqualTo(hash);
        assertThat(crypto.hash(text, new byte[1])).isNotEqualTo(hash);
        for (int bit = 0; bit < 8 * text.length; bit++) {
            assertThat(crypto.hash(flipped(text, bit))).isNotEqualTo(hash);
        }
        assertThat(crypto.hmac(key, text)).hasSize(32).isNotEqualTo(crypto.hmac(other, text));
    }

    @Test
    void agreementCommutesAlsoFromSigningKeys() throws Malformed {
        byte[] converted = crypto.agreementPublicOf(crypto.signer(key).publicKey());
        byte[] shared = crypto.agree(crypto.agreementSecretOf(key), crypto.agreementPublic(other));
        assertThat(crypto.agree(other, converted)).hasSize(32).isEqualTo(shared);
        assertThat(crypto.agree(key, converted)).isNotEqualTo(shared);
        assertThat(crypto.agree(other, flipped(converted, 20))).isNotEqualTo(shared);
        assertThatThrownBy(() -> crypto.agree(key, new byte[32])).isInstanceOf(Malformed.class);
    }

    @Test
    void aBlindedSignatureVerifiesOnlyUnderTheBlindedKey() throws Malformed {
        byte[] factor = bytes(32);
        byte[] plain = crypto.signer(key).publicKey();
        byte[] signature = crypto.blindedSigner(key, factor).sign(other);
        assertThat(signature).hasSize(Crypto.SIGNATURE);
        assertThat(crypto.verify(crypto.blind(plain, factor), other, signature)).isTrue();
        assertThat(crypto.verify(crypto.blind(plain, factor), flipped(other, 3), signature))
                .isFalse();
        assertThat(crypto.verify(crypto.blind(plain, other), other, signature)).isFalse();
        assertThat(crypto.verify(plain, other, signature)).isFalse();
    }

    @Test
    void onlyTheRightKeyAndCiphertextGiveTheEncapsulatedSecret() throws Malformed {
        Crypto.KemKey kem = crypto.kemKey(bytes(Crypto.KEM_SEED));
        var sent = crypto.encapsulate(kem.publicKey(), key);
        assertThat(kem.publicKey()).hasSize(Crypto.KEM_PUBLIC);
        assertThat(sent.ciphertext()).hasSize(Crypto.KEM_CIPHERTEXT);
        assertThat(kem.decapsulate(sent.ciphertext())).isEqualTo(sent.secret());
        assertThat(kem.decapsulate(flipped(sent.ciphertext(), 5000))).isNotEqualTo(sent.secret());
        assertThat(crypto.kemKey(bytes(Crypto.KEM_SEED)).decapsulate(sent.ciphertext()))
                .isNotEqualTo(sent.secret());
    }

    private byte[] bytes(int length) {
        return Bytes.random(random, length);
    }

    private static byte[] flipped(byte[] bytes, int bit) {
        byte[] changed = bytes.clone();
        changed[bit / 8] ^= (byte) (1 << bit % 8);
        return changed;
    }
}
