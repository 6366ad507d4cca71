package org.hollowmere.core.netdb.client;

import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.RequestEnvelope;
import org.hollowmere.core.netdb.record.ShortRenewals;
import org.hollowmere.core.tunnel.client.Tunnel;

/** The keys of one record's requests to one replica through one tunnel, and whether its next renewal may be short. */
final class ReplicaChannel {
    /** The replica expects a short renewal for longer than this after the last request. */
    private static final long EXPECTED_FOR_MILLIS = FreshnessSignature.GOOD_FOR_MILLIS - 4_000;

    final Tunnel.Outbound tunnel;
    final RequestEnvelope envelope;
    final ShortRenewals shortRenewals;

    private long latestMadeAt;
    private boolean lastWasShort;
    private long usableUntil;

    ReplicaChannel(Tunnel.Outbound tunnel, RequestEnvelope envelope) {
        this.tunnel = tunnel;
        this.envelope = envelope;
        shortRenewals = envelope.shortRenewals();
    }

    /** Notes a request with a signature of that time, and returns whether it is to be a short renewal. */
    boolean onSending(long madeAt, boolean isRoutineRenewal) {
        if (latestMadeAt == 0) usableUntil = madeAt + ShortRenewals.MAX_SPAN_MILLIS;
        // A later second than any before, since that is its nonce.
        lastWasShort = isRoutineRenewal
                && madeAt > latestMadeAt
                && madeAt < Math.min(usableUntil, latestMadeAt + EXPECTED_FOR_MILLIS);
        latestMadeAt = Math.max(latestMadeAt, madeAt);
        return lastWasShort;
    }

    /** The replica did not know what was meant. Returns whether it may have the record all the same. */
    boolean onUnknown() {
        boolean wasShort = lastWasShort;
        if (wasShort) usableUntil = 0;
        lastWasShort = false;
        return wasShort;
    }
}
