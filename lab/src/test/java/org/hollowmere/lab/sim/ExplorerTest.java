package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.hollowmere.lab.scenario.Scenario;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

@Tag("slow")
class ExplorerTest {
    private final Explorer explorer = new Explorer(true);

    @AutoClose
    private final ExecutorService runs =
            Executors.newFixedThreadPool(Math.min(6, Runtime.getRuntime().availableProcessors()));

    /** Scenarios with which the search once broke a promise. Any change to the router can move one off its bug. */
    @TestFactory
    List<DynamicTest> aMendedBugStaysMended() throws Exception {
        var tests = new ArrayList<DynamicTest>();
        try (var files = Files.list(Scenarios.FOLDER.resolve("regressions"))) {
            for (Path file : files.sorted().toList()) {
                Scenario scenario = Scenarios.read(
                        "regressions/" + file.getFileName().toString().replace(".json", ""));
                Future<Explorer.Result> run = runs.submit(() -> explorer.run(scenario));
                tests.add(dynamicTest(scenario.name(), () -> {
                    assertThat(OpenBugs.otherThanThese(run.get().problems()))
                            .as(scenario.name() + ": " + scenario.why())
                            .isEmpty();
                    assertThat(run.get().countedApart())
                            .as("restarts that were not judged")
                            .isZero();
                    assertThat(run.get().behindNat())
                            .as("restarts that were put down to a NAT")
                            .noneMatch(RestartTiming.Timed::isMiss);
                }));
            }
        }
        assertThat(tests).isNotEmpty();
        return tests;
    }

    @Test
    void drawsNetworksFromTwelveRoutersUp() {
        assertThat(LongStream.range(0, 200)
                        .mapToObj(seed -> RandomScenario.draw(seed).routers()))
                .contains(12, 40)
                .allMatch(routers -> routers >= 12);
    }

    @Test
    void aWipedRouterWhoseBootstrapListIsDeadIsJudgedAndPasses() throws Exception {
        Explorer.Result result = explorer.run(aHotHostIsWiped("""
                {"at_s": 0, "kind": "kill", "who": "floodfills", "share": 1}"""));

        assertThat(result.countedApart()).isZero();
        assertThat(result.problems()).isEmpty();
        assertThat(result.restarts()).isNotEmpty().allSatisfy(restart -> {
            assertThat(restart.delayMillis()).isZero();
            assertThat(restart.steps()).containsOnlyKeys(RestartStep.values());
            assertThat(restart.steps().values().stream()
                            .mapToLong(millis -> millis)
                            .sum())
                    .isEqualTo(restart.tookMillis());
        });
    }

    @Test
    void aRestartAmongRelaysThatAllDropCellsIsCountedApart() throws Exception {
        Explorer.Result result = explorer.run(aHotHostIsWiped("""
                {"at_s": 0, "kind": "betray", "who": "any", "share": 1, "how": "drop"}"""));

        assertThat(result.countedApart()).isPositive();
        assertThat(result.restarts()).isEmpty();
    }

    @Test
    void aRouterThatIsIsolatedBehindNatIsReportedAndTheOthersAreJudged() throws Exception {
        Explorer.Result result = explorer.run(Scenarios.read("isolated/30016872"));

        assertThat(result.behindNat()).singleElement().matches(RestartTiming.Timed::isMiss);
        assertThat(result.restarts()).isNotEmpty();
        assertThat(result.problems()).isEmpty();
    }

    private static Scenario aHotHostIsWiped(String eventBefore) throws Exception {
        return Scenarios.read(
                "small", "warmup_s=50", "duration_s=5", "traffic.hot_destinations=1", """
                events=[%s,
                        {"at_s": 1, "kind": "kill", "who": "hot_hosts", "count": 1, "back_after_s": 1, "disk": "empty"}]""".formatted(eventBefore));
    }
}
