package org.hollowmere.daemon.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.hollowmere.client.Client;
import org.hollowmere.client.Fields;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.node.store.FileFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class MonthlyCapIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(Testnet.MIN_ROUTERS);

    private static final long CAP = 50_000_000_000L;

    /** No month begins or ends while the test runs. */
    private final int firstDay =
            Math.min(28, LocalDate.now(ZoneOffset.UTC).minusDays(10).getDayOfMonth());

    private final Path data;

    MonthlyCapIT(@TempDir Path data) {
        this.data = data;
    }

    @Test
    void aSpentCapSurvivesAKill() throws Exception {
        Totals spent = Totals.none(System.currentTimeMillis()).plus(CAP / 2, CAP / 2);
        Files.write(data.resolve("traffic"), FileFormat.TRAFFIC.wrap(spent.toBytes()));
        try (Run router = start()) {
            Run.await("a save", () -> saved().month() > CAP);
            router.process().destroyForcibly().waitFor();
        }
        Totals atTheKill = saved();
        try (Run _ = start()) {
            Fields status = status();
            assertThat(status.object("traffic").number("month_sent")).isGreaterThan(atTheKill.monthSent());
            assertThat(status.object("traffic").number("allowed_kbit")).isZero();
            assertThat(status.number("uplink_kbit")).isEqualTo(200);
            assertThat(Run.hollowmere("status", "--data", data).succeeded())
                    .contains("50.0 GB of 50.0 GB", "refuses all tunnels")
                    .containsPattern("Version +\\d");
        }
    }

    @Test
    void damagedTotalsCountAsAllThatTheMonthHasAllowed() throws Exception {
        Files.writeString(data.resolve("traffic"), "hollowmere traffic 1\nnot the totals");
        try (Run _ = start()) {
            Fields traffic = status().object("traffic");
            assertThat(traffic.number("month_sent") + traffic.number("month_received"))
                    .isBetween(CAP / 4, CAP / 2);
        }
    }

    private Run start() throws Exception {
        Run router = Run.start(
                "router",
                "--testnet",
                "--data=" + data,
                "--listen=127.0.0.1:" + FreePorts.next(),
                "--bootstrap=" + NETWORK.testnet().directory().resolve("bootstrap"),
                "--up-kbit=8000",
                "--monthly-cap=50 GB",
                "--monthly-cap-day=" + firstDay);
        router.awaitLine("Joined");
        return router;
    }

    private Fields status() throws IOException {
        try (Client client = Client.connect(data)) {
            return client.status();
        }
    }

    private Totals saved() throws IOException, Malformed {
        return Totals.read(FileFormat.TRAFFIC.unwrap(Files.readAllBytes(data.resolve("traffic"))));
    }
}
