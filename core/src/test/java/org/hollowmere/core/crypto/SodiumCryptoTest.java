package org.hollowmere.core.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class SodiumCryptoTest {
    private final Crypto crypto = new SodiumCrypto();
    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));

    @Test
    void sha256MatchesFips180() {
        assertThat(crypto.hash(Bytes.ascii("a"), new byte[0], Bytes.ascii("bc")))
                .isEqualTo(hex("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"));
    }

    @Test
    void hmacMatchesRfc4231WithShortAndLongKeys() {
        assertThat(crypto.hmac(Bytes.ascii("Jefe"), Bytes.ascii("what do ya want "), Bytes.ascii("for nothing?")))
                .isEqualTo(hex("5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843"));
        assertThat(crypto.hmac(
                        hex("aa".repeat(131)), Bytes.ascii("Test Using Larger Than Block-Size Key - Hash Key First")))
                .isEqualTo(hex("60e431591ee0b67f0d8a26aacbf5b77f8e0bc6213728c5140546040f0ee37f54"));
    }

    @Test
    void theShortHashMatchesAppendixAOfTheSipHashPaper() {
        long hash = crypto.shortHash(hex("000102030405060708090a0b0c0d0e0f"), hex("000102030405060708090a0b0c0d0e"));
        assertThat(Long.reverseBytes(hash)).isEqualTo(0xa129ca6149be45e5L);
    }

    @Test
    void theKeystreamMatchesRfc8439Section242() {
        byte[] text = Bytes.ascii("..Ladies and Gentlemen of the clas");
        byte[] key = hex("000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f");
        crypto.xorKeystream(key, 0x4a000000L, text, 2, 32);
        assertThat(text).isEqualTo(hex("2e2e6e2e359a2568f98041ba0728dd0d6981e97e7aec1d4360c20a27afccfd9fae0b"));
    }

    @Test
    void sealingMatchesRfc8439AppendixA5() {
        byte[] key = hex("1c9240a5eb55d38af333888604f6b5f0473917c1402b80099dca5cbc207075c0");
        byte[] text = ("Internet-Drafts are draft documents valid for a maximum of six months and may be updated,"
                        + " replaced, or obsoleted by other documents at any time. It is inappropriate to use"
                        + " Internet-Drafts as reference material or to cite them other than as /“work in progress./”")
                .getBytes(UTF_8);
        byte[] buffer = new WireWriter()
                .bytes(hex("fffff33388860000000000004e91"))
                .bytes(text)
                .zeros(Crypto.TAG)
                .toBytes();
        crypto.seal(key, 0x0807060504030201L, buffer, 2, 12, text.length);
        assertThat(buffer)
                .startsWith(hex("fffff33388860000000000004e9164a0861575861af4"))
                .endsWith(hex("eead9d67890cbb22392336fea1851f38"));
        assertThat(crypto.open(key, 0x0807060504030201L, buffer, 2, 12, text.length))
                .isTrue();
        assertThat(Arrays.copyOfRange(buffer, 14, 14 + text.length)).isEqualTo(text);
    }

    @Test
    void anyChangedByteOrAnotherNonceFailsToOpen() {
        byte[] key = Bytes.random(random, 32);
        byte[] sealed = Bytes.random(random, 100 + 3_000 + Crypto.TAG);
        crypto.seal(key, 9, sealed, 0, 100, 3_000);
        assertThat(crypto.open(key, 9, sealed.clone(), 0, 100, 3_000)).isTrue();
        assertThat(crypto.open(key, 10, sealed.clone(), 0, 100, 3_000)).isFalse();
        for (int at = 0; at < sealed.length; at++) {
            byte[] changed = sealed.clone();
            changed[at] ^= 1;
            assertThat(crypto.open(key, 9, changed, 0, 100, 3_000)).isFalse();
        }
    }

    @Test
    void agreementMatchesRfc7748() throws Malformed {
        byte[] secret = hex("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a");
        assertThat(crypto.agreementPublic(secret))
                .isEqualTo(hex("8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a"));
        assertThat(crypto.agree(secret, hex("de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f")))
                .isEqualTo(hex("4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742"));
    }

    @Test
    void signaturesMatchRfc8032() {
        Crypto.Signer signer = crypto.signer(hex("4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb"));
        byte[] signature = signer.sign(hex("72"));
        assertThat(signer.publicKey())
                .isEqualTo(hex("3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c"));
        assertThat(signature)
                .isEqualTo(hex("92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da"
                        + "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00"));
        assertThat(crypto.verify(signer.publicKey(), hex("72"), signature)).isTrue();
        assertThat(crypto.verify(signer.publicKey(), hex("73"), signature)).isFalse();
        assertThat(crypto.verify(signer.publicKey(), hex("72"), Arrays.copyOf(signature, 63)))
                .isFalse();
    }

    @Test
    void blindingMatchesTorsVector() throws Malformed {
        byte[] seed = hex("26c76712d89d906e6672dafa614c42e5cb1caac8c6568e4d2493087db51f0d36");
        byte[] factor = hex("54a513898b471d1d448a2f3c55c1de2c0ef718c447b04497eeb999ed32027823");
        assertThat(crypto.blind(crypto.signer(seed).publicKey(), factor))
                .isEqualTo(hex("1fc1fa4465bd9d4956fdbdc9d3acb3c7019bb8d5606b951c2e1dfe0b42eaeb41"))
                .isEqualTo(crypto.blindedSigner(seed, factor).publicKey());
    }

    @Test
    void aBlindedSignatureVerifiesOnlyUnderItsOwnKeyAndSharesNoNonce() throws Malformed {
        byte[] message = Bytes.ascii("the same message");
        for (int i = 0; i < 50; i++) {
            byte[] seed = Bytes.random(random, 32);
            byte[] today = Bytes.random(random, 32);
            byte[] tomorrow = Bytes.random(random, 32);
            byte[] plain = crypto.signer(seed).publicKey();
            byte[] signature = crypto.blindedSigner(seed, today).sign(message);
            assertThat(crypto.verify(crypto.blind(plain, today), message, signature))
                    .isTrue();
            assertThat(crypto.verify(crypto.blind(plain, tomorrow), message, signature))
                    .isFalse();
            assertThat(crypto.verify(plain, message, signature)).isFalse();
            assertThat(Arrays.copyOf(crypto.blindedSigner(seed, tomorrow).sign(message), 32))
                    .isNotEqualTo(Arrays.copyOf(signature, 32));
        }
    }

    @Test
    void aSigningKeyHasAMatchingAgreementKey() throws Malformed {
        byte[] seed = Bytes.random(random, 32);
        assertThat(crypto.agreementPublic(crypto.agreementSecretOf(seed)))
                .isEqualTo(crypto.agreementPublicOf(crypto.signer(seed).publicKey()));
    }

    @Test
    void routersKeysConvertAlikeWhetherOrNotTheyAreCached() throws Malformed {
        for (int i = 0; i < 8 * RouterKeyCache.CAPACITY; i++) {
            byte[] seed = crypto.hash(Bytes.of(random.nextLong(2L * RouterKeyCache.CAPACITY)));
            byte[] identity = crypto.signer(seed).publicKey();
            byte[] converted = crypto.agreementPublicOfRouter(identity);
            assertThat(converted).isEqualTo(crypto.agreementPublicOf(identity));
            converted[0]++;
        }
    }

    @Test
    void weakAndMisSizedPublicKeysAreMalformed() {
        byte[] secret = Bytes.random(random, 32);
        for (byte[] bad : new byte[][] {new byte[32], hex("01" + "00".repeat(31)), new byte[5]}) {
            assertThatThrownBy(() -> crypto.agree(secret, bad)).isInstanceOf(Malformed.class);
            assertThatThrownBy(() -> crypto.blind(bad, secret)).isInstanceOf(Malformed.class);
            assertThatThrownBy(() -> crypto.agreementPublicOf(bad)).isInstanceOf(Malformed.class);
            assertThatThrownBy(() -> crypto.agreementPublicOfRouter(bad)).isInstanceOf(Malformed.class);
            assertThatThrownBy(() -> crypto.encapsulate(bad, secret)).isInstanceOf(Malformed.class);
        }
        assertThatThrownBy(() -> crypto.encapsulate(hex("ff".repeat(Crypto.KEM_PUBLIC)), secret))
                .isInstanceOf(Malformed.class);
    }

    /** The seeds are FIPS 203's d, z and m: each shows through the hash that the standard applies to it. */
    @Test
    void mlKemFollowsFromItsSeeds() throws Malformed, GeneralSecurityException {
        byte[] d = Bytes.random(random, 32);
        byte[] z = Bytes.random(random, 32);
        byte[] m = Bytes.random(random, 32);
        Crypto.KemKey key = crypto.kemKey(new WireWriter().bytes(d).bytes(z).toBytes());
        assertThat(key.publicKey()).hasSize(Crypto.KEM_PUBLIC).endsWith(first32("SHA3-512", d, new byte[] {3}));

        Crypto.Encapsulation sent = crypto.encapsulate(key.publicKey(), m);
        assertThat(sent.ciphertext()).hasSize(Crypto.KEM_CIPHERTEXT);
        assertThat(sent.secret())
                .isEqualTo(first32("SHA3-512", m, first32("SHA3-256", key.publicKey())))
                .isEqualTo(key.decapsulate(sent.ciphertext()));

        sent.ciphertext()[0] ^= 1;
        assertThat(key.decapsulate(sent.ciphertext())).isEqualTo(first32("SHAKE256-512", z, sent.ciphertext()));
    }

    private static byte[] first32(String algorithm, byte[]... parts) throws GeneralSecurityException {
        MessageDigest digest = MessageDigest.getInstance(algorithm);
        for (byte[] part : parts) digest.update(part);
        return Arrays.copyOf(digest.digest(), 32);
    }

    private static byte[] hex(String text) {
        return HexFormat.of().parseHex(text);
    }
}
