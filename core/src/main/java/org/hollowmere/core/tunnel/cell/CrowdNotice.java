package org.hollowmere.core.tunnel.cell;

import java.util.List;
import org.hollowmere.core.crypto.Crypto;

/**
 * The word of an inbound tunnel's owner that a crowd fills its thread, and that it gives that crowd turns. It changes no
 * reservation. It travels outward as an {@link Onion} with nothing inside. So no hop can forge, repeat or mark one.
 */
public final class CrowdNotice {
    public static final int SIZE = HopCipher.OUTWARD_OVERHEAD;
    public static final long LASTS_MILLIS = 6_000;

    /** Senders wait for turns once a gateway states such a wait. A shorter one only makes them patient, and prefer other leases. */
    public static final long BEHIND_FROM_MILLIS = 700;

    private static final long LONGEST_REPORT_GAP_MILLIS = 2_000;

    private CrowdNotice() {}

    /** How often a hop then reports a queue. Reports need no credit, so more would leave a slow owner no time for cells. */
    public static long reportGapMillis(long queueMillis) {
        return Math.min(queueMillis / 2, LONGEST_REPORT_GAP_MILLIS);
    }

    /** {@code ciphers} are the hops', from the guard out. */
    public static byte[] frame(long hopId, Crypto crypto, List<HopCipher> ciphers) {
        List<Onion.Layer> layers = ciphers.stream().map(HopCipher::outwardLayer).toList();
        return TunnelFrame.start(TunnelFrame.ECHO, hopId)
                .bytes(Onion.wrap(crypto, layers, new byte[0]))
                .toBytes();
    }

    /** The next hop's frame, for one that {@code cipher} has peeled. */
    public static byte[] passedOn(long hopId, HopCipher cipher, byte[] peeled, int at) {
        byte[] frame = TunnelFrame.start(TunnelFrame.ECHO, hopId).zeros(SIZE).toBytes();
        cipher.passOutward(peeled, at, SIZE, frame, TunnelFrame.HEADER);
        return frame;
    }
}
