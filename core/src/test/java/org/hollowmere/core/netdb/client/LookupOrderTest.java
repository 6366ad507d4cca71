package org.hollowmere.core.netdb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class LookupOrderTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Address early = Seed.generate(random).address(new SodiumCrypto());
    private final Address late = Seed.generate(random).address(new SodiumCrypto());
    private final Timers timers = new Timers(0);
    private final LookupOrder order = new LookupOrder(timers);

    @Test
    void theAddressThatHasWaitedLongestGetsTheNextRoom() {
        order.onHeldBack(early);
        timers.advance(100);
        order.onHeldBack(late);
        assertThat(order.givesWay(late)).isTrue();
        assertThat(order.givesWay(early)).isFalse();
        assertThat(order.onHeldBack(early)).isEqualTo(100);

        order.onAsked(early);
        assertThat(order.givesWay(late)).isFalse();
    }

    @Test
    void oneThatKeepsMissingComesLastButOnlyWhileAnotherWaits() {
        order.onMiss(early);
        order.onMiss(early);
        order.onHeldBack(early);
        timers.advance(100);
        assertThat(order.onHeldBack(early)).isZero();
        order.onHeldBack(late);
        assertThat(order.givesWay(early)).isTrue();

        timers.advance(101 + Lookup.RETRY_MILLIS);
        assertThat(order.givesWay(early)).isFalse();
    }
}
