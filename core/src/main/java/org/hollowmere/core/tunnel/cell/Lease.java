package org.hollowmere.core.tunnel.cell;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * An entry point to a destination: {@code gateway} accepts datagrams for {@code id} until a time on the network's
 * clock.
 *
 * @param wide whether its tunnel is of the class {@link RateClass#WIDE}, so that a sender may start fast
 * @param broadband whether its owner's line carries the longest message in a few seconds, so that a sender need not find that out
 */
public record Lease(Contact gateway, long id, long expiresAt, boolean wide, boolean broadband) {
    public static final int MAX_SIZE = Contact.MAX_SIZE + 8 + 4;

    private static final long WIDE_BIT = 1L << 31;
    private static final long BROADBAND_BIT = 1L << 30;

    public Lease(Contact gateway, long id, long expiresAt) {
        this(gateway, id, expiresAt, false, false);
    }

    public static Lease read(WireReader in) throws Malformed {
        Contact gateway = Contact.read(in);
        long id = in.i64();
        long expiry = in.u32();
        return new Lease(
                gateway, id, expiry % BROADBAND_BIT * 60_000, (expiry & WIDE_BIT) != 0, (expiry & BROADBAND_BIT) != 0);
    }

    /** Expiries are whole minutes, so that one does not give away when its tunnel was built. */
    public WireWriter write(WireWriter out) {
        return gateway.write(out)
                .i64(id)
                .u32((expiresAt / 60_000) | (wide ? WIDE_BIT : 0) | (broadband ? BROADBAND_BIT : 0));
    }

    /** Whether it is unexpired even if our clock is as slow as it may be. */
    public boolean isLive(NetworkTime time) {
        return time.latest() + NetworkTime.MAX_ERROR_MILLIS < expiresAt;
    }

    /**
     * The identifier of this lease in a NACK. A peer can put any public lease id in a lease of its own, so the
     * identifier is a hash that also covers the gateway's whole contact.
     */
    public long nackTarget(Crypto crypto) {
        return nackTarget(crypto, gateway, id);
    }

    static long nackTarget(Crypto crypto, Contact gateway, long id) {
        byte[] lease = gateway.write(new WireWriter()).i64(id).toBytes();
        return Bytes.i64(crypto.hash(Bytes.ascii("hollowmere nack"), lease), 0);
    }

    @Override
    public String toString() {
        return "Lease[hidden]";
    }
}
