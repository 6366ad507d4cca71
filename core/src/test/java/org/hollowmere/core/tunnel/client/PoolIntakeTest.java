package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an owner makes of a thread that has not emptied its socket for a while. */
class PoolIntakeTest {
    private static final long LAG_MILLIS = 2_000;

    private final VirtualNetwork network = new VirtualNetwork(4, 20);
    private final TunnelOwner owner = new TunnelOwner(network, 100_000);
    private final PoolIntake intake = (PoolIntake) owner.pool.intake();

    @BeforeEach
    void readAtFullSpeed() {
        read(10_000, 100);
        owner.links.reportLag(LAG_MILLIS);
    }

    @Test
    void oneThatReadsAsMuchAsBeforeHasAShortQueue() {
        read(LAG_MILLIS, 100);

        assertThat(intake.queueMillis()).isBetween(1L, 500L);
    }

    @Test
    void oneThatReadsATenthHasALongOneBeforeAnyHopReportsIt() {
        read(LAG_MILLIS, 10);

        assertThat(intake.queueMillis()).isGreaterThan(3 * LAG_MILLIS);
    }

    private void read(long millis, int cellsInAStep) {
        for (long end = network.now() + millis; network.now() < end; network.run(50)) {
            owner.turn();
            for (int i = 0; i < cellsInAStep; i++) intake.onCell();
        }
    }
}
