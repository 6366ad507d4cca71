package org.hollowmere.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.hollowmere.core.tunnel.client.TraceTag.Purpose;
import org.hollowmere.lab.history.Gauge;
import org.hollowmere.lab.history.HandmadeRun;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ten machines with one router each, all in a region whose round trip is 30 ms. */
@Tag("slow")
class TimeFiguresTest {
    private Path out;
    private HandmadeRun run;
    private HistoryWriter history;
    private int conversations;

    @BeforeEach
    void begin(@TempDir Path directory) throws IOException {
        out = directory;
        run = new HandmadeRun(out);
        history = run.history;
        for (int host = 0; host < 10; host++) {
            history.host(host, 100 - host);
            history.placed(host, host);
        }
    }

    @Test
    void aPhaseEndsWhenHalfAndMostAndAllHaveFinished() throws IOException {
        for (int host = 0; host < 10; host++) {
            history.ready(-120_000 + (host == 9 ? 30_000 : 1_000 * (host + 1)), host);
            sample(-111_000, host, 9_000, 0);
            sample(-90_000, host, 21_000, host == 9 ? 21_000 : 0);
        }

        JsonNode phase = phase(run.report(), "addresses ready");
        assertThat(finishes(phase)).isEqualTo("5.0 9.0 30.0");
        assertThat(phase.at("/usage/state/user").asDouble()).isEqualTo(0.5);
        assertThat(phase.at("/usage/state/steal").asDouble()).isZero();
        assertThat(phase.at("/routers_cpu_s").asDouble()).isEqualTo(4.5);
        assertThat(phase.at("/last/0/speed").asInt()).isEqualTo(91);
        assertThat(phase.at("/last/0/steal").asDouble()).isEqualTo(0.35);
        assertThat(out.resolve("time.md"))
                .content()
                .contains("| addresses ready | the first start | 10 | 5 | 9 | 30 | 0 |");
    }

    @Test
    void aLossEndsWhenWaitsAreCalmAndItsAddressesAnswer() throws IOException {
        history.hostFault(100_000, 9, Kind.HostFault.POWER_LOSS, 100_000);
        history.killed(100_000, 9);
        history.started(130_000, 9, true);
        history.probed(137_000, 9);
        for (int sender = 0; sender < 9; sender++) {
            for (long t = 0; t < 300_000; t += 10_000) {
                boolean slow = t >= 100_000 && (t < 100_000 + 10_000 * sender || sender == 8);
                send(t, sender, (sender + 1) % 9, slow ? 5_000 : 500);
            }
        }

        JsonNode report = run.report();
        assertThat(finishes(phase(report, "other machines' waits calm again"))).isEqualTo("40.0 null null");
        assertThat(finishes(phase(report, "returned machines: all addresses reachable")))
                .isEqualTo("37.0 37.0 37.0");
        assertThat(finishes(phase(report, "returned machines: the slowest restart")))
                .isEqualTo("7.0 7.0 7.0");
        assertThat(report.at("/time/periods/0/until_s").asInt()).isEqualTo(95);
    }

    @Test
    void theSlowestAreFoundWhereTheyGather() throws IOException {
        for (int i = 0; i < 1_000; i++) send(100L * i, i % 10, (i + 1) % 10, i % 50 == 3 ? 9_000 : 500);

        JsonNode bySender = named(run.report().at("/time/periods/0/slowest_by"), "by", "sender's machine");
        assertThat(bySender.at("/worst/0")).hasToString("{\"name\":\"3\",\"of_slowest\":1.0,\"of_all\":0.1}");
    }

    /** Seven links take 105 ms, and 18 more with their jitter. */
    @Test
    void aWaitIsDividedAmongItsLegs() throws IOException {
        for (int owner = 0; owner < 2; owner++) {
            for (int inbound = 0; inbound < 2; inbound++) {
                run.add(Kind.BUILD_STARTED, owner, -9_000, inbound, inbound, 2, 3, 4 + inbound);
                run.add(Kind.BUILD_ENDED, owner, -8_000, inbound, 0);
                run.add(Kind.IN_SERVICE, owner, -8_000, inbound);
            }
        }
        history.conversation(0, 0, 0, 1);
        history.scheduled(0, 0, 0, 100);
        history.accepted(5, 0, 0, 0, 0);
        run.add(Kind.RESOLVED, 1, 305, 0, 300, 0, 1, 600_000);
        for (long t : new long[] {325, 1_325, 1_400})
            run.add(Kind.SENT, 0, t, Purpose.MESSAGE.ordinal(), 0, 5, 1, 0, -1, -1);
        history.handed(1_458, 0, 0, 0, 0, true);
        run.add(Kind.SENT, 1, 1_460, Purpose.ACK.ordinal(), 0, 5, 0, -1, -1, -1);
        history.delivered(1_613, 0, 0);

        history.machine(
                5_000, 2, Map.of(Gauge.OVER_MS, 5_000L, Gauge.FLOODFILL_QUEUE_MS, 70L, Gauge.FLOODFILL_RUNS, 10L));

        JsonNode report = run.report();
        assertThat(report.at("/time/periods/0/stops/0/queue_ms").asDouble())
                .as("7 ms at 4 of 14 stops")
                .isEqualTo(2);
        assertThat(report.at("/time/periods/0/stops/0/at_stops_p50").asInt()).isEqualTo(40);
        JsonNode legs = report.at("/time/periods/0/kinds/first_contact/typical");
        Map.of(
                        "wait", 1_613,
                        "admission", 5,
                        "lookup", 300,
                        "held", 20,
                        "resent", 1_000,
                        "receipt_held", 2,
                        "distance", 246,
                        "transit", 40)
                .forEach((leg, millis) ->
                        assertThat(legs.get(leg).asInt()).as(leg).isEqualTo(millis));
    }

    /** Of two cores, routers take one, and the host may withhold the other. */
    private void sample(long t, int host, long over, long stolen) {
        history.machine(
                t,
                host,
                Map.of(
                        Gauge.OVER_MS, over,
                        Gauge.CORES, 2L,
                        Gauge.USER_MS, over,
                        Gauge.ROUTER_CPU_MS, over,
                        Gauge.STEAL_MS, stolen,
                        Gauge.IDLE_MS, over - stolen));
    }

    private void send(long t, int sender, int target, long wait) {
        int conversation = conversations++;
        history.conversation(t, conversation, sender, target);
        history.scheduled(t, conversation, 0, 100);
        history.accepted(t, conversation, 0, 0, 0);
        history.handed(t + wait / 2, conversation, 0, 0, 0, true);
        history.delivered(t + wait, conversation, 0);
    }

    private static JsonNode phase(JsonNode report, String name) {
        return named(report.at("/time/phases"), "name", name);
    }

    private static JsonNode named(JsonNode list, String key, String name) {
        return list.valueStream()
                .filter(each -> each.get(key).asText().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static String finishes(JsonNode phase) {
        return phase.get("half_s") + " " + phase.get("most_s") + " " + phase.get("last_s");
    }
}
