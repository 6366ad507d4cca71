package org.hollowmere.daemon.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.hollowmere.client.Client;
import org.hollowmere.client.Fields;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class HiddenHostIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(10);

    @TempDir
    Path root;

    @Test
    void aHostServesOtherRoutersOnlyIfItsOperatorAsks() throws Exception {
        Run.hollowmere("newsroom", "init", "The Courier", "--dir", root.resolve("stick"))
                .succeeded();
        try (Run hidden = host(1, "--log-level=info")) {
            hidden.awaitLine("newsroom host is online");
            // The second starts later, so by the time it has been promoted, the first would have been too.
            try (Run asked = host(2, "--newsroom-relay")) {
                asked.awaitLine("newsroom host is online");
                Run.await("the second host to be a floodfill", () -> status(2).flag("floodfill"));
            }

            Fields status = status(1);
            assertThat(status.flag("floodfill")).isFalse();
            assertThat(status.text("reachability")).isEqualTo("unknown");
            assertThat(status.object("counters").number("builds_accepted")).isZero();
            assertThat(root.resolve("1/router.key")).doesNotExist();
        }
    }

    private Run host(int number, String option) throws Exception {
        return Run.start(
                "router",
                "--testnet",
                "--data=" + root.resolve("" + number),
                "--listen=127.0.0.1:" + FreePorts.next(),
                "--bootstrap=" + NETWORK.data(0).resolveSibling("bootstrap"),
                "--newsroom-host=" + root.resolve("stick/host-" + number + ".key"),
                option);
    }

    private Fields status(int number) throws Exception {
        try (Client client = Client.connect(root.resolve("" + number))) {
            return client.status();
        }
    }
}
