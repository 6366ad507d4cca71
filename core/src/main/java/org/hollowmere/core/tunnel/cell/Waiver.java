package org.hollowmere.core.tunnel.cell;

import java.util.List;
import org.hollowmere.core.crypto.Crypto;

/**
 * The word of an inbound tunnel's owner that its own thread is the bottleneck, and that it does not hold the gateway to the
 * reservation. It travels outward as an {@link Onion} with nothing inside. So no hop can forge, repeat or mark one.
 */
public final class Waiver {
    public static final int SIZE = HopCipher.OUTWARD_OVERHEAD;
    public static final long LASTS_MILLIS = 6_000;

    private Waiver() {}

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
