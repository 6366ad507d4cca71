package org.hollowmere.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.hollowmere.lab.scenario.Conversation.Kind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class PlanTest {
    @Test
    void theSeedDecidesEverything() throws BadScenario {
        Plan plan = Scenarios.plan("chaos", "routers=100");
        Plan again = Scenarios.plan("chaos", "routers=100");
        assertThat(again.routers()).isEqualTo(plan.routers());
        assertThat(again.faults()).isEqualTo(plan.faults());
        assertThat(spelledOut(again)).isEqualTo(spelledOut(plan));
        assertThat(Scenarios.plan("chaos", "routers=100", "seed=99").faults()).isNotEqualTo(plan.faults());
    }

    @Test
    void offersTheStatedLoadWhoeverIsUp() throws BadScenario {
        Plan plan = Scenarios.plan("restart", "routers=1000", "traffic.dead_share=0.2");
        List<Conversation> all = conversations(plan);
        List<Conversation> measured =
                all.stream().filter(talk -> talk.kind() == Kind.MEASURED).toList();
        long afterTheBigKill = plan.trafficStart() + 420_000;
        assertThat(count(measured, talk -> talk.times()[0] >= afterTheBigKill)).isCloseTo(10_000, withinPercentage(4));
        assertThat(count(all, talk -> talk.kind() == Kind.DEAD)).isCloseTo(measured.size() / 5.0, withinPercentage(4));
        assertThat(count(measured, talk -> isHot(plan, talk.to())) / measured.size())
                .isCloseTo(0.3, within(0.01));
        assertThat(measured.stream()
                        .filter(talk -> talk.times()[0] < plan.trafficStart() + 300_000)
                        .mapToInt(Conversation::length)
                        .average()
                        .orElseThrow())
                .isCloseTo(10, withinPercentage(3));
        assertThat(measured)
                .allMatch(talk -> plan.hostOf(talk.from()) != plan.hostOf(talk.to()))
                .allMatch(talk -> plan.isUp(plan.hostOf(talk.from()), talk.times()[0]))
                .allMatch(talk -> isHot(plan, talk.to()) || plan.isUp(plan.hostOf(talk.to()), talk.times()[0]))
                .allMatch(talk -> talk.times()[talk.length() - 1] < plan.trafficEnd());
    }

    @Test
    void anEventCanPickAmongTheRoutersOfOneLine() throws BadScenario {
        Plan plan = Scenarios.plan(
                "one-hosting-range",
                "events=[{\"at_s\": 1, \"kind\": \"kill\", \"who\": \"line:home-wired\", \"count\": 10}]");

        assertThat(plan.faults())
                .filteredOn(fault -> fault.change() instanceof Change.Kill)
                .hasSize(10)
                .allMatch(fault ->
                        plan.routers().get(fault.router()).line().name().equals("home-wired"));
    }

    @Test
    void churnPicksByTheLinesWeightsAndReplacesLikeWithLike() throws BadScenario {
        Plan plan = Scenarios.plan("real-lines", "routers=4000", "churn_per_hour=3");
        List<Line> left = plan.faults().stream()
                .filter(fault -> fault.change() instanceof Change.Kill)
                .map(fault -> plan.routers().get(fault.router()).line())
                .toList();
        assertThat(plan.routers().stream().skip(4000).map(PlannedRouter::line)).isEqualTo(left);
        long laptops =
                left.stream().filter(line -> line.name().equals("laptop-wifi")).count();
        long wired =
                left.stream().filter(line -> line.name().equals("home-wired")).count();
        assertThat((double) laptops / (double) wired).isCloseTo(0.38 * 1.7 / (0.2 * 0.4), withinPercentage(20));
    }

    @Test
    void surgesMultiply() throws BadScenario {
        Plan plan = Scenarios.plan(
                "overload", "routers=300", "events.1={\"at_s\":300,\"kind\":\"surge\",\"for_s\":120,\"factor\":2}");
        List<Conversation> all = conversations(plan);
        for (int[] minuteAndFactor : new int[][] {{1, 1}, {2, 10}, {5, 20}, {6, 2}, {7, 1}}) {
            assertThat(count(all, talk -> (talk.times()[0] - plan.trafficStart()) / 60_000 == minuteAndFactor[0]))
                    .isCloseTo(1500.0 * minuteAndFactor[1], withinPercentage(10));
        }
    }

    @Test
    void churnReplacesRoutersAndSparesHotHosts() throws BadScenario {
        Plan plan = Scenarios.plan("everyday", "routers=400", "churn_per_hour=3");
        assertThat(plan.routers().size() - 400.0).isCloseTo(420, withinPercentage(15));
        List<PlannedRouter> atTheEnd = plan.routers().stream()
                .filter(router -> plan.isUp(router.index(), plan.end()))
                .toList();
        assertThat(atTheEnd).hasSize(400);
        assertThat(atTheEnd).filteredOn(PlannedRouter::hot).hasSize(5);
        assertThat(atTheEnd)
                .filteredOn(PlannedRouter::floodfill)
                .hasSize(24)
                .noneMatch(router -> router.line().hasNat());
        for (PlannedRouter router : plan.routers()) {
            assertThat(router.bootstrap())
                    .hasSize(20)
                    .doesNotHaveDuplicates()
                    .allMatch(entry -> plan.routers().get(entry.router()).floodfill()
                            && plan.isUp(entry.router(), router.startsAt()));
        }
    }

    @Test
    void aMachineThatReturnsProbesEachOfItsRoutersFromOneThatThePlanDoesNotKill() throws BadScenario {
        Plan plan = Scenarios.plan("restart", "routers=300");
        long at = plan.faults().stream()
                        .filter(fault -> fault.change() instanceof Change.Kill)
                        .findFirst()
                        .orElseThrow()
                        .at()
                - 1;
        List<PlannedRouter> returning = plan.routers().stream()
                .filter(router -> router.line().published() && router.destinations() > 0)
                .toList();
        assertThat(returning).anyMatch(router -> !plan.isUp(router.index(), at + 1));

        for (int place = 0; place < returning.size(); place++) {
            PlannedRouter router = returning.get(place);
            assertThat(plan.probesAfterOutage(returning, place, at))
                    .hasSize(router.destinations())
                    .allMatch(probe -> plan.hostOf(probe.from()) != router.index())
                    .allMatch(probe -> plan.isUp(plan.hostOf(probe.from()), at + 1))
                    .allMatch(probe -> plan.isUp(plan.hostOf(probe.from()), at + 45_000));
        }
    }

    @Test
    void everyRestartedDestinationIsProbedFromARouterThatStaysUp() throws BadScenario {
        Plan plan = Scenarios.plan("restart", "routers=300");
        List<Fault> restarts = plan.faults().stream()
                .filter(fault -> fault.change() instanceof Change.Restart)
                .toList();
        assertThat(restarts).hasSizeGreaterThan(20);
        for (Fault restart : restarts) {
            PlannedRouter router = plan.routers().get(restart.router());
            assertThat(plan.probesAfter(restart))
                    .hasSize(router.destinations())
                    .allMatch(probe -> plan.hostOf(probe.to()) == router.index() && probe.times()[0] == restart.at())
                    .allMatch(probe -> plan.isUp(plan.hostOf(probe.from()), restart.at() + 45_000));
            assertThat(plan.identityAfter(restart, router.identity()).equals(router.identity()))
                    .isEqualTo(!restart.change().equals(new Change.Restart(Change.Disk.EMPTY)));
        }
        assertThat(conversations(plan))
                .filteredOn(talk -> talk.kind() == Kind.PROBE)
                .hasSize(restarts.stream()
                        .mapToInt(restart -> plan.probesAfter(restart).size())
                        .sum());
    }

    @Test
    void hotFloodfillsArePickedFromThoseThatTheNetworkNames() throws BadScenario {
        Plan plan = Scenarios.plan("hotspot", "routers=300", "events.1.count=2");
        assertThat(plan.faults()).noneMatch(fault -> fault.event() == 1);
        assertThat(plan.resolve(plan.lateEvents().getFirst(), List.of(7, 3, 7, 5)))
                .extracting(Fault::router)
                .hasSize(2)
                .doesNotHaveDuplicates()
                .isSubsetOf(3, 5, 7);
    }

    @Test
    void aPayloadIsIntactOnlyWholeAndBetweenItsOwnEnds() {
        var payloads = new Payloads(1, IntUnaryOperator.identity());
        byte[] bytes = payloads.make(new Conversation(77, Kind.MEASURED, 1, 2, new long[2], new int[] {64, 101}), 1);
        assertThat(payloads.isIntact(bytes, 1, 2)).isTrue();
        assertThat(Payloads.conversationOf(bytes)).isEqualTo(77);
        assertThat(Payloads.indexOf(bytes)).isEqualTo(1);
        assertThat(payloads.isIntact(bytes, 1, 3)).isFalse();
        assertThat(payloads.isIntact(bytes, 0, 2)).isFalse();
        assertThat(payloads.isIntact(Arrays.copyOf(bytes, 100), 1, 2)).isFalse();
        for (int at = 0; at < bytes.length; at++) {
            byte[] changed = bytes.clone();
            changed[at] ^= 1;
            assertThat(payloads.isIntact(changed, 1, 2)).isFalse();
        }
    }

    private static List<Conversation> conversations(Plan plan) {
        List<Conversation> all = new ArrayList<>();
        for (PlannedRouter router : plan.routers()) {
            SendSchedule sendSchedule = plan.sendSchedule(router.index());
            for (long last = 0; sendSchedule.nextAt() != SendSchedule.NEVER; ) {
                SendSchedule.Entry entry = sendSchedule.next();
                if (entry.at() < last) throw new AssertionError("an itinerary went back in time");
                last = entry.at();
                if (entry.index() == 0) all.add(entry.conversation());
            }
        }
        return all;
    }

    private static List<String> spelledOut(Plan plan) {
        return conversations(plan).stream()
                .map(talk -> talk.id() + " " + talk.from() + " " + talk.to() + Arrays.toString(talk.times())
                        + Arrays.toString(talk.sizes()))
                .toList();
    }

    private static boolean isHot(Plan plan, int destination) {
        PlannedRouter host = plan.routers().get(plan.hostOf(destination));
        return host.hot() && host.firstDestination() == destination;
    }

    private static double count(List<Conversation> conversations, Predicate<Conversation> test) {
        return (double) conversations.stream().filter(test).count();
    }
}
