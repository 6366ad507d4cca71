package org.hollowmere.lab.check;

import static java.lang.constant.ConstantDescs.CD_long;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.constant.ClassDesc;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.hollowmere.lab.check.Saboteur.Rewrite;
import org.hollowmere.lab.report.Reports;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenarios;
import org.hollowmere.lab.sim.Settings;
import org.hollowmere.lab.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One small run, on the router as it is and then with a real fault for each promise. */
class PlantedFaultsTest {
    @Test
    void theRouterAsItIsBreaksNothing(@TempDir Path out) throws Exception {
        JsonNode report = run(out);

        assertThat(report.get("stories")).isEmpty();
        assertThat(report.get("checked")).hasSize(5).allMatch(cases -> cases.asLong() > 0);
    }

    @Test
    void aReceiptSentBeforeTheApplicationHasAcknowledged(@TempDir Path out) throws Exception {
        var inbox = ClassDesc.of("org.hollowmere.core.stream.Inbox");
        var fault = Rewrite.body(
                "stream.Inbox",
                "receipts",
                code -> code.aload(0).getfield(inbox, "handedOver", CD_long).lreturn());

        assertCaught(run(out, fault), "delivery", "before the application acknowledged it");
    }

    @Test
    void aSenderThatForgetsWhoItsHopsAre(@TempDir Path out) throws Exception {
        var fault = Rewrite.body(
                "tunnel.OwnTunnel", "hasInnerHop", code -> code.iconst_0().ireturn());
        var anyRole = Rewrite.body(
                "netdb.Errands", "mayBeGuard", code -> code.iconst_0().ireturn());

        assertCaught(run(out, fault, anyRole), "linkage", "was the first hop");
    }

    @Test
    void aReaderThatTakesAnyProofForFresh(@TempDir Path out) throws Exception {
        var fault =
                Rewrite.body("netdb.Proof", "isFresh", code -> code.iconst_1().ireturn());

        assertCaught(run(out, fault), "freshness", "had been acknowledged");
    }

    @Test
    void aDestinationThatIsInNoHurryToPublish(@TempDir Path out) throws Exception {
        var fault = Rewrite.constant("netdb.Publisher", "onTunnelsChanged", 300, 240_000);

        assertCaught(run(out, fault), "restart", "restarted at");
    }

    @Test
    void aRelayThatSaysNothingWhenTheNextHopIsGone(@TempDir Path out) throws Exception {
        var fault = Rewrite.body("tunnel.MiddleHop", "onFarGone", code -> code.return_());
        var untidy = Rewrite.body("tunnel.MiddleHop", "release", code -> code.return_());

        assertCaught(run(out, fault, untidy), "admission", "got no answer");
    }

    private static void assertCaught(JsonNode report, String promise, String phrase) {
        assertThat(report.get("violations").get(promise).asLong()).isPositive();
        assertThat(report.get("stories").findValuesAsText("story")).anyMatch(story -> story.contains(phrase));
    }

    private static JsonNode run(Path out, Rewrite... faults) throws Exception {
        var trial = new Saboteur(List.of(faults)).loadClass(Trial.class.getName());
        trial.getMethod("run", Path.class).invoke(null, out);
        return new ObjectMapper().readTree(out.resolve("report.json").toFile());
    }

    /** Gives every promise something to do: unruly applications, stale floodfills, deaths and restarts. */
    public static final class Trial {
        private Trial() {}

        public static void run(Path out) throws Exception {
            Plan plan = Scenarios.plan(
                    "everyday", "routers=40", "destinations_per_router=1.5", "warmup_s=20", "duration_s=100", """
                    events=[{"at_s": 0, "kind": "betray", "who": "floodfills", "share": 0.5, "how": "stale"},
                            {"at_s": 10, "kind": "kill", "share": 0.15},
                            {"at_s": 30, "kind": "kill", "share": 0.1, "back_after_s": 5}]""");
            var settings = new Settings(1, true, Instant.parse("2027-01-04T12:00:00Z"), true);
            Reports.finish(
                    out, Simulation.run(plan, settings, out, ""), new PrintStream(OutputStream.nullOutputStream()));
        }
    }
}
