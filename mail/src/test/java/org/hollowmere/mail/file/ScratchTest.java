package org.hollowmere.mail.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.hollowmere.mail.facts.Rows;
import org.hollowmere.mail.facts.RowsInMemory;
import org.junit.jupiter.api.Test;

class ScratchTest {
    private static final long[] EDGES = {Long.MIN_VALUE, -257, -256, -2, -1, 0, 1, 255, 256, Long.MAX_VALUE};

    @Test
    void itAnswersAsRowsInMemoryDoBeforeAndAfterItSpills() {
        var random = new Random(1);
        var expected = new RowsInMemory();
        try (var scratch = new Scratch()) {
            for (int step = 0; step < 600_000; step++) {
                long[] row = row(random);
                assertThat(scratch.add(row, step)).isEqualTo(expected.add(row, step));
                long[] other = row(random);
                scratch.remove(other);
                expected.remove(other);
                long[] to = {9};
                assertThat(texts(scratch.between(other, to, 3))).isEqualTo(texts(expected.between(other, to, 3)));
            }
        }
        assertThat(expected.size()).isGreaterThan(200_000);
    }

    @Test
    void rowsOfAnyLengthComeAndGoInAnyOrderAndLeaveNoPage() {
        var random = new Random(2);
        var expected = new RowsInMemory();
        var space = new ScratchSpace(null, List.of(), 16 << 20);
        var all = new ArrayList<long[]>();
        try (Rows scratch = space.newRows()) {
            while (!scratch.isShortOfRoom()) {
                all.add(random.longs(1 + random.nextInt(random.nextBoolean() ? 3 : 400), 0, Long.MAX_VALUE)
                        .toArray());
                assertThat(scratch.add(all.getLast(), all.size())).isEqualTo(expected.add(all.getLast(), all.size()));
            }
            Collections.shuffle(all, random);
            long[] end = {Long.MAX_VALUE};
            for (long[] row : all) {
                scratch.remove(row);
                expected.remove(row);
                assertThat(texts(scratch.between(row, end, 2))).isEqualTo(texts(expected.between(row, end, 2)));
            }
            assertThat(space.hasRoomFor((8 << 20) - ScratchSpace.SLOT_BYTES)).isTrue();
        }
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
