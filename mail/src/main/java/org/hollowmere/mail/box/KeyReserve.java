package org.hollowmere.mail.box;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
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

    private static final int MAX_KNOWN = 1024;

    /** All known senders together can overdraw no more than a round refills. */
    private static final int SURE_PER_ROUND = BURST / MAX_KNOWN;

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

    /** Later senders displace nobody, or a flood's addresses would. */
    static void remember(Address sender, Set<Address> known) {
        if (known.size() < MAX_KNOWN) known.add(sender);
    }

    /** A known sender's first few keys of a round may overdraw the bucket, and others then wait longer. */
    boolean take(Address sender, boolean isKnown, long now) {
        clock.advance(clock.now() + Math.max(0, now - networkTime));
        networkTime = now;
        if (clock.now() >= roundEndsAt) {
            taken.clear();
            roundEndsAt = clock.now() + roundMillis;
        }
        int lately = taken.getOrDefault(sender, 0);
        if (!(isKnown && lately < SURE_PER_ROUND) && !tokens.has(1 + lately)) return false;
        tokens.spend(1);
        taken.merge(sender, 1, Integer::sum);
        return true;
    }
}
