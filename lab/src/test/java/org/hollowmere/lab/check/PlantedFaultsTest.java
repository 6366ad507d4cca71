package org.hollowmere.lab.check;

import static java.lang.constant.ConstantDescs.CD_long;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.lab.check.Rewrite.alwaysSays;
import static org.hollowmere.lab.check.Rewrite.body;
import static org.hollowmere.lab.check.Rewrite.constant;
import static org.hollowmere.lab.check.Rewrite.result;
import static org.hollowmere.lab.check.Rewrite.sometimesSkipped;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.hollowmere.core.stream.StreamListener;
import org.hollowmere.lab.report.Reports;
import org.hollowmere.lab.scenario.Scenarios;
import org.hollowmere.lab.sim.Settings;
import org.hollowmere.lab.sim.Simulation;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Small runs on the router as it is, and then with a fault for each clause of each promise. A fault whose target has been
 * renamed fails its test: point it at the new name.
 */
class PlantedFaultsTest {
    /** Applications that are slow, deaf or fickle, and no other trouble. */
    private static final List<String> CALM =
            List.of("routers=16", "destinations_per_router=1.5", "warmup_s=20", "duration_s=15");

    private static final List<String> LONG =
            List.of("routers=16", "destinations_per_router=1.5", "warmup_s=20", "duration_s=80");

    /** Many short conversations among few destinations, so that most open from the cache. */
    private static final List<String> FEW_PEERS = List.of(
            "routers=16",
            "destinations_per_router=0.2",
            "warmup_s=20",
            "duration_s=15",
            "traffic.messages_per_conversation=1");

    private static final List<String> ROUGH =
            List.of("routers=40", "destinations_per_router=1.5", "warmup_s=20", "duration_s=100", """
            events=[{"at_s": 0, "kind": "betray", "who": "floodfills", "share": 0.5, "how": "stale"},
                    {"at_s": 10, "kind": "kill", "share": 0.15},
                    {"at_s": 30, "kind": "kill", "share": 0.1, "back_after_s": 5}]""");

    @AutoClose
    private final ExecutorService runs =
            Executors.newFixedThreadPool(Math.min(6, Runtime.getRuntime().availableProcessors()));

    @TempDir
    private Path scratch;

    @TestFactory
    List<DynamicTest> theRouterAsItIsBreaksNothing() {
        Future<JsonNode> calm = start(CALM);
        Future<JsonNode> lasting = start(LONG);
        Future<JsonNode> rough = start(ROUGH);
        return List.of(
                dynamicTest("calm", () -> assertThat(calm.get().get("stories")).isEmpty()),
                dynamicTest(
                        "long", () -> assertThat(lasting.get().get("stories")).isEmpty()),
                dynamicTest("rough", () -> {
                    assertThat(rough.get().get("stories")).isEmpty();
                    assertThat(rough.get().get("checked")).hasSize(5).allMatch(cases -> cases.asLong() > 0);
                }));
    }

    @TestFactory
    List<DynamicTest> delivery() {
        var inbox = ClassDesc.of("org.hollowmere.core.stream.Inbox");
        Rewrite earlyReceipt = body(
                "stream.Inbox#receipts",
                code -> code.aload(0).getfield(inbox, "handedOver", CD_long).lreturn());
        return List.of(
                caught("delivery", "handed over 2 times", CALM, event("onMessage", "handOverTwice")),
                caught("delivery", "arrived out of order", CALM, event("onMessage", "swapFirstTwo")),
                caught("delivery", "got a receipt, but never arrived", CALM, event("onMessage", "acknowledgeUnseen")),
                caught("delivery", "wrong bytes", CALM, event("onMessage", "flipABit")),
                caught("delivery", "handed over after its 60 s", LONG, event("onMessage", "handOverLate")),
                caught("delivery", "before the application acknowledged it", CALM, earlyReceipt),
                caught("delivery", "has 2 outcomes", CALM, event("onDelivered", "confirmTwice")),
                caught("delivery", "on a stream that had failed", CALM, event("onDelivered", "failFirstButCarryOn")),
                caught("delivery", "had no outcome within 60 s", CALM, event("onFailed", "failSilently")),
                caught(
                        "delivery",
                        "said not to be delivered, but arrived",
                        CALM,
                        event("onFailed", "claimNotDelivered")),
                caught(
                        "delivery",
                        "only after 60 s",
                        CALM,
                        constant("stream.Outbox#failsAt", 52_000, 62_000),
                        constant("stream.Outbox#failsAt", 7_000, 17_000)),
                caught(
                        "delivery",
                        "numbered out of sequence",
                        CALM,
                        result("stream.Conversation#send", "countFromOne")),
                caught(
                        "delivery",
                        "was rejected, but arrived",
                        CALM,
                        result("stream.Conversation#send", "refuseAfterAccepting"),
                        event("onDelivered", "confirmSilently"),
                        event("onFailed", "failSilently")));
    }

    @TestFactory
    List<DynamicTest> linkage() {
        Rewrite noteSender = event("onMessage", "noteSender");
        return List.of(
                caught(
                        "linkage",
                        "the records of router",
                        CALM,
                        noteSender,
                        result("router.AssembledRouter#relayRecords", "withSenderInRecords")),
                caught(
                        "linkage",
                        "the disk of router",
                        CALM,
                        noteSender,
                        result("router.AssembledRouter#savedPeers", "withSenderOnDisk")),
                caught("linkage", "was the first hop", ROUGH, alwaysSays("tunnel.OwnTunnel#hasHop", false)));
    }

    @TestFactory
    List<DynamicTest> freshness() {
        Rewrite anyProofIsFresh = alwaysSays("netdb.Proof#isFresh", true);
        Rewrite anyLeaseIsLive = alwaysSays("tunnel.Lease#isLive", true);
        Rewrite expiriesMisread = constant("tunnel.Lease#read", 60_000, 59_999);
        Rewrite cacheNeverForgets = constant("netdb.Lookups#<init>", 24_000, 600_000);
        return List.of(
                caught("freshness", "by a floodfill, but version", ROUGH, anyProofIsFresh),
                caught("freshness", "by its cache, but version", ROUGH, anyProofIsFresh, cacheNeverForgets),
                caught(
                        "freshness",
                        "by a floodfill, but one of them had expired",
                        CALM,
                        anyLeaseIsLive,
                        expiriesMisread),
                caught(
                        "freshness",
                        "by its cache, but one of them had expired",
                        FEW_PEERS,
                        anyLeaseIsLive,
                        expiriesMisread));
    }

    @TestFactory
    List<DynamicTest> restart() {
        return List.of(
                caught("restart", "restarted at", ROUGH, constant("netdb.Publisher#onTunnelsChanged", 300, 240_000)));
    }

    @TestFactory
    List<DynamicTest> admission() {
        return List.of(
                caught("admission", "discarded a cell", CALM, sometimesSkipped("tunnel.GatewayHop#enqueue")),
                caught("admission", "discarded a cell", CALM, sometimesSkipped("tunnel.MiddleHop#send")),
                caught("admission", "discarded a cell", CALM, sometimesSkipped("tunnel.EndpointHop#send")),
                caught("admission", "discarded a cell", CALM, sometimesSkipped("tunnel.CellSender#transmit")),
                caught(
                        "admission",
                        "got no answer",
                        ROUGH,
                        body("tunnel.MiddleHop#onFarGone", CodeBuilder::return_),
                        body("tunnel.MiddleHop#release", CodeBuilder::return_)));
    }

    private static Rewrite event(String method, String hook) {
        return Rewrite.calls(StreamListener.class, method, hook);
    }

    private DynamicTest caught(String promise, String phrase, List<String> scenario, Rewrite... faults) {
        Future<JsonNode> run = start(scenario, faults);
        return dynamicTest(phrase, () -> {
            assertThat(run.get().get("stories").findValuesAsText("story"))
                    .anyMatch(story -> story.contains(phrase), phrase);
            assertThat(run.get().get("violations").get(promise).asLong()).isPositive();
        });
    }

    private Future<JsonNode> start(List<String> scenario, Rewrite... faults) {
        return runs.submit(() -> {
            Path out = Files.createTempDirectory(scratch, "run");
            var loader = new RewritingLoader(List.of(faults));
            loader.loadClass(Trial.class.getName())
                    .getMethod("run", List.class, Path.class)
                    .invoke(null, scenario, out);
            assertThat(loader.unused())
                    .map(Rewrite::target)
                    .as("faults that found no target")
                    .isEmpty();
            return new ObjectMapper().readTree(out.resolve("report.json").toFile());
        });
    }

    /** The entry point into the rewritten classes. */
    public static final class Trial {
        private Trial() {}

        public static void run(List<String> scenario, Path out) throws Exception {
            var plan = Scenarios.plan("everyday", scenario.toArray(String[]::new));
            var settings = new Settings(1, true, Instant.parse("2027-01-04T12:00:00Z"), true);
            Reports.finish(
                    out, Simulation.run(plan, settings, out, ""), new PrintStream(OutputStream.nullOutputStream()));
        }
    }
}
