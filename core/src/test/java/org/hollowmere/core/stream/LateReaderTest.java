package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An application that keeps up with its peer, but acknowledges late or in batches, must not be taken for a slow one. */
@Tag("slow")
class LateReaderTest {
    private static final int STEP_MILLIS = 50;

    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();
    private int shown;
    private int accepted;
    private long longestHeldMillis;

    @ParameterizedTest
    @CsvSource(useHeadersInDisplayName = true, textBlock = """
            messages, each second, batch, late by, the first alone after
                3000,      100000,  1000,       0,    -1
                4096,      100000,  4096,   30000,    -1
                3000,          25,  1000,       0,    -1
                 120,           1,    40,       0,    -1
                2000,      100000,     1,   30000,    -1
               18000,         100,     1,    2000,    -1
               18000,         100,     1,   20000,    -1
                9000,          50,     1,   40000,    -1
               18000,         100,     1,   20000,     0
                9000,          50,     1,   27000,     0
                9000,          50,     1,   40000,     0
                 300,          10,   100,       0,  6000
                 300,          10,   300,       0, 20000
            """)
    void nothingFailsOrWaitsLongForRoom(int messages, int eachSecond, int batch, int lateMillis, int firstMillis) {
        bob.ackMillis = -1;
        bob.app().onMessage = _ -> {
            int seq = shown++;
            if (seq == 0 && firstMillis >= 0) acknowledgeAfter(firstMillis, seq);
            else if (shown % batch == 0) acknowledgeAfter(lateMillis, seq);
        };
        Stream stream = alice.app().connect(bob.address);
        long began = world.now();

        while (world.now() - began < 1_000L * messages / eachSecond + 70_000) {
            alice.turn(() -> {
                for (; accepted < messages; accepted++) {
                    long held = world.now() - began - 1_000L * accepted / eachSecond;
                    if (held < 0 || !stream.hasRoom()) return;
                    longestHeldMillis = Math.max(longestHeldMillis, held);
                    alice.app().trySend(stream, 20);
                }
            });
            world.run(STEP_MILLIS);
        }

        assertThat(world.ledger.delivered()).isEqualTo(messages);
        assertThat(longestHeldMillis).isLessThan(10_000);
    }

    private void acknowledgeAfter(int millis, int seq) {
        world.after(
                millis,
                () -> bob.turn(() -> bob.app().acknowledge(bob.app().accepted.getFirst(), seq)));
    }
}
