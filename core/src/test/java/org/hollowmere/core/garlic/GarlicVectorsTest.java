package org.hollowmere.core.garlic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.Vectors.assertSameFields;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.hollowmere.core.Vectors;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

/** Opens one session, and sends garlic in both directions and in two epochs. */
class GarlicVectorsTest {
    private final Vectors vectors = new Vectors("garlic");
    private final Environment env = vectors.env();
    private final Crypto crypto = env.crypto();
    private final Seed senderSeed = vectors.seed("sender");
    private final SessionInit.Party sender =
            new SessionInit.Party(senderSeed.address(crypto), vectors.id("sender incarnation"));
    private final SessionInit.Party target =
            new SessionInit.Party(vectors.seed("target").address(crypto), vectors.id("target incarnation"));
    private final Envelope toSender = new Envelope(crypto, sender.address(), sender.incarnation());
    private final Envelope toTarget = new Envelope(crypto, target.address(), target.incarnation());

    @Test
    void writesAndReadsThePublishedVectors() throws Exception {
        vectors.section("The target's prekey.");
        vectors.willDraw("prekey X25519 secret", Crypto.KEY);
        vectors.willDraw("prekey ML-KEM seed", Crypto.KEM_SEED);
        var preKeys = new PreKeys(crypto, env.random(), env.timers(), () -> {});
        PreKey preKey = preKeys.current();
        vectors.hex("prekey X25519 public key", preKey.agreementPublic());
        vectors.hex("prekey ML-KEM public key", preKey.kemPublic());

        vectors.section("The session init, with the lowest stamp that meets the effort.");
        vectors.willDraw("e secret", Crypto.KEY);
        vectors.willDraw("ML-KEM m", Crypto.KEY);
        SessionInit.Made made = SessionInit.make(
                crypto, env.random(), sender, crypto.agreementSecretOf(senderSeed.reveal()), target, preKey, null);
        SessionInit init = made.init();
        vectors.hex("final c", made.secret());
        var initiator = new GarlicSession(crypto, env.timers(), toTarget, made.secret(), init);
        vectors.hex("forward tag", initiator.sendTag());
        vectors.hex("backward tag", initiator.receiveTag());
        int effort = vectors.number("effort", 10);
        byte[] challenge = vectors.hex("challenge", init.challenge(crypto, initiator.sendTag()));
        while (crypto.work(challenge, init.stamp()) < effort) init.restamp(init.stamp() + 1);
        vectors.hex("stamp", init.stamp());
        vectors.hex("body", init.body());
        vectors.willDraw("part 0 n", Envelope.NONCE);
        vectors.willDraw("part 1 n", Envelope.NONCE);
        List<byte[]> parts = initiator.initDatagrams(env.random());
        SessionInit received = SessionInit.join(unmasked(0, parts), unmasked(1, parts));
        assertSameFields(received, init);
        PreKeys.Secret secret = Objects.requireNonNull(preKeys.forNewInit(received.keyId(), initiator.sendTag()));
        SessionInit.Accepted accepted =
                received.tryAccept(crypto, target, secret, null).orElseThrow();
        assertThat(accepted.sender()).isEqualTo(sender);
        var responder = new GarlicSession(crypto, env.timers(), toSender, accepted.secret(), null);

        vectors.section("Garlic datagrams. The cloves are arbitrary bytes here: streams.txt has real ones.");
        byte[] cloves = vectors.input("cloves", 40);
        garlic("forward, epoch 0, counter 0", initiator.seal(cloves), toTarget, responder, cloves);
        garlic("backward, epoch 0, counter 0", responder.seal(cloves), toSender, initiator, cloves);
        initiator.onAcknowledged(0);
        env.timers().advance(60_000);
        garlic("forward, epoch 1, counter 1", initiator.seal(cloves), toTarget, responder, cloves);
        vectors.section("Another session init, from a reader of a private site.");
        var reader = new Readers.Invited("ada", new Seed(vectors.input("reader secret", Crypto.KEY)));
        vectors.willDraw("reader's e secret", Crypto.KEY);
        vectors.willDraw("reader's ML-KEM m", Crypto.KEY);
        SessionInit invited = SessionInit.make(
                        crypto,
                        env.random(),
                        sender,
                        crypto.agreementSecretOf(senderSeed.reveal()),
                        target,
                        preKey,
                        reader.secret())
                .init();
        vectors.hex("reader's body", invited.body());
        var readers = new Readers(senderSeed, List.of(reader));
        assertThat(invited.tryAccept(crypto, target, secret, readers)
                        .orElseThrow()
                        .reader())
                .isEqualTo(reader);
        assertThat(init.tryAccept(crypto, target, secret, readers)).isEmpty();
        vectors.assertPublished();
    }

    private byte[] unmasked(int index, List<byte[]> parts) throws Malformed {
        byte[] datagram = vectors.hex("part " + index, parts.get(index));
        toTarget.toggleHeaderMask(datagram);
        toTarget.toggleBodyMask(datagram);
        assertThat(SessionInit.indexOf(datagram)).isEqualTo(index);
        return datagram;
    }

    private void garlic(String name, byte[] sealed, Envelope envelope, GarlicSession reader, byte[] cloves)
            throws Malformed {
        byte[] datagram = vectors.hex(name, sealed);
        envelope.toggleHeaderMask(datagram);
        assertThat(Envelope.tag(datagram)).isEqualTo(reader.receiveTag());
        byte[] padded = Objects.requireNonNull(reader.open(datagram)).rest();
        assertThat(padded).isEqualTo(Arrays.copyOf(cloves, padded.length));
    }
}
