package org.hollowmere.core.garlic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.time.Timers;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The controller against a crowd that learns of each share two or three seconds late. */
class ShareControllerTest {
    private final Timers timers = new Timers(0);
    private final PreKeys keys = new PreKeys(new SodiumCrypto(), new SplittableRandom(Seeds.of(1)), timers, () -> {});
    private final ShareController controller =
            new ShareController(timers, keys, () -> this.gatewaysFull, () -> this.congested, barring -> {
                if (barring) this.ignored++;
            });
    private final ArrayDeque<Integer> sharesOnTheirWay = new ArrayDeque<>(Collections.nCopies(3, PreKey.FULL_SHARE));
    private boolean congested;
    private boolean gatewaysFull;
    private int ignored;

    @ParameterizedTest
    @CsvSource({"500, 1000", "500, 8000", "6000, 12000", "6000, 48000", "20000, 16000"})
    void aCrowdIsHeldNearTheCapacityAndLetGoAfterwards(int capacity, int demand) {
        for (int second = 0; second < 30; second++) honestSecond(demand, capacity);
        var offered =
                IntStream.range(0, 60).map(_ -> honestSecond(demand, capacity)).summaryStatistics();
        assertThat(offered.getAverage()).isBetween(0.75 * Math.min(capacity, 7_000), 1.0 * capacity);
        assertThat(offered.getMax()).isLessThan(capacity * 3 / 2);

        for (int second = 0; second < 20; second++) honestSecond(10, capacity);
        assertThat(keys.current().share()).isEqualTo(PreKey.FULL_SHARE);
    }

    @Test
    void aBurstOfThreeSecondsBarsNobody() {
        for (int second = 0; second < 20; second++) {
            second(5_000, second % 4 != 0);
            assertThat(keys.current().share()).isEqualTo(PreKey.FULL_SHARE);
        }
    }

    @Test
    void norDoesAFloodOfAnythingButOpenings() {
        for (int second = 0; second < 20; second++) second(ShareController.MIN_PER_SECOND - 1, true);
        assertThat(keys.current().share()).isEqualTo(PreKey.FULL_SHARE);
    }

    @Test
    void fullGatewaysLowerItOnlyBesideACrowdOfOpenings() {
        gatewaysFull = true;
        for (int second = 0; second < 20; second++) second(1_999, false);
        assertThat(keys.current().share()).isEqualTo(PreKey.FULL_SHARE);
        for (int second = 0; second < 5; second++) second(2_000, false);
        assertThat(keys.current().share()).isLessThan(PreKey.FULL_SHARE);
    }

    @Test
    void sendersThatIgnoreTheShareCannotCloseItAndAreAskedForWork() {
        for (int second = 0; second < 30; second++) second(1_000, true);
        assertThat(keys.current().share()).isEqualTo(PreKey.MIN_SHARE);
        assertThat(ignored).isPositive();
    }

    @Test
    void aCrowdThatKeepsToALimitIsAskedForNoWork() {
        controller.limitTo(PreKey.MIN_SHARE);
        for (int second = 0; second < 60; second++) second(2_000 * PreKey.MIN_SHARE / PreKey.FULL_SHARE, false);
        assertThat(keys.current().share()).isEqualTo(PreKey.MIN_SHARE);
        assertThat(ignored).isZero();

        controller.limitTo(PreKey.FULL_SHARE);
        assertThat(keys.current().share()).isEqualTo(PreKey.FULL_SHARE);
    }

    @Test
    void butAFloodThatIgnoresItIs() {
        controller.limitTo(PreKey.MIN_SHARE);
        for (int second = 0; second < 20; second++) second(500, false);
        assertThat(ignored).isPositive();
    }

    /** Says how many openings were sent. */
    private int honestSecond(int demand, int capacity) {
        int sent = demand * (sharesOnTheirWay.remove() + sharesOnTheirWay.element()) / 2 / PreKey.FULL_SHARE;
        second(Math.min(sent, capacity), sent > capacity);
        sharesOnTheirWay.add(keys.current().share());
        return sent;
    }

    private void second(int inits, boolean isCongested) {
        congested = isCongested;
        for (int i = 0; i < inits; i++) controller.onInit(true);
        timers.advance(timers.now() + 1_000);
        timers.run();
    }
}
