package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application that reads steadily, but more slowly than its peer writes. */
@Tag("slow")
class SteadyReaderTest {
    @Test
    void itsSenderIsHeldBackAndNothingFails() {
        assertNothingFails(20, 5_000);
        assertNothingFails(80, 5_000);
        assertNothingFails(500, 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 1_000})
    void alsoInAFirstBurstToAVerySlowOne(int millisForEach) {
        assertNothingFails(millisForEach, 5_000);
    }

    @Test
    void andWhenTheNetworkHoldsItsReceiptsUp() {
        assertNothingFails(80, 5_000, 8_000);
    }

    @Test
    void soIsASecondStreamToTheSameReader() {
        var world = new FakeNetwork(1);
        FakeDestination alice = world.destination();
        FakeDestination bob = world.destination();
        bob.ackMillis = -1;
        var unread = new ArrayDeque<Runnable>();
        var shown = new HashMap<Stream, Long>();
        bob.app().onMessage = stream -> {
            long seq = shown.merge(stream, 1L, Long::sum) - 1;
            unread.add(() -> bob.app().acknowledge(stream, seq));
        };
        var streams = new ArrayList<Stream>();
        for (int millis = 0; millis < 130_000; millis += 20, world.run(20)) {
            if (millis == 0 || millis == 20_000) streams.add(alice.app().connect(bob.address));
            if (millis == 70_000) streams.clear();
            for (Stream stream : streams)
                alice.turn(() -> {
                    while (stream.hasRoom()) alice.app().trySend(stream, 20);
                });
            if (!unread.isEmpty()) bob.turn(unread.remove());
        }

        assertThat(world.ledger.delivered()).isEqualTo(world.ledger.letters.size());
    }

    private static void assertNothingFails(int millisForEach, int offeredMeanwhile) {
        assertNothingFails(millisForEach, offeredMeanwhile, 0);
    }

    private static void assertNothingFails(int millisForEach, int offeredMeanwhile, int outageMillis) {
        for (int seed = 0; seed < 10; seed++) {
            var world = new FakeNetwork(seed);
            FakeDestination alice = world.destination();
            FakeDestination bob = world.destination();
            bob.ackMillis = -1;
            int[] shown = {0};
            bob.app().onMessage = _ -> shown[0]++;
            Stream stream = alice.app().connect(bob.address);
            int read = 0;
            for (int millis = 0; millis < 130_000; millis += millisForEach) {
                world.loss = millis >= 40_000 && millis < 40_000 + outageMillis ? 1 : 0;
                int offered = millis < 70_000 ? offeredMeanwhile : 0;
                alice.turn(() -> {
                    for (int i = 0; i < offered && stream.hasRoom(); i++)
                        alice.app().trySend(stream, 20);
                });
                if (read < shown[0]) {
                    long seq = read++;
                    bob.app()
                            .call(() -> bob.app().acknowledge(bob.app().accepted.getFirst(), seq));
                }
                world.run(millisForEach);
            }

            assertThat(world.ledger.delivered())
                    .isEqualTo(world.ledger.letters.size())
                    .isGreaterThan(70_000 / millisForEach);
        }
    }
}
