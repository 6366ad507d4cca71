package org.hollowmere.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class FairTokenBucketTest {
    private final Timers timers = new Timers(0);
    private final FairTokenBucket bucket = new FairTokenBucket(timers, 1_000, 100);

    @Test
    void aGreedyAskerGetsWhatAModestOneLeaves() {
        int greedy = 0;
        for (int millis = 0; millis < 10_000; millis++) {
            timers.advance(millis);
            while (bucket.take(1)) greedy++;
            if (millis % 20 == 0) assertThat(bucket.take(2)).isTrue();
        }
        assertThat(greedy).isBetween(9_500, 9_600);
    }

    @Test
    void aGroupOfManyGreedyMembersCannotStarveAnother() {
        for (int millis = 0; millis < 10_000; millis++) {
            timers.advance(millis);
            for (int member = 0; member < 64; member++) bucket.take(0, member);
            if (millis % 500 == 0) assertThat(bucket.take(64, 64)).isTrue();
        }
    }

    @Test
    void norCanOneGreedyMemberStarveItsGroup() {
        for (int millis = 0; millis < 10_000; millis++) {
            timers.advance(millis);
            for (int i = 0; i < 10; i++) bucket.take(0, 0);
            if (millis % 500 == 0) assertThat(bucket.take(0, 1)).isTrue();
        }
    }

    @Test
    void manyAskersGetNoMoreThanTheRate() {
        int taken = 0;
        for (int millis = 0; millis < 1_000; millis++) {
            timers.advance(millis);
            for (int i = 0; i < 10; i++) taken += bucket.take(10L * millis + i) ? 1 : 0;
        }
        assertThat(taken).isBetween(1_000, 1_100);
    }
}
