package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class RestartAmongWrongClocksTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 6);

    @Test
    void aDestinationIsReadyInTimeThoughTwoRelaysHaveWrongClocks() {
        assertThat(isReadyInTime(1)).isTrue();
    }

    @Test
    @ExpectedToFail("journal/bugs/last-search-misses-restarts.md")
    void andThoughNoMajorityAgreesOnTheTime() {
        assertThat(isReadyInTime(3)).isTrue();
    }

    private boolean isReadyInTime(int wrongEachWay) {
        Machine host = network.relays.getLast();
        App before = host.host();
        network.floodfills.subList(0, wrongEachWay).forEach(router -> router.stepWallClock(-40_000));
        network.relays.subList(0, wrongEachWay).forEach(router -> router.stepWallClock(3_600_000));
        network.run(10_000);

        host.restart();
        App after = host.open(before.keys);
        network.run(45_000);
        return after.destination().isReady();
    }
}
