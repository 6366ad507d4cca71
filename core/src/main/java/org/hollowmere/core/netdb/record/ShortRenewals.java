package org.hollowmere.core.netdb.record;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Renewals that leave out what a replica knows from the owner's last {@link RequestEnvelope}: the key agreement, the
 * blinded key and the version. A round of them fits one cell.
 *
 * <p>The name of one is a <i>handle</i>, by which the replica finds this state, and the masked second of its signature.
 * It is also the nonce, so no second may be used twice.
 */
public final class ShortRenewals {
    private static final int SECOND_BITS = 16;
    private static final long SECOND_MASK = (1L << SECOND_BITS) - 1;

    /** The signatures under one key must lie within this time, or their nonces could repeat. */
    public static final long MAX_SPAN_MILLIS = 1000 * SECOND_MASK;

    private final byte[] key;
    private final long firstName;

    public ShortRenewals(Crypto crypto, byte[] envelopeKey) {
        key = crypto.hmac(envelopeKey, Bytes.ascii("hollowmere 1 renewal key"));
        firstName = Bytes.i64(crypto.hmac(envelopeKey, Bytes.ascii("hollowmere 1 renewal name")), 0) | Long.MIN_VALUE;
    }

    /** Whether a request with this name is a short renewal, and not part of an envelope. */
    public static boolean isName(long name) {
        return name < 0;
    }

    public static long handleIn(long name) {
        return name >>> SECOND_BITS;
    }

    /** Without the gateway's 0-RTT key, a renewal would be too short to pay for the dial that its reply needs. */
    public static boolean mayName(Lease replyTo) {
        return replyTo.gateway().zeroRttKey() != null;
    }

    public long handle() {
        return handleIn(firstName);
    }

    /** Where the reply to that renewal goes, if it asks for one. */
    public ReturnAddress returnAddress(Crypto crypto, Lease lease, long madeAt) {
        return new ReturnAddress(lease, crypto.hmac(key, Bytes.of(madeAt)));
    }

    /** Returns the datagram. The signature must have been made at a whole second. */
    public byte[] seal(Crypto crypto, FreshnessSignature freshness, @Nullable Lease replyTo) {
        assert freshness.madeAt() % 1000 == 0;
        long name = (firstName & ~SECOND_MASK) | ((firstName + freshness.madeAt() / 1000) & SECOND_MASK);
        WireWriter out = new WireWriter().i64(name).bytes(freshness.signature());
        if (replyTo != null) replyTo.gateway().write(out).i64(replyTo.id());
        byte[] datagram = out.zeros(Crypto.TAG).toBytes();
        crypto.seal(key, name, datagram, Long.BYTES, 0, datagram.length - Long.BYTES - Crypto.TAG);
        return datagram;
    }

    /** Completes it from the signature that the replica holds. Its own signature has yet to be verified. */
    public NetDbRequest.Renew open(Crypto crypto, long name, byte[] sealed, FreshnessSignature held) throws Malformed {
        int length = sealed.length - Crypto.TAG;
        if (length < 0 || !crypto.open(key, name, sealed, 0, 0, length)) throw new Malformed("a forged renewal");
        var in = new WireReader(sealed, 0, length);
        long heldSecond = held.madeAt() / 1000;
        long madeAt = 1000 * (heldSecond + (short) (name - firstName - heldSecond));
        var freshness =
                new FreshnessSignature(held.key(), held.slot(), held.version(), madeAt, in.bytes(Crypto.SIGNATURE));
        if (in.remaining() == 0) return new NetDbRequest.Renew(freshness, null);
        Lease replyTo = in.end(new Lease(Contact.read(in), in.i64(), 0));
        if (!mayName(replyTo)) throw new Malformed("too short to ask for a reply");
        return new NetDbRequest.Renew(freshness, returnAddress(crypto, replyTo, madeAt));
    }
}
