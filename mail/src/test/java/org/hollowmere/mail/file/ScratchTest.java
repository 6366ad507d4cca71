package org.hollowmere.mail.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.hollowmere.mail.facts.Rows;
import org.junit.jupiter.api.Test;

class ScratchTest {
    private static final long[] EDGES = {Long.MIN_VALUE, -257, -256, -2, -1, 0, 1, 255, 256, Long.MAX_VALUE};

    @Test
    void itAnswersAsRowsInMemoryDoBeforeAndAfterItSpills() {
        var random = new Random(1);
        var expected = new Rows.InMemory();
        try (var scratch = new Scratch()) {
            for (int step = 0; step < 30_000; step++) {
                long[] row = row(random);
                assertThat(scratch.add(row, step)).isEqualTo(expected.add(row, step));
                long[] other = row(random);
                scratch.remove(other);
                expected.remove(other);
                long[] to = {9};
                assertThat(texts(scratch.between(other, to, 3))).isEqualTo(texts(expected.between(other, to, 3)));
            }
        }
        assertThat(expected.size()).isGreaterThan(10_000);
    }

    private static long[] row(Random random) {
        var row = new long[1 + random.nextInt(5)];
        row[0] = random.nextInt(3);
        for (int i = 1; i < row.length; i++)
            row[i] = random.nextBoolean()
                    ? EDGES[random.nextInt(EDGES.length)]
                    : random.nextLong() >> random.nextInt(64);
        return row;
    }

    private static List<String> texts(List<Rows.Row> rows) {
        return rows.stream()
                .map(it -> Arrays.toString(it.fields()) + it.stamp())
                .toList();
    }
}
