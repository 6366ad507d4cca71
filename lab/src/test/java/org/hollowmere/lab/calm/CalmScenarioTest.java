package org.hollowmere.lab.calm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.LongStream;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Floor;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenario;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Test;

class CalmScenarioTest {
    @Test
    void drawsHarshLinesWithNoFaultsAndALoadThatTheyCanCarryTwiceOver() {
        List<Scenario> drawn = LongStream.range(0, 100)
                .mapToObj(seed -> CalmScenario.draw(seed, 200))
                .toList();
        assertThat(drawn)
                .allMatch(scenario -> scenario.events().isEmpty() && scenario.churnPerHour() == 0)
                .allMatch(scenario -> Capacity.highestUtilisation(new Plan(scenario)) <= 0.5)
                .anyMatch(scenario -> scenario.network().loss() > 0.08)
                .anyMatch(scenario -> scenario.network().jitterMillis() > 80);
        assertThat(drawn.stream().flatMap(scenario -> scenario.network().lines().stream()))
                .anyMatch(line -> line.upKbit() < 300)
                .anyMatch(line -> line.quality().delayMillis() >= 300)
                .anyMatch(line -> line.nat() == Line.Nat.SYMMETRIC && line.roams());
        assertThat(CalmScenario.draw(7, 200).json()).isEqualTo(drawn.get(7).json());
    }

    @Test
    void theCalmFloorCountsTheTimeToTransmit() throws BadScenario {
        // Two packets of 1,000 bytes take 10 ms each on 7 uplinks, one behind the other. The receipt takes 0.92 ms on
        // each.
        assertThat(calmFloor(0, 800, 1944).p50()).isEqualTo(14 * 50 + 8 * 10 + 6);
    }

    @Test
    void theCalmFloorCountsOneRoundTripOfTheLinkForEachLoss() throws BadScenario {
        // Of exchanges over 14 links, 87% meet no loss, 12% one, and 1% more.
        Floor.Percentiles floor = calmFloor(0.01, 100_000_000, 100);
        assertThat(floor.p50()).isEqualTo(700);
        assertThat(floor.p90()).isCloseTo(800, withinPercentage(0.1));
    }

    @Test
    void aSeedFailsIfItIsSlowOrLossyOrBreaksAPromise() throws BadScenario {
        Scenario any = Scenarios.read("everyday");
        assertThat(new CalmResult(any, 1500, 1000, 1, 10_000, List.of()).passed())
                .isTrue();
        assertThat(List.of(
                        new CalmResult(any, 1501, 1000, 1, 10_000, List.of()),
                        new CalmResult(any, 1500, 1000, 1, 9_999, List.of()),
                        new CalmResult(any, 1500, 1000, 1, 10_000, List.of("broke delivery"))))
                .noneMatch(CalmResult::passed);
    }

    private static Floor.Percentiles calmFloor(double loss, int upKbit, int size) throws BadScenario {
        return Floor.withTransmissionAndLoss(Scenarios.read(
                "everyday",
                "network.regions=[{\"name\":\"one\",\"share\":1}]",
                "network.rtt_ms=[[100]]",
                "network.jitter_ms=0",
                "network.loss=" + loss,
                "network.lines=[{\"name\":\"one\",\"share\":1,\"nat\":false,\"up_kbit\":" + upKbit + "}]",
                "traffic.messages_per_conversation=1e9",
                "traffic.sizes=[{\"share\":1,\"min\":" + size + ",\"max\":" + size + "}]"));
    }
}
