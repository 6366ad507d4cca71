package org.hollowmere.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayWindowTest {
    @ParameterizedTest
    @ValueSource(ints = {64, 192, 256, 1024})
    void itAgreesWithASetOfAllNumbersAcrossStepsJumpsAndLateArrivals(int size) {
        var random = new SplittableRandom(Seeds.of(1));
        var window = new ReplayWindow(size);
        var added = new TreeSet<Long>();
        long newest = -1;
        for (int round = 0; round < 3_000; round++) {
            long number = newest
                    + switch (random.nextInt(20)) {
                        case 0 -> random.nextInt(3 * size);
                        case 1, 2, 3, 4, 5, 6 -> -random.nextInt(size + 70);
                        default -> random.nextInt(4);
                    };
            if (window.isNew(number)) {
                window.add(number);
                assertThat(added.add(number)).as("a replay was taken").isTrue();
                newest = added.last();
            }
            assertThat(window.newest()).isEqualTo(newest);
            for (long each = newest - size - 70; each < newest + 70; each++) {
                boolean remembered = each >= 0 && each > newest - size;
                boolean has = remembered && added.contains(each);
                if (window.has(each) != has || window.isNew(each) != (remembered && !has))
                    throw new AssertionError("wrong about " + each + " when the newest is " + newest);
            }
        }
    }

    @Test
    void resizingTakesNoReplayAndForgetsOnlyWhatNoLongerFits() {
        var random = new SplittableRandom(Seeds.of(2));
        var window = new ReplayWindow(64);
        var added = new HashSet<Long>();
        long oldest = 0;
        for (int round = 0; round < 5_000; round++) {
            if (random.nextInt(10) == 0) window.resize(64 * random.nextInt(1, 9));
            long number = window.newest() + random.nextInt(-300, 100);
            if (window.isNew(number)) {
                window.add(number);
                assertThat(added.add(number)).as("a replay was taken").isTrue();
            }
            oldest = Math.max(oldest, window.newest() + 1 - window.size());
            for (long each = window.newest() - 600; each <= window.newest(); each++) {
                boolean has = each >= oldest && added.contains(each);
                if (window.has(each) != has || window.isNew(each) != (each >= oldest && !has))
                    throw new AssertionError("wrong about " + each + " when the newest is " + window.newest());
            }
        }
    }
}
