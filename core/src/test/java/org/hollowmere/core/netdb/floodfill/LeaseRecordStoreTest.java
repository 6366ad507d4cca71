package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.netdb.record.NetDbReply.Status.STORED;
import static org.hollowmere.core.netdb.record.NetDbReply.Status.SUPERSEDED;
import static org.hollowmere.core.netdb.record.NetDbReply.Status.UNSURE;

import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

class LeaseRecordStoreTest implements NetworkTime {
    private static final long HOUR = 3_600_000;

    private final Environment env = new Environment(new SodiumCrypto(), new SplittableRandom(1), new Timers(0), this);
    private final Crypto.Signer owner = env.crypto().signer(env.randomKey());
    private final LeaseRecordStore store = new LeaseRecordStore(env, 2);
    private long now = 2 * HOUR;

    @Test
    void afterTheClocksWentBackOnlyTheSameVersionIsRenewedAndNoReplayUndoesIt() throws Malformed {
        LeaseRecord before = signed(2, now);
        store.put(before);
        now -= HOUR;
        assertThat(store.put(signed(1, now))).isEqualTo(SUPERSEDED);
        assertThat(store.fresh(before.freshness().key())).isNull();

        LeaseRecord renewed = signed(2, now);
        assertThat(store.put(renewed)).isEqualTo(STORED);
        assertThat(store.put(before)).isEqualTo(UNSURE);
        store.put(signed(2, now - 8_000));
        assertThat(store.fresh(before.freshness().key())).isSameAs(renewed);
    }

    @Test
    void anotherRecordOfTheSameVersionIsSuperseded() throws Malformed {
        LeaseRecord first = signed(2, now);
        store.put(first);

        assertThat(store.put(signed(2, now, new byte[101]))).isEqualTo(SUPERSEDED);
        assertThat(store.put(signed(2, now + 1_000, new byte[101]))).isEqualTo(SUPERSEDED);
        assertThat(store.fresh(first.freshness().key())).isSameAs(first);
    }

    @Test
    void aRenewalOfAnotherRecordOfTheSameVersionFindsNothing() throws Malformed {
        store.put(signed(2, now));

        assertThat(store.renewedBy(signed(2, now, new byte[101]).freshness())).isNull();
        assertThat(store.renewedBy(signed(2, now + 1_000).freshness())).isNotNull();
    }

    @Override
    public boolean isSynchronised() {
        return true;
    }

    @Override
    public long now() {
        return now;
    }

    private LeaseRecord signed(long version, long madeAt) {
        return signed(version, madeAt, new byte[100]);
    }

    private LeaseRecord signed(long version, long madeAt, byte[] ciphertext) {
        return new LeaseRecord(
                FreshnessSignature.make(owner, Slot.SOLE, version, madeAt, ciphertext, env.crypto()), ciphertext);
    }
}
