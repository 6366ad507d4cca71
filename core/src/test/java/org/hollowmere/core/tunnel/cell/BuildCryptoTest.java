package org.hollowmere.core.tunnel.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.core.tunnel.cell.CellCryptoTest.flipped;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.link.ZeroRttKey;
import org.hollowmere.core.router.ByteRuns;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class BuildCryptoTest {
    private final Crypto crypto = new SodiumCrypto();
    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));
    private final List<byte[]> routerSecrets = new ArrayList<>();
    private final List<BuildRecord> orders = new ArrayList<>();
    private final List<Onion.Layer> layers = new ArrayList<>();
    private final byte[] build;

    BuildCryptoTest() throws Malformed {
        var path = new ArrayList<Contact>();
        while (path.size() < Onion.HOPS) {
            byte[] seed = key();
            routerSecrets.add(crypto.agreementSecretOf(seed));
            var ipv6 = new Endpoint(random.nextLong(), random.nextLong(), 7117);
            path.add(new Contact(new RouterId(crypto.signer(seed).publicKey()), ipv6, null));
        }
        for (int hop = 0; hop < Onion.HOPS; hop++) {
            orders.add(new BuildRecord(true, RateClass.BUSY, 99, hop + 1 < Onion.HOPS ? path.get(hop + 1) : null));
            layers.add(BuildRequest.layer(crypto, key(), path.get(hop).id(), orders.get(hop)));
        }
        build = Onion.wrap(crypto, layers, new byte[0]);
    }

    @Test
    void eachHopReadsItsOwnOrderFromAMessageOfOneSizeThatLooksUnrelatedToTheLast() throws Malformed {
        ByteRuns seen = ByteRuns.of(new byte[Long.BYTES]);
        byte[] message = build;
        for (int hop = 0; hop < Onion.HOPS; hop++) {
            assertThat(message).hasSize(BuildRequest.SIZE);
            assertThat(seen.occurIn(message)).isFalse();
            seen.add(message);
            BuildRequest request = open(hop, message);
            assertThat(request.record()).isEqualTo(orders.get(hop));
            assertThat(request.key()).isEqualTo(layers.get(hop).key());
            message = request.onward();
        }
    }

    @Test
    void aChangedShortenedOrMisdirectedBuildStopsAtTheNextHop() throws Malformed {
        byte[] message = build;
        for (int hop = 0; hop < Onion.HOPS; hop++) {
            for (int at = 0; at < message.length; at++) {
                assertRefused(hop, flipped(message, at));
                assertRefused(hop, Arrays.copyOf(message, at));
            }
            // X25519 ignores the top bit of a public key, so the key derivation must not.
            byte[] sameKey = message.clone();
            sameKey[sameKey.length - 1] ^= (byte) 0x80;
            assertRefused(hop, sameKey);
            assertRefused((hop + 1) % Onion.HOPS, message);
            message = open(hop, message).onward();
        }
    }

    @Test
    void answersComeBackInOneSizeAndLookUnrelatedOnEachLink() throws Malformed {
        var refusal = new BuildReply.Refused(BuildRefusal.QUOTA, 10);
        BuildReply.Accepted yes = accepted();
        byte[] far = refusal.wrap(crypto, random, layers.get(2).key(), new byte[BuildReply.SIZE]);
        byte[] middle = yes.wrap(crypto, random, layers.get(1).key(), far);
        byte[] near = yes.wrap(crypto, random, layers.get(0).key(), middle);
        assertThat(List.of(far, middle, near)).allMatch(answer -> answer.length == BuildReply.SIZE);
        assertThat(ByteRuns.of(new byte[Long.BYTES]).occurIn(far)).isFalse();
        assertThat(ByteRuns.of(far).occurIn(middle)).isFalse();
        assertThat(ByteRuns.of(far).add(middle).occurIn(near)).isFalse();
        for (int hop = 0; hop < 2; hop++) {
            assertThat(BuildReply.unwrap(crypto, layers.get(hop).key(), near))
                    .usingRecursiveComparison()
                    .isEqualTo(yes);
        }
        assertThat(BuildReply.unwrap(crypto, layers.get(2).key(), near)).isEqualTo(refusal);
    }

    @Test
    void noHopCanChangeTheAnswerOfOneFurtherOut() throws Malformed {
        byte[] far = accepted().wrap(crypto, random, layers.get(1).key(), new byte[BuildReply.SIZE]);
        for (int at = 0; at < BuildReply.SLOT; at++) {
            byte[] near = accepted().wrap(crypto, random, layers.get(0).key(), flipped(far, at));
            BuildReply.unwrap(crypto, layers.get(0).key(), near);
            assertThatThrownBy(() -> BuildReply.unwrap(crypto, layers.get(1).key(), near))
                    .isInstanceOf(Malformed.class);
        }
    }

    /** The thief was the hop's neighbour, so he has the build and its answer in the clear. */
    @Test
    void aHopsDiskOpensARecordedBuildButNotItsCells() throws Malformed {
        BuildRequest stolen = open(0, build);
        byte[] hopEphemeral = key();
        byte[] shared = crypto.agree(hopEphemeral, stolen.ownerEphemeral());
        byte[] cell = new byte[CellFormat.MAX_SIZE];
        new HopCipher(crypto, stolen.key(), shared, RateClass.CHAT).startInward(cell, 0, cell.length);
        byte[] disk = routerSecrets.getFirst();
        assertThat(opens(stolen.key(), crypto.agree(disk, stolen.ownerEphemeral()), cell))
                .isFalse();
        assertThat(opens(stolen.key(), crypto.agree(disk, crypto.agreementPublic(hopEphemeral)), cell))
                .isFalse();
        assertThat(opens(stolen.key(), shared, cell)).isTrue();
    }

    private boolean opens(byte[] buildKey, byte[] shared, byte[] recorded) {
        var cipher = new HopCipher(crypto, buildKey, shared, RateClass.CHAT);
        byte[] cell = recorded.clone();
        return cipher.openInward(cipher.unmask(cell, 0, cell.length), cell, 0, cell.length);
    }

    private BuildReply.Accepted accepted() {
        return new BuildReply.Accepted(
                key(), random.nextLong(), new ZeroRttKey(key()), BuildReply.Room.values()[random.nextInt(3)]);
    }

    private BuildRequest open(int hop, byte[] message) throws Malformed {
        return BuildRequest.open(crypto, routerSecrets.get(hop), new WireReader(message));
    }

    private void assertRefused(int hop, byte[] message) {
        assertThatThrownBy(() -> open(hop, message)).isInstanceOf(Malformed.class);
    }

    private byte[] key() {
        return Bytes.random(random, Crypto.KEY);
    }
}
