package org.hollowmere.daemon.mail.box;

import java.util.HashMap;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.time.Timers;

/**
 * Room for keys once their quota is used up. It is a token bucket that fills as fast as its keys expire, so nobody can use
 * up tomorrow's room today. Senders share it by the dynamic threshold of Choudhury and Hahne: one may take a token only if
 * more are left than it has lately taken. Who took what is kept in memory only, since the file must not show it.
 */
final class KeyReserve {
    private static final int BURST = 4096;

    /** The bucket's clock: the sum of the network time's steps forward, since that can also be set back. */
    private final Timers clock = new Timers(0);

    private final TokenBucket tokens;
    /** The time in which the bucket fills. So a round grants at most two bursts, which bounds {@link #taken}. */
    private final long roundMillis;

    private final Map<Address, Integer> taken = new HashMap<>();
    private long roundEndsAt;
    private long networkTime;

    /** It grants about {@code keys} in any {@code lifeMillis}, and is full at {@code networkTime}. */
    KeyReserve(long keys, long lifeMillis, long networkTime) {
        tokens = new TokenBucket(clock, 1000.0 * keys / lifeMillis, BURST);
        roundMillis = BURST * lifeMillis / keys;
        this.networkTime = networkTime;
    }

    void empty() {
        tokens.spend(tokens.tokens());
    }

    boolean take(Address sender, long now) {
        clock.advance(clock.now() + Math.max(0, now - networkTime));
        networkTime = now;
        if (clock.now() >= roundEndsAt) {
            taken.clear();
            roundEndsAt = clock.now() + roundMillis;
        }
        if (!tokens.has(1 + taken.getOrDefault(sender, 0))) return false;
        tokens.spend(1);
        taken.merge(sender, 1, Integer::sum);
        return true;
    }
}
