package org.hollowmere.store.group;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Suite;

/**
 * An ousted machine's word that it went on serving clients, unaware of its successor. It is signed, because a twin cannot call
 * its own address, so other hosts must pass it on. Only that seat's holder acts on it, so a liar can move no break but its own.
 *
 * @param servedUntil by the network's clock
 */
public record Farewell(Address host, long servedUntil, byte[] signature) {
    private static final String LABEL = "store farewell";

    public static Farewell sign(SeatKey key, long servedUntil) {
        return new Farewell(key.address(), servedUntil, Suite.sign(key.seed(), LABEL, terms(servedUntil)));
    }

    public static Farewell read(WireReader in) throws Malformed {
        var farewell = new Farewell(new Address(in.bytes(Id.SIZE)), in.i64(), in.bytes(Crypto.SIGNATURE));
        Suite.verify(farewell.host.reveal(), farewell.signature, LABEL, terms(farewell.servedUntil));
        return farewell;
    }

    public void write(WireWriter out) {
        out.bytes(host.reveal()).i64(servedUntil).bytes(signature);
    }

    /** Whether it is from a twin or a former of that seating's host. A seized host is neither. */
    public boolean isFor(Seating seating) {
        return seating.host().equals(host) || seating.formers().contains(host);
    }

    private static byte[] terms(long servedUntil) {
        return new WireWriter().i64(servedUntil).toBytes();
    }
}
