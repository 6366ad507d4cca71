package org.hollowmere.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hollowmere.core.time.Timers;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class WeightedLruTest {
    private record Use(long weight, long at) {
        long rank(long now) {
            return weight * (now - at + 1);
        }
    }

    @Test
    void theFirstIsWithinAFactorOfTwoOfWhatASortWouldFind() {
        var random = new SplittableRandom(Seeds.of(1));
        var clock = new Timers(0);
        var order = new WeightedLru<Integer>(clock::now);
        var entries = IntStream.range(0, 50).mapToObj(order::entry).toList();
        var uses = new HashMap<Integer, Use>();
        assertThat(order.first()).isNull();

        for (int step = 0; step < 5_000; step++, clock.advance(clock.now() + random.nextInt(100))) {
            int gone = random.nextInt(entries.size());
            entries.get(gone).remove();
            uses.remove(gone);
            int used = random.nextInt(entries.size());
            var use = new Use(random.nextLong(1, 2L << random.nextInt(10)), clock.now());
            entries.get(used).touch(use.weight);
            uses.put(used, use);

            long highest = uses.values().stream()
                    .mapToLong(each -> each.rank(clock.now()))
                    .max()
                    .orElseThrow();
            assertThat(uses)
                    .hasEntrySatisfying(
                            order.first(),
                            first -> assertThat(2 * first.rank(clock.now())).isGreaterThan(highest));
        }
    }
}
