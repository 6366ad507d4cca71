package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.fixture.Run.hollowmere;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.hollowmere.daemon.fixture.Run;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that a newcomer tries first. */
class FirstStepsIT {
    @Test
    void theDemoShowsAReceiptAndLeavesNothingBehind(@TempDir Path scratch) throws Exception {
        try (Run demo = Run.start(Map.of("HOLLOWMERE_JAVA_OPTS", "-Djava.io.tmpdir=" + scratch), "demo", "--once")) {
            assertThat(succeeded(demo.finish())).contains("20 of 20 have joined", "Receipt: delivered");
        }
        assertThat(processesIn(scratch)).isEmpty();
        assertThat(scratch).isEmptyDirectory();
    }

    @Test
    void aTestnetCarriesTheEverydayCommandsAndARouterRejoinsFromItsSavedPeers(@TempDir Path net) throws Exception {
        Path desk = net.resolve("10");
        Path home = net.resolve("11");
        succeeded(hollowmere("testnet", "up", "--routers", 12, "--dir", net));
        try {
            ProcessHandle.of(
                            Long.parseLong(Files.readString(home.resolve("pid")).strip()))
                    .orElseThrow()
                    .destroy();
            Run.await(
                    "router 11 to stop",
                    () -> hollowmere("testnet", "status", "--dir", net).out().contains("stopped"));
            Files.writeString(net.resolve("bootstrap"), "");
            succeeded(hollowmere("testnet", "start", 11, "--dir", net));
            assertThat(succeeded(hollowmere("status", "--data", home, "--json")))
                    .contains("\"ready\":true");

            try (Run listener = Run.start("listen", "desk", "--data", desk, "--count", 1)) {
                String address = listener.awaitLine(".hollow");
                assertThat(succeeded(hollowmere("lookup", address, "--data", home)))
                        .contains("a lease until");
                assertThat(succeeded(hollowmere("ping", address, "--data", home)))
                        .contains("Answered in");
                assertThat(succeeded(hollowmere("send", address, "Thursday", "--data", home)))
                        .contains("Delivered");
                assertThat(succeeded(listener.finish()))
                        .containsOnlyOnce("From ")
                        .contains("Thursday");
            }
        } finally {
            succeeded(hollowmere("testnet", "down", "--dir", net));
        }
        assertThat(processesIn(net)).isEmpty();
    }

    private static String succeeded(Run.Result result) {
        assertThat(result.exitCode()).as(result.out() + result.err()).isZero();
        return result.out();
    }

    private static Stream<ProcessHandle> processesIn(Path directory) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(directory.toString()));
    }
}
