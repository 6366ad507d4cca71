package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LineDelayTest {
    private final Network network = new Network();
    private final Node router = network.add();
    private final Node neighbour = network.add();

    @Test
    void afterALateResponseDialsWaitLongerAndSendNoMore() {
        router.uplink.delayMillis = 3_500;
        Link first = router.dial(neighbour);
        network.run(7_000);
        assertThat(first.isAlive()).isFalse();
        int initiations = network.sentBy(router).size();

        Link second = router.dial(neighbour);
        network.runUntil(second::isProven);

        assertThat(network.sentBy(router)).hasSize(2 * initiations);
    }

    @Test
    void aPromptResponseEndsThat() {
        router.uplink.delayMillis = 3_500;
        router.dial(neighbour);
        network.run(7_000);
        assertThat(router.links.patienceMillis()).isPositive();

        router.uplink.delayMillis = 0;
        router.connect(neighbour);

        assertThat(router.links.patienceMillis()).isZero();
    }

    @Test
    void oneSlowNeighbourDoesNotMakeItWaitForOthers() {
        router.connect(network.add()).hold();
        neighbour.uplink.delayMillis = 3_500;
        router.dial(neighbour);
        network.run(7_000);

        assertThat(router.links.patienceMillis()).isZero();
    }
}
