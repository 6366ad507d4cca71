package org.hollowmere.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.tunnel.client.TunnelObserver.Ending;
import org.hollowmere.lab.history.HandmadeRun;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Figures against histories small enough to work out by hand. */
@Tag("slow")
class FiguresTest {
    private Path out;
    private HandmadeRun run;
    private HistoryWriter history;
    private int conversations;

    @BeforeEach
    void begin(@TempDir Path directory) throws IOException {
        out = directory;
        run = new HandmadeRun(out);
        history = run.history;
    }

    @Test
    void aFailureWaitsForEver() throws IOException {
        for (int wait = 1; wait <= 99; wait++) send(0, 1, wait);
        history.failed(71_000, offer(70_000, 1), 0, Outcome.UNKNOWN, Reason.TIMEOUT);

        JsonNode report = run.report();
        assertThat(report.at("/wait_ms/all")).hasToString("{\"p50\":50,\"p90\":90,\"p99\":99}");
        assertThat(report.at("/wait_ms/worst_minute_p99").isNull()).isTrue();
        assertThat(report.at("/messages/failed_by_reason")).hasToString("{\"timeout\":1}");
        assertThat(out.resolve("report.html")).content().contains("99 ms", "<svg");
    }

    @Test
    void aSetbackLastsUntilTheWaitsAreUsualAgain() throws IOException {
        long[] waits = {5_000, 10, 5_000, 5_000, 10};
        for (int i = 0; i < waits.length; i++) send(10_000L * i, 1, waits[i]);

        assertThat(run.report().at("/wait_ms/longest_setback_s").asInt()).isEqualTo(20);
    }

    /** Trouble at any slot excused every stream that was open then, for the rest of its life. */
    @Test
    void aSlotsTroubleExcusesOnlyItsOwnStreamsAndNotForEver() throws IOException {
        history.slot(1, 1);
        history.slot(2, 1);
        history.paused(10_000, 2, 20_000);
        for (int slot : new int[] {1, 2}) {
            send(0, 1, 10);
            int conversation = conversations - 1;
            history.slotReached(5, conversation, 0, slot);
            for (int message : new int[] {1, 2}) {
                long t = 64_998L + message;
                history.scheduled(t, conversation, message, 100);
                history.accepted(t, conversation, message, 0, message);
                history.failed(t + 1_000, conversation, message, Outcome.UNKNOWN, Reason.TIMEOUT);
            }
        }

        assertThat(run.report().at("/messages/failed_by_reason")).hasToString("{\"timeout\":3}");
    }

    @Test
    void excusesFromSixtySecondsBeforeAnOutageToFortyFiveAfter() throws IOException {
        history.killed(100_000, 1);
        history.started(110_000, 1, true);
        history.probed(117_000, 1);
        for (long t : new long[] {39_999, 40_000, 154_999, 155_000}) send(t, 1, 10);
        send(100_000, 2, 10);

        JsonNode report = run.report();
        assertThat(report.at("/messages/sent").asInt()).isEqualTo(5);
        assertThat(report.at("/messages/excused").asInt()).isEqualTo(2);
        assertThat(report.at("/restart_s_max").asDouble()).isEqualTo(7);
    }

    @Test
    void followsADeadTunnelToItsRepairAndItsLeaseToItsWithdrawal() throws IOException {
        buildInbound(-50_000, 0, 5);
        run.add(Kind.LEASE, 1, -49_000, 1, 0, 500_000);
        history.killed(10_000, 5);
        run.add(Kind.OUT_OF_SERVICE, 1, 13_000, 0, Ending.LOST.ordinal());
        buildInbound(13_000, 1, 6);
        run.add(Kind.LEASE, 1, 14_000, 2, 1, 500_000);
        history.published(15_000, 1, 2);
        run.add(Kind.RESOLVED, 1, 9_000, 2, 400, 0, 1, 500_000);
        run.add(Kind.RESOLVED, 1, 16_000, 2, 400, 0, 1, 500_000);

        JsonNode report = run.report();
        assertThat(report.at("/tunnels/repair_s_p99").asDouble()).isEqualTo(4);
        assertThat(report.at("/tunnels/peak_attempts_over_need").asDouble()).isEqualTo(1);
        assertThat(report.at("/lookups/dead_lease_s_p99").asDouble()).isEqualTo(6);
        assertThat(report.at("/lookups/count").asInt()).isEqualTo(2);
        assertThat(report.at("/lookups/all_gateways_dead").asInt()).isOne();
    }

    @Test
    void countsCostsDuringTheTrafficOnly() throws IOException {
        send(0, 1, 10);
        run.add(Kind.WORK, 0, -10_000, 999, 999, 999, 0, 0, 0, 0);
        run.add(Kind.WORK, 0, 0, 150, 800, 30, 0, 0, 0, 0);
        run.add(Kind.WORK, 1, 50_000, 150, 800, 10, 0, 0, 0, 0);

        JsonNode report = run.report();
        assertThat(report.at("/cost/packets_per_router_s").asDouble()).isEqualTo(0.1);
        assertThat(report.at("/cost/wire_bytes_per_confirmed_byte").asDouble()).isEqualTo(100);
        assertThat(report.at("/lookups/busiest_floodfill_over_mean").asDouble()).isEqualTo(3);
    }

    @Test
    void plotsRunsUnderTheirLabels() throws IOException {
        send(0, 1, 10);
        run.report();
        Path svg = out.resolve("plot.svg");

        new CommandLine(new PlotCommand()).execute("-y", "wait_p99_ms", "--out", svg.toString(), "a<b=" + out);
        assertThat(svg).content().startsWith("<svg").contains("a&lt;b");
    }

    private void buildInbound(long t, int tunnel, int gateway) {
        run.add(Kind.BUILD_STARTED, 1, t, tunnel, 1, 3, 4, gateway);
        run.add(Kind.BUILD_ENDED, 1, t + 1_000, tunnel, 0);
        run.add(Kind.IN_SERVICE, 1, t + 1_000, tunnel);
    }

    private int offer(long t, int target) {
        history.conversation(t, conversations, 0, target);
        history.scheduled(t, conversations, 0, 100);
        history.accepted(t, conversations, 0, 0, 0);
        return conversations++;
    }

    private void send(long t, int target, long wait) {
        int conversation = offer(t, target);
        history.handed(t + wait / 2, conversation, 0, 0, 0, true);
        history.delivered(t + wait, conversation, 0);
    }
}
