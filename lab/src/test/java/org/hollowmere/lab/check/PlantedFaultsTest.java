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
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.hollowmere.core.stream.StreamListener;
import org.hollowmere.core.tunnel.client.TraceTag.Purpose;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.hollowmere.lab.report.Reports;
import org.hollowmere.lab.scenario.Scenarios;
import org.hollowmere.lab.sim.Settings;
import org.hollowmere.lab.sim.Simulation;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Small runs on the router as it is, and then with a fault for each clause of each promise. A fault whose target has
 * been renamed fails its test: point it at the new name.
 */
@Tag("slow")
class PlantedFaultsTest {
    /** Applications that are slow, deaf or fickle, and no other trouble. */
    private static final List<String> CALM =
            List.of("routers=16", "destinations_per_router=1.5", "warmup_s=20", "duration_s=15");

    private static final List<String> LONG =
            List.of("routers=16", "destinations_per_router=1.5", "warmup_s=20", "duration_s=80");

    /** Few destinations draw one tunnel that ends at another's first hop. */
    private static final List<String> MANY_SENDERS =
            List.of("routers=16", "destinations_per_router=4", "warmup_s=20", "duration_s=80");

    /** Many short conversations among few destinations, so that most open from the cache. */
    private static final List<String> FEW_PEERS = List.of(
            "routers=20",
            "destinations_per_router=0.25",
            "warmup_s=20",
            "duration_s=55",
            "traffic.messages_per_conversation=1",
            "events=[{\"at_s\": 3, \"kind\": \"kill\", \"share\": 0.2}]");

    private static final List<String> ROUGH =
            List.of("routers=40", "destinations_per_router=1.5", "warmup_s=20", "duration_s=100", """
            events=[{"at_s": 0, "kind": "betray", "who": "floodfills", "share": 0.5, "how": "stale"},
                    {"at_s": 10, "kind": "kill", "share": 0.15},
                    {"at_s": 30, "kind": "kill", "share": 0.1, "back_after_s": 5}]""");

    /** In the others, only chance brings a lookup of an address that is not online. */
    private static final List<String> DEAD_ADDRESSES =
            List.of("routers=16", "destinations_per_router=1.5", "warmup_s=90", "duration_s=15", """
            events=[{"at_s": 1, "kind": "burst", "from": "server", "to": "server", "streams": 0, "dead": 5, "size": 100}]""");

    /** With only some stale floodfills, an honest one nearly always gives the reader a newer record too. */
    private static final List<String> ALL_STALE = List.of(
            "routers=30",
            "destinations_per_router=1.5",
            "warmup_s=20",
            "duration_s=70",
            "traffic.messages_per_conversation=1",
            """
            events=[{"at_s": 0, "kind": "betray", "who": "floodfills", "share": 1.0, "how": "stale"},
                    {"at_s": 10, "kind": "kill", "share": 0.15}]""");

    /** Enough for lookups to go through one floodfill to another. */
    private static final List<String> MANY_FLOODFILLS = List.of(
            "routers=52",
            "floodfill_share=1",
            "destinations_per_router=1",
            "warmup_s=30",
            "duration_s=15",
            "traffic.messages_per_conversation=1");

    /** Some faults act only if an application fails to acknowledge, and so small a network may draw none that does. */
    private static final Rewrite ALL_UNRULY = constant("sim.AppBehaviour#draw", 4, 1);

    private static final Rewrite NO_ROLES = alwaysSays("tunnel.path.RelayRoles#allow", true);
    private static final Rewrite ANY_PATH_STAYS = alwaysSays("tunnel.path.RelayRoles#tolerate", true);

    @AutoClose
    private final ExecutorService runs =
            Executors.newFixedThreadPool(Math.min(6, Runtime.getRuntime().availableProcessors()));

    @TempDir
    private Path scratch;

    @TestFactory
    List<DynamicTest> theRouterAsItIsBreaksNothing() {
        Future<JsonNode> calm = start(CALM);
        Future<JsonNode> lasting = start(LONG);
        Future<JsonNode> crowded = start(MANY_SENDERS);
        Future<JsonNode> rough = start(ROUGH);
        Future<JsonNode> dead = start(DEAD_ADDRESSES);
        return List.of(
                dynamicTest("calm", () -> assertThat(calm.get().get("stories")).isEmpty()),
                dynamicTest(
                        "long", () -> assertThat(lasting.get().get("stories")).isEmpty()),
                dynamicTest(
                        "many senders",
                        () -> assertThat(crowded.get().get("stories")).isEmpty()),
                dynamicTest("rough", () -> {
                    assertThat(rough.get().get("stories")).isEmpty();
                    assertThat(rough.get().get("checked").properties())
                            .hasSize(7)
                            .allMatch(cases -> cases.getKey().equals("absence")
                                    || cases.getValue().asLong() > 0);
                }),
                dynamicTest("dead addresses", () -> {
                    assertThat(dead.get().get("stories")).isEmpty();
                    assertThat(dead.get().at("/checked/absence").asLong()).isPositive();
                }));
    }

    @TestFactory
    List<DynamicTest> delivery() {
        var inbox = ClassDesc.of("org.hollowmere.core.stream.receive.ReceiveBuffer");
        Rewrite earlyReceipt = body(
                "stream.receive.ReceiveBuffer#receipts",
                code -> code.aload(0).getfield(inbox, "handedOver", CD_long).lreturn());
        return List.of(
                caught("delivery", "handed over 2 times", CALM, event("onMessage", "handOverTwice")),
                caught("delivery", "arrived out of order", CALM, event("onMessage", "swapFirstTwo")),
                caught("delivery", "got a receipt, but never arrived", CALM, event("onMessage", "acknowledgeUnseen")),
                caught("delivery", "wrong bytes", CALM, event("onMessage", "flipABit")),
                caught("delivery", "handed over after its 60 s", LONG, event("onMessage", "handOverLate")),
                caught("delivery", "before the application acknowledged it", CALM, ALL_UNRULY, earlyReceipt),
                caught("delivery", "has 2 outcomes", CALM, event("onDelivered", "confirmTwice")),
                caught("delivery", "on a stream that had failed", CALM, event("onDelivered", "failFirstButCarryOn")),
                caught("delivery", "had no outcome within 60 s", CALM, ALL_UNRULY, event("onFailed", "failSilently")),
                caught(
                        "delivery",
                        "reported as not delivered, but arrived",
                        CALM,
                        ALL_UNRULY,
                        event("onFailed", "claimNotDelivered")),
                caught(
                        "delivery",
                        "only after 60 s",
                        CALM,
                        ALL_UNRULY,
                        constant("time.OutcomeDeadline#failsAt", 52_000L, 62_000L)),
                caught(
                        "delivery",
                        "numbered out of sequence",
                        CALM,
                        result("stream.connection.StreamConnection#send", "countFromOne")),
                caught(
                        "delivery",
                        "was rejected, but arrived",
                        CALM,
                        result("stream.connection.StreamConnection#send", "refuseAfterAccepting"),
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
                caught(
                        "linkage",
                        "ends at its first hop",
                        CALM,
                        NO_ROLES,
                        ANY_PATH_STAYS,
                        alwaysSays("tunnel.path.PathSelector#isNear", false)));
    }

    @Test
    void linkageAcrossCopiesOfAMessage() throws Exception {
        assertThat(linksAcrossCopies(MANY_SENDERS)).contains("MESSAGE GATEWAY", "MESSAGE ENDPOINT");
    }

    @Test
    void linkageAcrossCopiesOfALookupOrPublication() throws Exception {
        assertThat(linksAcrossCopies(MANY_FLOODFILLS))
                .contains("LOOKUP FLOODFILL", "LOOKUP REPLICA", "PUBLICATION FLOODFILL");
    }

    @TestFactory
    List<DynamicTest> freshness() {
        Rewrite anyProofIsFresh = alwaysSays("netdb.record.FreshnessSignature#isFresh", true);
        Rewrite anyLeaseIsLive = alwaysSays("tunnel.cell.Lease#isLive", true);
        Rewrite expiriesMisread = constant("tunnel.cell.Lease#read", 60_000L, 59_999L);
        Rewrite cacheNeverForgets = constant("netdb.client.LeaseSetCache#<init>", 24_000L, 600_000L);
        return List.of(
                caught("freshness", "by a floodfill, but version", ALL_STALE, anyProofIsFresh),
                caught("freshness", "by its cache, but version", FEW_PEERS, anyProofIsFresh, cacheNeverForgets),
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
        return List.of(caught(
                "restart", "restarted at", ROUGH, constant("netdb.client.Publisher#onTunnelsChanged", 300L, 240_000L)));
    }

    @TestFactory
    List<DynamicTest> admission() {
        return List.of(
                caught("admission", "discarded a cell", CALM, sometimesSkipped("tunnel.relay.GatewayHop#enqueue")),
                caught("admission", "discarded a cell", CALM, sometimesSkipped("tunnel.relay.MiddleHop#send")),
                caught("admission", "discarded a cell", CALM, sometimesSkipped("tunnel.relay.EndpointHop#send")),
                caught("admission", "discarded a cell", CALM, sometimesSkipped("tunnel.cell.CellSender#transmit")),
                caught(
                        "admission",
                        "got no answer",
                        ROUGH,
                        body("tunnel.relay.MiddleHop#onFarGone", CodeBuilder::return_),
                        body("tunnel.relay.MiddleHop#release", CodeBuilder::return_)));
    }

    /** Each copy still keeps clear of its own tunnel's hops, so only a check across copies can object. */
    private Set<String> linksAcrossCopies(List<String> scenario) throws Exception {
        Path out = run(
                scenario,
                NO_ROLES,
                ANY_PATH_STAYS,
                alwaysSays("tunnel.client.TunnelPool#mayBeGateway", true),
                alwaysSays("netdb.membership.relays.RelaySample#keepsRecords", false),
                alwaysSays("tunnel.client.PathConflicts#isShown", false));
        Table linked = History.open(out).network().of(Kind.LINKED);
        assertThat(report(out).at("/violations/linkage").asInt()).isEqualTo(linked.size());
        var found = new HashSet<String>();
        for (int row = 0; row < linked.size(); row++) {
            assertThat(linked.get(row, Kind.LINKED.column("first_hop_of")))
                    .isNotEqualTo(linked.get(row, Kind.LINKED.column("shown_through")));
            Purpose purpose = Purpose.values()[linked.getInt(row, Kind.LINKED.column("purpose"))];
            Kind.Role role = Kind.Role.values()[linked.getInt(row, Kind.LINKED.column("shown_as"))];
            // An opening goes ahead of the first message's pieces, and is part of that message.
            found.add((purpose == Purpose.OPENING ? Purpose.MESSAGE : purpose) + " " + role);
        }
        return found;
    }

    private static Rewrite event(String method, String hook) {
        return Rewrite.calls(StreamListener.class, method, hook);
    }

    private DynamicTest caught(String promise, String phrase, List<String> scenario, Rewrite... faults) {
        Future<JsonNode> run = start(scenario, faults);
        return dynamicTest(phrase, () -> {
            List<String> stories = run.get().get("stories").findValuesAsText("story");
            assertThat(stories.stream().anyMatch(story -> story.contains(phrase)))
                    .as("'%s' among %s", phrase, stories.stream().limit(3).toList())
                    .isTrue();
            assertThat(run.get().get("violations").get(promise).asLong()).isPositive();
        });
    }

    private Future<JsonNode> start(List<String> scenario, Rewrite... faults) {
        return runs.submit(() -> report(run(scenario, faults)));
    }

    private Path run(List<String> scenario, Rewrite... faults) throws Exception {
        Path out = Files.createTempDirectory(scratch, "run");
        var rewrites = new ArrayList<>(List.of(faults));
        // A report keeps the ten earliest violations, and the clause under test need not be the first that a fault
        // breaks.
        rewrites.add(constant("check.Findings#violate", 10, 1_000));
        var loader = new RewritingLoader(rewrites);
        // The router's own assertions would stop some faults before the checker, which is under test, could see them.
        if (faults.length > 0) loader.clearAssertionStatus();
        loader.loadClass(Trial.class.getName())
                .getMethod("run", List.class, Path.class)
                .invoke(null, scenario, out);
        assertThat(loader.unused())
                .map(Rewrite::target)
                .as("faults that found no target")
                .isEmpty();
        return out;
    }

    private static JsonNode report(Path out) throws IOException {
        return new ObjectMapper().readTree(out.resolve("report.json").toFile());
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
