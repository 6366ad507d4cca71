package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class RestartAfterClockStepTest {
    @Test
    @ExpectedToFail("The new run's versions are below the old run's, which floodfills keep for a minute")
    void aDestinationIsReadyInTimeThoughEveryClockHasGoneBack() {
        var network = new VirtualNetwork(8, 12);
        Machine home = network.relays.getFirst();
        App owner = home.host();
        network.run(90_000);
        network.floodfills.forEach(machine -> machine.stepWallClock(-3_600_000));
        network.relays.forEach(machine -> machine.stepWallClock(-3_600_000));
        network.run(70_000);

        home.restart();
        App restarted = home.open(owner.keys);
        network.run(45_000);
        assertThat(restarted.destination().isReady()).isTrue();
    }
}
