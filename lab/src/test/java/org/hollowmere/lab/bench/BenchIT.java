package org.hollowmere.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.Kind;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class BenchIT {
    private static final Path HOME = Path.of(System.getProperty("hollowmere.home"));
    private static final String EVENTS = """
            events=[{"at_s": 2, "kind": "pause", "who": "floodfills", "count": 3, "for_s": 3},
                    {"at_s": 1, "kind": "kill", "count": 2, "back_after_s": 5, "disk": "empty"}]""";

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void stop() {
        processes.forEach(Process::destroyForcibly);
    }

    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES)
    void twoHostsShareARunThoughOneLosesPower(@TempDir Path directory) throws Exception {
        long pid = ProcessHandle.current().pid();
        String subnet = "127.%d.%d.".formatted(1 + (pid >> 8 & 31), pid & 255);
        Files.write(directory.resolve("hosts"), List.of(subnet + 1, subnet + 2));
        long startAt = Instant.now().getEpochSecond() + 12;
        Process steady = host(directory, 0, startAt);
        Process doomed = host(directory, 1, startAt);

        // Of four floodfills, two on each host, three are paused: so the power fails while one of its own is frozen.
        await(() -> doomed.children().anyMatch(BenchIT::isFrozen));
        List<ProcessHandle> orphans = doomed.children().toList();
        Files.writeString(
                directory.resolve("faults"), "power_loss 1 " + Instant.now().getEpochSecond());
        doomed.destroyForcibly();
        await(() -> orphans.stream().allMatch(router -> "Z".contains(state(router))));

        assertThat(host(directory, 1, startAt).waitFor()).isZero();
        assertThat(steady.waitFor()).isZero();
        int verdict = launch(directory, "lab", "merge", "--faults", "faults", "--out", "all", "out-0", "out-1")
                .waitFor();

        assertThat(verdict).as(Files.readString(directory.resolve("output"))).isZero();
        JsonNode report =
                new ObjectMapper().readTree(directory.resolve("all/report.json").toFile());
        // A run need not call any address offline.
        assertThat(report.get("checked").properties())
                .hasSize(7)
                .allMatch(
                        check -> check.getValue().asLong() > 0 || check.getKey().equals("absence"));
        assertThat(report.at("/restart_s/count").asInt()).isGreaterThanOrEqualTo(6);
        assertThat(report.at("/cost/wire_bytes_per_confirmed_byte").asDouble()).isGreaterThan(1);
        assertThat(report.at("/cost/pss_mb_median").asDouble()).isPositive();
        assertThat(report.at("/time/phases/1/usage/cpu/router").asDouble()).isPositive();
        assertThat(History.open(directory.resolve("all"))
                        .network()
                        .of(Kind.SENT)
                        .size())
                .isPositive();
        assertThat(directory.resolve("all/time.md")).content().contains("returned machines");
        assertThat(directory.resolve("out-1/host-1.csv")).content().containsPattern("(?s)\n-\\d+,.*\n\\d+,");
        assertThat(directory.resolve("data")).isEmptyDirectory();
    }

    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES)
    void noRelayHoldsAnUnlistedRoutersAddressBesideItsRecord(@TempDir Path directory) throws Exception {
        String lines = """
                network.lines=[{"name": "relay", "share": 0.6, "up_kbit": 100000, "nat": false},
                               {"name": "hidden", "share": 0.4, "up_kbit": 4000, "nat": true, "role": "unlisted"}]""";
        String options = "--routers 20 --duration 10 --ramp 6 --set warmup_s=15 --set destinations_per_router=1"
                + " --data data --out out";
        var command = new ArrayList<>(List.of("bench", HOME + "/scenarios/everyday.json", "--set", lines));
        command.addAll(List.of(options.split(" ", -1)));

        int verdict = launch(directory, command.toArray(String[]::new)).waitFor();

        assertThat(verdict).as(Files.readString(directory.resolve("output"))).isZero();
        JsonNode report =
                new ObjectMapper().readTree(directory.resolve("out/report.json").toFile());
        assertThat(report.at("/checked/freshness").asInt()).isPositive();
        assertThat(report.at("/checked/linkage").asInt()).isPositive();
    }

    private Process host(Path directory, int index, long startAt) throws IOException {
        String options = "--routers 20 --duration 10 --ramp 6 --set warmup_s=10 --set destinations_per_router=1"
                + " --data data --out out-%d --hosts hosts --host-index %d --start-at %d"
                        .formatted(index, index, startAt);
        var command = new ArrayList<>(List.of("bench", HOME + "/scenarios/everyday.json", "--set", EVENTS));
        command.addAll(List.of(options.split(" ", -1)));
        return launch(directory, command.toArray(String[]::new));
    }

    private Process launch(Path directory, String... arguments) throws IOException {
        var command = new ArrayList<>(List.of(HOME + "/hollowmere"));
        command.addAll(List.of(arguments));
        processes.add(new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(directory.resolve("output").toFile()))
                .start());
        return processes.getLast();
    }

    private static boolean isFrozen(ProcessHandle process) {
        return state(process).equals("T");
    }

    /** The kernel's letter for a process's state, or nothing once it is gone. */
    private static String state(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/stat"))
                    .replaceFirst("(?s).*\\) (\\w).*", "$1");
        } catch (IOException _) {
            return "";
        }
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) Thread.sleep(50);
    }
}
