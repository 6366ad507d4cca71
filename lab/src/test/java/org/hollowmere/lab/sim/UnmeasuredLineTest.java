package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class UnmeasuredLineTest {
    private static final int UP_KBIT = 400;

    @TempDir
    private Path out;

    @Test
    void aRelayThatIsToldItsLineReservesHalfOfItAtMost() throws Exception {
        assertThat(mostReservedKbit(true)).isLessThanOrEqualTo(UP_KBIT * RateClass.RESERVABLE_SHARE);
    }

    @Test
    void norDoesOneThatIsNot() throws Exception {
        assertThat(mostReservedKbit(false)).isLessThanOrEqualTo(UP_KBIT * RateClass.RESERVABLE_SHARE);
    }

    private double mostReservedKbit(boolean told) throws Exception {
        Plan plan = Scenarios.plan(
                "everyday",
                "routers=12",
                "destinations_per_router=30",
                "churn_per_hour=0",
                "warmup_s=20",
                "duration_s=1",
                "network.lines=[{\"name\": \"narrow\", \"share\": 1, \"up_kbit\": %d, \"nat\": false, \"buffer_ms\": 300, \"told\": %b}]"
                        .formatted(UP_KBIT, told));
        var tunnels = new IntSummaryStatistics();
        Simulation.run(plan, Settings.of(1, true), out, "this test", (simulation, now) -> {
            if (now >= 1_000 * (tunnels.getCount() / plan.scenario().routers()))
                simulation.statuses().forEach(status -> tunnels.accept(status.relayedTunnels()));
        });
        return tunnels.getMax() * RateClass.CHAT.kbit();
    }
}
