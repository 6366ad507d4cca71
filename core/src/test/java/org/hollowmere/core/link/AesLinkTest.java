package org.hollowmere.core.link;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.reflect.Proxy;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.hollowmere.core.crypto.Aead;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AesLinkTest implements Aead {
    private final Network network = new Network();
    private final Crypto relayCrypto = SodiumCrypto.forRelay();
    private int openedWithAes;

    @BeforeEach
    void needsTheInstructions() {
        assumeTrue(relayCrypto.linkAes() != null, "this processor has no AES instructions");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void aLinkUsesAesOnlyIfBothEndsOfferIt(boolean diallerOffers, boolean responderOffers) {
        Node dialler = node(diallerOffers);
        Node responder = node(responderOffers);
        Link link = dialler.dial(responder);
        link.hold();
        link.send(Node.frame(1, Node.ZERO_RTT_FRAME));
        network.run(network.delay + 2L);
        assertThat(responder.received).as("0-RTT").containsExactly(1);

        network.run(PacketKeys.EPOCH_MILLIS + 1_000);
        link.send(Node.frame(2, Link.MAX_FRAME));
        responder.lastHeardOn().send(Node.frame(3, 4));
        network.run(1_000);
        assertThat(responder.received).containsExactly(1, 2);
        assertThat(dialler.received).containsExactly(3);
        assertThat(openedWithAes > 0).isEqualTo(diallerOffers && responderOffers);
    }

    @Test
    void itMatchesTheJdksAtEveryLengthAndRejectsAChangedByte() throws GeneralSecurityException {
        Cipher reference = Cipher.getInstance("AES/GCM/NoPadding");
        int clear = Packets.CLEAR_SIZE;
        for (int length = 0; length <= Packets.MAX_SIZE; length++) {
            byte[] key = Bytes.random(network.random, Crypto.KEY);
            long number = network.random.nextLong();
            byte[] packet = Bytes.random(network.random, clear + length + Crypto.TAG);
            byte[] plain = Arrays.copyOf(packet, clear + length);
            byte[] nonce =
                    new WireWriter().u32(0).i64(Long.reverseBytes(number)).toBytes();
            reference.init(
                    Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new GCMParameterSpec(8 * Crypto.TAG, nonce));
            reference.updateAAD(plain, 0, clear);

            seal(key, number, packet, 0, clear, length);
            assertThat(packet).endsWith(reference.doFinal(plain, clear, length));
            byte[] changed = packet.clone();
            changed[network.random.nextInt(changed.length)] ^= 1;
            assertThat(open(key, number, changed, 0, clear, length)).isFalse();
            assertThat(open(key, number, packet, 0, clear, length)).isTrue();
            assertThat(packet).startsWith(plain);
        }
    }

    @Override
    public void seal(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        requireNonNull(relayCrypto.linkAes()).seal(key, nonce, buffer, offset, clear, length);
    }

    @Override
    public boolean open(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        openedWithAes++;
        return requireNonNull(relayCrypto.linkAes()).open(key, nonce, buffer, offset, clear, length);
    }

    private Node node(boolean offersAes) {
        Node node = network.add();
        if (offersAes) {
            node.crypto = (Crypto) Proxy.newProxyInstance(
                    Crypto.class.getClassLoader(),
                    new Class<?>[] {Crypto.class},
                    (_, method, arguments) ->
                            method.getName().equals("linkAes") ? this : method.invoke(relayCrypto, arguments));
            node.restart();
        }
        return node;
    }
}
