package org.hollowmere.core.link;

import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.flow.FairTokenBucket;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.WireWriter;

/**
 * Decides which initiations get a key agreement, with WireGuard's MAC and cookie scheme. Below a set rate, every
 * initiation with a valid MAC does. Above it, an initiation must also return a cookie. That validates its source
 * address, so that a limit per subnet can be applied.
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
    private final TokenBucket open;
    private final TokenBucket cookied;
    private final FairTokenBucket cookies;
    /** Indexed by a keyed hash of the subnet, which bounds the number of buckets. */
    private final Map<Integer, TokenBucket> subnets = new HashMap<>(0);

    HandshakeRateLimiter(LinkContext context, RandomGenerator random, Internet internet, RouterId self, int upKbit) {
        this.context = context;
        this.internet = internet;
        macKey = Packets.macKey(context.crypto(), self);
        cookieKey = Bytes.random(random, Crypto.KEY);
        salt = random.nextLong() | 1;
        int perSecond = Math.clamp(upKbit / KBIT_PER_COOKIE, 10, 100_000);
        cookies = new FairTokenBucket(context.timers(), perSecond, perSecond / 10.0);
        open = new TokenBucket(context.timers(), OPEN_PER_SECOND, OPEN_PER_SECOND / 2.0);
        cookied = new TokenBucket(context.timers(), COOKIED_PER_SECOND, COOKIED_PER_SECOND / 2.0);
    }

    boolean isForUs(byte[] initiation) {
        return context.crypto().open(macKey, Packets.id(initiation), initiation, 0, Packets.MAC_AT, 0);
    }

    boolean admit(Endpoint from, byte[] initiation) {
        if (open.take()) return true;
        long id = Packets.id(initiation);
        long period = Math.floorDiv(context.timers().now(), COOKIE_PERIOD_MILLIS);
        byte[] cookie = cookie(from, id, period);
        if (hasCookie(initiation, cookie) || hasCookie(initiation, cookie(from, id, period - 1))) {
            if (subnetLimit(from).take() && cookied.take()) return true;
        } else if (cookies.take(internet.subnet(from))) {
            var reply = new WireWriter().u8(Packets.COOKIE).i64(id).bytes(cookie, 0, Packets.COOKIE_SIZE);
            context.uplink().emit(from, reply.toBytes(), reply.length());
            context.counters().cookiesSent++;
        }
        context.counters().handshakesRefused++;
        return false;
    }

    private TokenBucket subnetLimit(Endpoint from) {
        int hash = (int) ((internet.subnet(from) * salt) >>> (Long.SIZE - SUBNET_BITS));
        return subnets.computeIfAbsent(
                hash, _ -> new TokenBucket(context.timers(), SUBNET_PER_SECOND, 2 * SUBNET_PER_SECOND));
    }

    private byte[] cookie(Endpoint from, long id, long period) {
        return context.crypto()
                .hmac(
                        cookieKey,
                        from.write(new WireWriter().i64(period).i64(id)).toBytes());
    }

    /** Compares in constant time. */
    private static boolean hasCookie(byte[] initiation, byte[] cookie) {
        long first = Bytes.i64(initiation, Packets.COOKIE_AT) ^ Bytes.i64(cookie, 0);
        long second = Bytes.i64(initiation, Packets.COOKIE_AT + Long.BYTES) ^ Bytes.i64(cookie, Long.BYTES);
        return (first | second) == 0;
    }
}
