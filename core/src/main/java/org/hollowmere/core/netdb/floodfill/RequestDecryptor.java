package org.hollowmere.core.netdb.floodfill;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.RecordKey;
import org.hollowmere.core.netdb.record.RequestEnvelope;
import org.hollowmere.core.netdb.record.ShortRenewals;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** A floodfill's side of {@link RequestEnvelope} and of {@link ShortRenewals}. */
public final class RequestDecryptor {
    /** A request, and the key of its envelope. */
    record Opened(NetDbRequest request, byte[] key) {}

    private record Expected(ShortRenewals renewals, RecordKey record) {}

    private final Crypto crypto;
    private final byte[] secret;

    /** By handle. None is pushed out for a new one, whose owner is NACKed and goes on with envelopes. */
    private final ExpiringMap<Long, Expected> expected;

    public RequestDecryptor(Environment env, Seed identity, int publishers) {
        crypto = env.crypto();
        secret = crypto.agreementSecretOf(identity.reveal());
        expected = new ExpiringMap<>(env.timers(), FreshnessSignature.GOOD_FOR_MILLIS, publishers);
    }

    public NetDbRequest open(long name, byte[] envelope) throws Malformed {
        return openKeepingKey(name, envelope).request;
    }

    Opened openKeepingKey(long name, byte[] envelope) throws Malformed {
        int length = envelope.length - Crypto.KEY - Crypto.TAG;
        if (length < 0) throw new Malformed("truncated");
        byte[] key = RequestEnvelope.key(crypto, secret, Arrays.copyOf(envelope, Crypto.KEY));
        if (!crypto.open(key, name, envelope, 0, Crypto.KEY, length)) throw new Malformed("not for us");
        return new Opened(NetDbRequest.read(new WireReader(envelope, Crypto.KEY, length)), key);
    }

    /** A request to store or renew that record has come in an envelope with that key. */
    void expectShortRenewals(byte[] envelopeKey, RecordKey record) {
        var renewals = new ShortRenewals(crypto, envelopeKey);
        if (expected.has(renewals.handle()) || !expected.isFull())
            expected.put(renewals.handle(), new Expected(renewals, record));
    }

    /** Null if it was not expected, or its record is no longer held. */
    NetDbRequest.@Nullable Renew openShortRenewal(long name, byte[] sealed, LeaseRecordStore store) throws Malformed {
        long handle = ShortRenewals.handleIn(name);
        Expected owner = expected.get(handle);
        LeaseRecord held = owner == null ? null : store.held(owner.record);
        if (owner == null || held == null) return null;
        NetDbRequest.Renew renewal = owner.renewals.open(crypto, name, sealed, held.freshness());
        expected.put(handle, owner);
        return renewal;
    }
}
