package org.hollowmere.core.link;

import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Decides which initiations are worth a key agreement. In quiet times, all that bear our MAC. Past a rate, only those
 * that bring a cookie back, which shows that the address is real and so can be held to its subnet's share.
 */
final class HandshakeRateLimiter {
    static final int OPEN_PER_SECOND = 1_000;
    static final int SUBNET_PER_SECOND = 20;
    private static final int COOKIED_PER_SECOND = 1_500;
    private static final int SUBNET_BITS = 10;
    private static final long COOKIE_PERIOD_MILLIS = 30_000;

    /** Cookies take at most about a tenth of the uplink. */
    private static final int KBIT_PER_COOKIE = 6;

    private final LinkContext context;
    private final Internet internet;
    private final byte[] macKey;
    private final byte[] cookieKey;
    private final long salt;
    private final Rate open = new Rate(1, OPEN_PER_SECOND, OPEN_PER_SECOND / 2);
    private final Rate cookied = new Rate(1, COOKIED_PER_SECOND, COOKIED_PER_SECOND / 2);
    private final Rate cookies;
    private @Nullable Rate subnets;

    HandshakeRateLimiter(LinkContext context, RandomGenerator random, Internet internet, RouterId self, int upKbit) {
        this.context = context;
        this.internet = internet;
        macKey = Packets.macKey(context.crypto(), self);
        cookieKey = Bytes.random(random, Crypto.KEY);
        salt = random.nextLong() | 1;
        int perSecond = Math.clamp(upKbit / KBIT_PER_COOKIE, 10, 100_000);
        cookies = new Rate(1, perSecond, perSecond / 10);
    }

    boolean isForUs(byte[] initiation) {
        return context.crypto().open(macKey, Packets.id(initiation), initiation, 0, Packets.MAC_AT, 0);
    }

    boolean admit(Endpoint from, byte[] initiation) {
        long now = context.timers().now();
        if (open.take(now)) return true;
        long id = Packets.id(initiation);
        long period = Math.floorDiv(now, COOKIE_PERIOD_MILLIS);
        byte[] cookie = cookie(from, id, period);
        if (bears(initiation, cookie) || bears(initiation, cookie(from, id, period - 1))) {
            if (subnets == null) subnets = new Rate(1 << SUBNET_BITS, SUBNET_PER_SECOND, 2 * SUBNET_PER_SECOND);
            int bucket = (int) ((internet.subnet(from) * salt) >>> (Long.SIZE - SUBNET_BITS));
            if (subnets.take(bucket, now) && cookied.take(now)) return true;
        } else if (cookies.take(now)) {
            var reply = new WireWriter().u8(Packets.COOKIE).i64(id).bytes(cookie, 0, Packets.COOKIE_SIZE);
            context.uplink().emit(from, reply.toBytes(), reply.length());
            context.counters().cookiesSent++;
        }
        context.counters().handshakesRefused++;
        return false;
    }

    private byte[] cookie(Endpoint from, long id, long period) {
        return context.crypto()
                .hmac(
                        cookieKey,
                        from.write(new WireWriter().i64(period).i64(id)).toBytes());
    }

    /** Compares in constant time. */
    private static boolean bears(byte[] initiation, byte[] cookie) {
        long first = Bytes.i64(initiation, Packets.COOKIE_AT) ^ Bytes.i64(cookie, 0);
        long second = Bytes.i64(initiation, Packets.COOKIE_AT + Long.BYTES) ^ Bytes.i64(cookie, Long.BYTES);
        return (first | second) == 0;
    }
}
