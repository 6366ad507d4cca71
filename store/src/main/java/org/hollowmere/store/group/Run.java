package org.hollowmere.store.group;

import java.util.Comparator;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Suite;
import org.jspecify.annotations.Nullable;

/**
 * One start of one host in its seat, signed by that host. The higher run ousts the lower.
 *
 * @param startedAt by the network's clock, but above the key's known runs. It is 0 for a host that has yet to start.
 * @param nonce keeps two starts apart even if a clock has gone back
 */
public record Run(Seating seating, long startedAt, long nonce, byte[] signature) implements Comparable<Run> {
    private static final String LABEL = "store run";
    private static final Comparator<Run> ORDER = Comparator.comparing(Run::seating, Seating.ORDER)
            .thenComparingLong(Run::startedAt)
            .thenComparingLong(Run::nonce);

    /** It ousts the seat's former holder, and is below any run of the new one. */
    public static Run awaited(Seating seating) {
        return new Run(seating, 0, 0, new byte[Crypto.SIGNATURE]);
    }

    /** The next run of the host that has this one. */
    public Run next(Seed host, long now) {
        long at = Math.max(now, Math.min(startedAt, Long.MAX_VALUE - 1) + 1);
        var unsigned = new Run(seating, at, Platform.current().random().nextLong(), signature);
        return new Run(seating, at, unsigned.nonce, Suite.sign(host, LABEL, unsigned.terms()));
    }

    public Address host() {
        return seating.host();
    }

    @Override
    public int compareTo(Run other) {
        return ORDER.compare(this, other);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Run run && compareTo(run) == 0;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(nonce);
    }

    /** A run that is {@code known} already is not verified again. */
    static Run read(WireReader in, View known) throws Malformed {
        var run = new Run(Seating.readUnverified(in), in.i64(), in.i64(), in.bytes(Crypto.SIGNATURE));
        int index = known.runs().indexOf(run);
        if (index >= 0) return known.runs().get(index);
        run.seating.verify(known.group());
        if (run.startedAt <= 0) return awaited(run.seating);
        Suite.verify(run.host().reveal(), run.signature, LABEL, run.terms());
        return run;
    }

    void write(WireWriter out) {
        seating.write(out);
        out.i64(startedAt).i64(nonce).bytes(signature);
    }

    private byte[] terms() {
        return new WireWriter().bytes(seating.terms()).i64(startedAt).i64(nonce).toBytes();
    }
}
