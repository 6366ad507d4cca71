package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.tunnel.client.TunnelObserver.Ending;
import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.hollowmere.lab.report.Reports;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.Scenario.Surge;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shipped routers, in small simulated networks. */
@Tag("slow")
class SimulationTest {
    private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());
    private static final String ROUGH_LINE = """
            network.lines.2={"name": "rough", "share": 0.5, "up_kbit": 1500, "down_kbit": 3000, "nat": "symmetric",
                "jitter_ms": 40, "loss": 0.02, "loss_burst": 3, "stall_ms": 2000, "stall_every_s": 15,
                "roam_every_s": 30, "per_subnet": 4, "cpu": 0.1}""";

    @ParameterizedTest
    @MethodSource("org.hollowmere.lab.scenario.Scenarios#names")
    void everyScenarioKeepsThePromises(String name, @TempDir Path out) throws Exception {
        long seconds = Math.min(720, Scenarios.read(name).durationMillis() / 1000);
        Plan plan = Scenarios.plan(name, "routers=60", "floodfill_share=0.25", "duration_s=" + seconds);
        JsonNode report = run(plan, Settings.of(THREADS, true), out);
        // Failing is not how promises are kept. A surge may offer more than the lines carry, but must not cost the
        // usual load.
        List<Surge> surges = plan.scenario().surges().stream()
                .filter(surge -> surge.factor() > 1)
                .toList();
        double usualLoad =
                plan.scenario().routers() * plan.scenario().traffic().messagesPerRouterMinute() * seconds / 60;
        assertThat(report.at("/messages/confirmed").asDouble())
                .isGreaterThan(surges.isEmpty() ? report.at("/messages/failed").asDouble() : usualLoad);
        for (Surge surge : surges) {
            double before = confirmedPerSecond(report, surge.at() - 30_000, surge.at())
                    .average()
                    .orElseThrow();
            assertThat(confirmedPerSecond(report, surge.at(), surge.at() + surge.lasts())
                            .min()
                            .orElseThrow())
                    .as("the worst moment of a surge")
                    .isGreaterThanOrEqualTo(before);
        }
        for (String promise : List.of("delivery", "linkage", "freshness", "admission")) {
            assertThat(report.at("/checked/" + promise).asLong()).as(promise).isPositive();
        }
    }

    /** A dead slot excuses only the streams that were open on it. */
    @Test
    void anAddressOutlivesOneOfItsTwoRouters(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "slots",
                "routers=30",
                "floodfill_share=0.25",
                "duration_s=70",
                "traffic.messages_per_router_minute=20");
        JsonNode report = run(plan, Settings.of(1, true), out);
        assertThat(report.at("/messages/failed").asLong(-1)).isZero();
        assertThat(report.at("/messages/excused").asLong())
                .isLessThan(report.at("/messages/confirmed").asLong() / 8);
        assertThat(report.at("/wait_ms/p99_9").asLong()).isBetween(1L, 5_000L);
        assertThat(report.at("/checked/restart").asLong()).isOne();
    }

    @Test
    void aGuardIsShownNoLeaseUnderTheIdentityThatItHadBefore(@TempDir Path out) throws Exception {
        String wipe = "{\"at_s\": %d, \"kind\": \"kill\", \"share\": 0.3, \"back_after_s\": 0.3, \"disk\": \"empty\"}";
        Plan plan = Scenarios.plan(
                "everyday",
                "routers=30",
                "floodfill_share=0.7",
                "destinations_per_router=1.5",
                "warmup_s=40",
                "duration_s=60",
                "events=" + Stream.of(10, 20, 30, 40).map(wipe::formatted).toList());
        assertThat(run(plan, Settings.of(1, true), out).at("/checked/linkage").asLong())
                .isPositive();
    }

    /** With no delay at all, windows are a millisecond long. A stall holds a packet for many windows. */
    @ParameterizedTest
    @ValueSource(strings = {"network.jitter_ms=5", "network.rtt_ms.0.0=0", ROUGH_LINE})
    void theHistoryDependsOnTheSeedButNotOnTheThreads(String network, @TempDir Path out) throws Exception {
        String events = """
                events=[{"at_s": 5, "kind": "kill", "who": "hot_floodfills", "count": 2, "back_after_s": 3, "disk": "empty"},
                        {"at_s": 8, "kind": "partition", "share": 0.2, "for_s": 6},
                        {"at_s": 9, "kind": "pause", "share": 0.1, "for_s": 9},
                        {"at_s": 10, "kind": "betray", "share": 0.1, "how": "replay"}]""";
        String[] settings = {
            "routers=40", "floodfill_share=0.3", "warmup_s=30", "duration_s=30", network, events, "seed=1"
        };
        List<byte[]> alone = history(Scenarios.plan("everyday", settings), 1, out);
        assertThat(history(Scenarios.plan("everyday", settings), 3, out)).containsExactlyElementsOf(alone);
        assertThat(History.open(out).network().of(Kind.KILLED).size()).isGreaterThanOrEqualTo(2);
        settings[settings.length - 1] = "seed=2";
        assertThat(history(Scenarios.plan("everyday", settings), 1, out)).doesNotContainAnyElementsOf(alone);
    }

    /** With over 24 floodfills, and some that die. */
    @Test
    void readingTheRoutersStatusDoesNotChangeTheHistory(@TempDir Path out) throws Exception {
        Plan plan =
                Scenarios.plan("everyday", "routers=80", "floodfill_share=0.4", "warmup_s=30", "duration_s=60", """
                events=[{"at_s": 1, "kind": "kill", "who": "floodfills", "share": 0.2, "over_s": 15}]""");
        List<byte[]> unwatched = history(plan, 1, out);
        assertThat(history(plan, 1, out, (simulation, _) -> simulation.statuses()))
                .containsExactlyElementsOf(unwatched);
    }

    @Test
    void aRouterKnowsItsUplinkOnlyIfItIsTold() throws Exception {
        Plan plan = Scenarios.plan("real-lines", "routers=100");
        var addresses = new Addresses(plan);
        for (PlannedRouter router : plan.routers()) {
            assertThat(RouterInstance.config(router, router.line().role(), addresses)
                            .upKbit())
                    .isEqualTo(router.line().name().equals("server") ? 100_000 : RouterConfig.NO_LIMIT);
        }
    }

    @Test
    void aSlowProcessorDelaysPacketsAndItsRouterRefusesBuilds(@TempDir Path out) throws Exception {
        assertThat(buildsRefusedForCpu(1, out)).isZero();
        assertThat(buildsRefusedForCpu(0.002, out)).isPositive();
    }

    private static long buildsRefusedForCpu(double speed, Path out) throws Exception {
        Plan plan =
                Scenarios.plan("everyday", "routers=40", "warmup_s=30", "duration_s=0", "network.lines.1.cpu=" + speed);
        var refused = new AtomicLong();
        Simulation.run(plan, Settings.of(1, true), out, "this test", (simulation, now) -> {
            if (now < plan.end()) return;
            refused.set(simulation.statuses().stream()
                    .mapToLong(status -> status.counters().getOrDefault("builds_refused_cpu", 0L))
                    .sum());
        });
        return refused.get();
    }

    /** Tables that never agree keep every router comparing them, and deny records that exist. */
    @Test
    void floodfillsThatStartTogetherInSharedSubnetsSettleOnOneTable(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "real-lines",
                "routers=200",
                "floodfill_share=0.4",
                "network.lines.0.per_subnet=3",
                "destinations_per_router=0.5",
                "warmup_s=80",
                "duration_s=20");
        JsonNode report = run(plan, Settings.of(THREADS, true), out);
        assertThat(report.at("/cost/by_purpose/directory/wire_bytes_per_router_s")
                        .asDouble())
                .isBetween(1.0, 2000.0);
    }

    @Test
    void streamsStayOpenFor25MinutesAcrossTwoGenerationsOfTunnels(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "everyday",
                "routers=30",
                "destinations_per_router=1",
                "churn_per_hour=0",
                "warmup_s=60",
                "duration_s=1560",
                "traffic.messages_per_conversation=1000000",
                "traffic.messages_per_router_minute=1000000",
                "events=[{\"at_s\": 10, \"kind\": \"surge\", \"for_s\": 1560, \"factor\": 0}]");
        JsonNode report = run(plan, Settings.of(THREADS, false), out);
        History history = History.open(out);
        Events talks = history.eachPart(Kind.Subject.CONVERSATION, part -> part).getFirst();
        // From the history, since the report leaves out what routers sent while they were young.
        assertThat(talks.of(Kind.DELIVERED).size())
                .isEqualTo(report.at("/messages/sent").asInt());
        Table accepted = talks.of(Kind.ACCEPTED);
        assertThat(rows(accepted)).allMatch(row -> accepted.get(row, Kind.ACCEPTED.column("stream")) == 0);
        int lastOfFirstTalk = accepted.start(accepted.who(0) + 1) - 1;
        assertThat(accepted.time(lastOfFirstTalk) - accepted.time(0)).isGreaterThan(25 * 60_000);

        Table ended = history.network().of(Kind.OUT_OF_SERVICE);
        assertThat(rows(ended))
                .filteredOn(row -> ended.get(row, Kind.OUT_OF_SERVICE.column("ending")) == Ending.RETIRED.ordinal())
                .hasSizeGreaterThanOrEqualTo(2 * 4 * plan.destinationCount());
    }

    @Test
    void eachKindOfRouterRunsWithNoConfiguredFloodfillAndHasItsCostReported(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "cost/devices",
                "routers=50",
                "floodfill_share=0",
                "warmup_s=60",
                "duration_s=90",
                "churn_per_hour=4",
                "traffic.messages_per_router_minute=2",
                "seed=1");
        JsonNode report = run(plan, Settings.of(1, true), out);

        JsonNode lines = report.at("/cost/by_line");
        assertThat(report.at("/messages/confirmed").asLong()).isPositive();
        assertThat(lines.at("/client/mb_per_day").asDouble())
                .isGreaterThan(lines.at("/client/sent_mb_per_day").asDouble());
        Table work = History.open(out).network().of(Kind.WORK);
        assertThat(rows(work))
                .filteredOn(row -> work.get(row, Kind.WORK.column("forwarded")) > 0)
                .isNotEmpty()
                .allMatch(row -> plan.routers().get(work.who(row)).line().role() == Line.Role.RELAY);
        assertThat(lines.at("/phone-source/start_kb/p50").asLong()).isPositive();
        Table published = History.open(out).network().of(Kind.PUBLISHED);
        assertThat(rows(published))
                .isNotEmpty()
                .allMatch(row -> plan.routers()
                        .get(plan.hostOf(published.who(row)))
                        .line()
                        .published());
    }

    @Test
    void sleepersFetchTheirMailAndSendWhatTheyHaveSavedUp(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "cost/sleepers",
                "routers=40",
                "floodfill_share=0.2",
                "warmup_s=100",
                "duration_s=200",
                "churn_per_hour=0",
                "network.lines.1.sleep_s=90",
                "traffic.messages_per_router_minute=2");
        JsonNode report = run(plan, Settings.of(1, true), out);

        assertThat(report.at("/calls/wake_to_mail_s/count").asLong()).isPositive();
        assertThat(report.at("/calls/failed").asLong()).isZero();
        assertThat(report.at("/messages/failed").asLong()).isZero();
        assertThat(report.at("/messages/confirmed").asLong()).isPositive();
        assertThat(report.at("/cost/by_line/sleeper/mb_per_day").asDouble()).isPositive();
    }

    static JsonNode run(Plan plan, Settings settings, Path out) throws IOException, InterruptedException {
        var summary = new ByteArrayOutputStream();
        var console = new PrintStream(summary, true, StandardCharsets.UTF_8);
        int exitCode = Reports.finish(out, Simulation.run(plan, settings, out, "this test"), console);
        JsonNode report = new ObjectMapper().readTree(out.resolve("report.json").toFile());
        List<String> stories = report.get("stories").findValuesAsText("story");
        assertThat(OpenBugs.otherThanThese(stories))
                .as(summary.toString(StandardCharsets.UTF_8))
                .isEmpty();
        assertThat(exitCode).isEqualTo(stories.isEmpty() ? 0 : 1);
        return report;
    }

    /** In each of the report's intervals that lies wholly between two times of the traffic. */
    private static DoubleStream confirmedPerSecond(JsonNode report, long from, long to) {
        long interval = 1000 * report.at("/series/interval_s").asLong();
        JsonNode series = report.at("/series/confirmed_per_s");
        return LongStream.range(Math.ceilDiv(from, interval), Math.min(to / interval, series.size()))
                .mapToDouble(i -> series.get((int) i).asDouble());
    }

    private static List<byte[]> history(Plan plan, int threads, Path out) throws IOException, InterruptedException {
        return history(plan, threads, out, (_, _) -> {});
    }

    private static List<byte[]> history(Plan plan, int threads, Path out, Simulation.Watcher watcher)
            throws IOException, InterruptedException {
        History.seal(out, Simulation.run(plan, Settings.of(threads, true), out, "this test", watcher));
        List<byte[]> contents = new ArrayList<>();
        try (Stream<Path> files = Files.list(out.resolve("history"))) {
            for (Path file : files.sorted().toList()) {
                if (!file.endsWith("run.json")) contents.add(Files.readAllBytes(file));
            }
        }
        return contents;
    }

    private static List<Integer> rows(Table table) {
        return IntStream.range(0, table.size()).boxed().toList();
    }
}
