package org.hollowmere.daemon.browse;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real Chromium, in a network namespace whose every packet is watched. */
class BrowseIT {
    @Test
    void aHostilePageGetsNoPacketPastTheProxy(@TempDir Path work) throws Exception {
        assertThat(visit(work, "browse"))
                .contains(
                        "candidates=0&zone=UTC&languages=en-US",
                        "subtle=true&cookie=kept=1",
                        "20 pictures at once: True",
                        "profile is left: False",
                        "crash dumps go to the home: False")
                .doesNotContain("leak:");
    }

    @Test
    void itDoesIfChromiumIsOnlyGivenTheProxy(@TempDir Path work) throws Exception {
        assertThat(visit(work, "plain")).contains("leak: udp 11.0.0.9 3478");
    }

    @Test
    void anOrdinaryProxyIsNotUsed() throws Exception {
        try (var proxy = new ServerSocket(0, 1, LocalPorts.LOOPBACK);
                Run browse = Run.start("browse", "--socks", proxy.getLocalPort());
                Socket client = proxy.accept()) {
            client.getOutputStream().write(new byte[] {5, 0, 5, 5});

            assertThat(browse.finish().err()).contains("no browser was started");
        }
    }

    private static String visit(Path work, String mode) throws Exception {
        Path launcher = LocalRouter.launcher().toAbsolutePath();
        try (Run run = Run.program(
                "unshare", "-rn", "/usr/bin/python3", "src/test/clients/browse_leaks.py", launcher, work, mode)) {
            return run.finish().succeeded();
        }
    }
}
