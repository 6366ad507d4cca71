package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.OutcomeDeadline;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateRouterTest {
    @ParameterizedTest
    @CsvSource({"1000, 52000", "2000, 48000", "60000, 40000"})
    void itGivesUpSoonerAndStillAfterTheLastHandOver(long lagMillis, long failsAfter) {
        var world = new FakeNetwork(1);
        FakeDestination alice = world.destination();
        FakeDestination bob = world.destination();
        alice.lagMillis = lagMillis;
        bob.ackMillis = -1;
        assertThat(new OutcomeDeadline(alice, 0).handOverBy(0) - alice.earliest())
                .isLessThan(failsAfter - 2 * NetworkTime.MAX_ERROR_MILLIS);
        Stream stream = alice.app().connect(bob.address);
        alice.app().send(stream, 100);

        world.run(failsAfter - 100);
        assertThat(alice.app().closedFor(stream)).isNull();
        world.run(200);
        assertThat(alice.app().closedFor(stream)).isEqualTo(Reason.TIMEOUT);
    }
}
