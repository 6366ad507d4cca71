package org.hollowmere.core.netdb.floodfill;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.link.ZeroRttKey;
import org.hollowmere.core.netdb.clock.NetworkClock;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.ShortRenewals;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.DeliveryInstruction;
import org.hollowmere.core.tunnel.cell.InstructionEncoder;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.testing.Seeds;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ShortRenewalsTest {
    /** Ten seconds before 16 bits of seconds wrap. */
    private static final long START = 1000 * (27_466L * 65_536 - 10);

    private final Crypto crypto = new SodiumCrypto();
    private final Timers timers = new Timers(0);
    private final Environment env =
            new Environment(crypto, new SplittableRandom(Seeds.of(1)), timers, new NetworkClock(timers, START));
    private final Crypto.Signer signer = crypto.signer(env.randomKey());
    private final byte[] ciphertext = new byte[100];
    private final LeaseRecordStore store = new LeaseRecordStore(env, 2);
    private final RequestDecryptor decryptor = new RequestDecryptor(env, Seed.generate(env.random()), 4);
    private final ShortRenewals owner = introduce();

    ShortRenewalsTest() throws Malformed {
        store.put(new LeaseRecord(signedAt(START), ciphertext));
    }

    @Test
    void eachRenewsTheRecordAndKeepsTheNextExpected() throws Malformed {
        for (int round = 1; round <= 10; round++) {
            timers.advance(round * 16_000L);
            LeaseRecord renewed = store.renewedBy(requireNonNull(renew(owner)).freshness());
            store.put(requireNonNull(renewed));
            assertThat(renewed.freshness().madeAt()).isEqualTo(START + timers.now());
        }
    }

    @Test
    void aFloodOfEnvelopesPushesNoOwnerOut() throws Malformed {
        for (int i = 0; i < 100; i++) introduce();

        assertThat(renew(introduce())).isNull();
        assertThat(renew(owner)).isNotNull();
    }

    @Test
    void anEndpointCannotChangeOne() {
        byte[] datagram = owner.seal(crypto, signedAt(START + 8_000), null);
        for (int at = 6; at < datagram.length; at++) {
            byte[] changed = datagram.clone();
            changed[at] ^= 1;
            assertThatThrownBy(() -> open(changed)).isInstanceOf(Malformed.class);
        }
    }

    @Test
    void aRoundToAllReplicasFitsOneCell() {
        var gateway = new Contact(new RouterId(env.randomKey()), Endpoint.ipv4(1, 1), new ZeroRttKey(env.randomKey()));
        var encoder = new InstructionEncoder(RateClass.CHAT);
        int bytes = 0;
        for (int i = 0; i < Replication.REPLICAS; i++) {
            byte[] datagram = owner.seal(crypto, signedAt(START), i == 0 ? new Lease(gateway, 1, 0) : null);
            var delivery =
                    new DeliveryInstruction(gateway.withoutZeroRttKey(), DeliveryInstruction.TO_FLOODFILL, datagram);
            encoder.encode(delivery, i, false, 0);
            bytes += encoder.encode(delivery, i, false, 30_000).length;
        }

        assertThat(bytes).isLessThanOrEqualTo(CellFormat.OUTWARD.maxPayload());
    }

    private ShortRenewals introduce() {
        byte[] envelopeKey = env.randomKey();
        decryptor.expectShortRenewals(envelopeKey, signedAt(START).recordKey());
        return new ShortRenewals(crypto, envelopeKey);
    }

    private NetDbRequest.@Nullable Renew renew(ShortRenewals renewals) throws Malformed {
        return open(renewals.seal(crypto, signedAt(START + timers.now()), null));
    }

    private NetDbRequest.@Nullable Renew open(byte[] datagram) throws Malformed {
        var in = new WireReader(datagram);
        return decryptor.openShortRenewal(in.i64(), in.rest(), store);
    }

    private FreshnessSignature signedAt(long time) {
        return FreshnessSignature.make(signer, Slot.SOLE, 1, time, ciphertext, crypto);
    }
}
