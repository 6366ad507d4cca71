package org.hollowmere.store.work;

import java.util.Arrays;
import org.hollowmere.core.crypto.Argon2id;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Suite;

/**
 * What space on a host costs. A proof is a nonce, and its <em>effort</em> is the number of tries that it takes on
 * average to find one as good. A try is memory-hard, which narrows the lead of a graphics card over a laptop.
 */
public final class ProofOfWork {
    /** A host's price is at most this many times the base effort. */
    public static final int MAX_PRICE = 256;

    private static final Argon2id TRY = new Argon2id(1, 4);

    /** So many arrivals in an hour add one to the price of a letter. */
    private static final int ARRIVALS_PER_STEP = 1000;

    private static final int PRICE_STEPS = 16;

    private ProofOfWork() {}

    /** 1 until the space is half used, and then doubling with each further sixteenth. */
    public static int price(long used, long space) {
        double steps = PRICE_STEPS * ((double) used / Math.max(1, space) - 0.5);
        return steps < 0 ? 1 : (int) Math.min(MAX_PRICE, Math.scalb(2.0, (int) Math.min(steps, PRICE_STEPS)));
    }

    /** With a price in proportion to the rate of arrivals, that rate grows only as the root of an attacker's cores. */
    public static int priceUnderLoad(int price, double arrivalsPerHour) {
        return (int) Math.min(MAX_PRICE, price * (1 + Math.floor(arrivalsPerHour / ARRIVALS_PER_STEP)));
    }

    public static long effort(Id item, long nonce) {
        byte[] salt = Arrays.copyOf(Suite.hash("work salt"), Argon2id.SALT);
        byte[] hash = Platform.current()
                .argon2id(TRY, new WireWriter().bytes(item.reveal()).i64(nonce).toBytes(), salt);
        return Long.MAX_VALUE / Math.max(1, Bytes.i64(hash, 0) >>> 1);
    }
}
