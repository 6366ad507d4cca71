package org.hollowmere.newsroom.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A reply is written here as its day times ten, plus its number. */
class ConcurrentRepliesTest {
    @Test
    void risingNumbersAreInOrder() {
        assertThat(among()).isEmpty();
        assertThat(among(10, 11, 13, 24, 25)).isEmpty();
    }

    @Test
    void aDaysRepliesAreConcurrentFromTheNumberThatWasUsedAgain() {
        assertThat(among(10, 11, 12, 11, 23)).containsExactly(11, 12, 11);
    }

    @Test
    void alsoIfItWasFirstUsedOnAnEarlierDay() {
        assertThat(among(10, 11, 22, 20)).containsExactly(22, 20);
    }

    @Test
    void numbersThatHaveAllStartedAgainAreInOrder() {
        assertThat(among(10, 11, 20, 21)).isEmpty();
    }

    private static List<Integer> among(Integer... replies) {
        return ConcurrentReplies.among(List.of(replies), reply -> reply / 10, reply -> reply % 10);
    }
}
