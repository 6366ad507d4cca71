package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test has a network namespace with only loopback, so its routers meet no other test's, and reach nothing. */
class SharedMachineIT {
    private final Path work;
    private final Path cards;
    private final Run machine = Run.program(
            "unshare",
            "-rnm",
            "sh",
            "-c",
            "mount -t tmpfs shm /dev/shm && ip link set lo up && ip address add 11.0.0.1 dev lo && echo up >&2 && exec sleep 600");

    SharedMachineIT(@TempDir Path work) throws Exception {
        this.work = work;
        String card = Run.hollowmere("card", "--data", work.resolve("far"), "--listen", "11.0.0.1:9")
                .succeeded();
        cards = Files.writeString(work.resolve("cards"), card);
        machine.awaitLine("up");
    }

    @AfterEach
    void leave() throws IOException {
        machine.close();
    }

    @Test
    void aRelayDoesNotStartBesideAHiddenRouterUnlessThatIsNoSecret() throws Exception {
        try (Run hidden = router("hidden")) {
            hidden.awaitLine("Started");
            try (Run relay = router("relay", "--relay")) {
                Run.Result refused = relay.finish();
                assertThat(refused.exitCode()).isEqualTo(2);
                assertThat(refused.err()).contains("another machine", "--public-location");
                assertThat(work.resolve("relay/router.key")).doesNotExist();
            }
            try (Run relay = router("relay", "--relay", "--public-location")) {
                relay.awaitLine("Started");
            }
            hidden.process().destroyForcibly().waitFor();
        }
        try (Run relay = router("later", "--relay", "--listen", "0.0.0.0:7471")) {
            relay.awaitLine("Started");
        }
    }

    /** As logind does to all of a user's files in memory. */
    @Test
    void norAfterALogout() throws Exception {
        try (Run hidden = router("hidden")) {
            hidden.awaitLine("Started");
            try (Run logout = onTheMachine("find", "/dev/shm", "-mindepth", "1", "-delete")) {
                logout.finish().succeeded();
            }
            try (Run relay = router("relay", "--relay")) {
                relay.awaitLine("A router whose location is a secret");
                assertThat(relay.finish().exitCode()).isEqualTo(2);
            }
        }
    }

    @Test
    void aRelayKeepsNoHiddenRouterOffline() throws Exception {
        try (Run relay = router("relay", "--relay")) {
            relay.awaitLine("Started");
            try (Run hidden = router("hidden")) {
                hidden.awaitLine("A relay runs on this machine");
                hidden.awaitLine("Started");
            }
        }
    }

    private Run router(String name, String... options) throws IOException {
        var command = new ArrayList<Object>(List.of(
                LocalRouter.launcher().toAbsolutePath(), "router", "--data", work.resolve(name), "--bootstrap", cards));
        command.addAll(List.of(options));
        return onTheMachine(command.toArray());
    }

    private Run onTheMachine(Object... words) throws IOException {
        var command = new ArrayList<Object>(List.of(
                "nsenter",
                "-U",
                "-n",
                "-m",
                "--preserve-credentials",
                "-t",
                machine.process().pid()));
        command.addAll(List.of(words));
        return Run.program(command.toArray());
    }
}
