package org.hollowmere.daemon.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** SOCKS, SAM and the console on a real router, used by several users of this machine. */
class AllowedUsersIT {
    private static final int OWNER = 0;
    private static final int FRIEND = 60_001;
    private static final int STRANGER = 60_002;
    private static final int ROUTER = 9;

    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(10);

    private static int socks;
    private static int sam;
    private static int console;

    @BeforeAll
    static void openPorts() throws Exception {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can be another user");
        socks = FreePorts.next();
        sam = FreePorts.next();
        console = FreePorts.next();
        NETWORK.restart(ROUTER, "--console=" + console, "--socks=" + socks, "--sam=" + sam, "--allow-user=?," + FRIEND);
    }

    @Test
    void onlyTheRoutersUserAndThoseNamedAreServed() throws Exception {
        for (String host : new String[] {"127.0.0.1", "::1"}) {
            for (int user : new int[] {OWNER, FRIEND}) {
                assertThat(as(user, "greet", host, socks, sam)).contains("socks 0500", "RESULT=OK");
            }
            assertThat(as(STRANGER, "greet", host, socks, sam))
                    .contains("socks 05ff", "--allow-user")
                    .doesNotContain("RESULT=OK");
        }
    }

    @Test
    void aStrangerCannotSendDatagramsFromASessionWhoseIdHeGuesses() throws Exception {
        assertThat(as(OWNER, "datagrams", "127.0.0.1", STRANGER, sam).lines())
                .containsExactlyInAnyOrder("from the owner", "from a closed socket with a long ID");
    }

    @Test
    void andOnlyTheyAreShownTheConsole() throws Exception {
        for (int user : new int[] {OWNER, FRIEND})
            assertThat(as(user, "metrics", "127.0.0.1", console, sam)).contains(" 200 ", "hollowmere_");
        assertThat(as(STRANGER, "metrics", "127.0.0.1", console, sam))
                .contains(" 403 ", "--allow-user")
                .doesNotContain("hollowmere_");
    }

    /** The script is passed as text, since other users may not be able to read the checkout. */
    private static String as(int user, String part, String host, int number, int samPort) throws Exception {
        String script = Files.readString(Path.of("src/test/clients/local_users.py"));
        try (Run run = Run.program(
                "setpriv", "--reuid=" + user, "/usr/bin/python3", "-I", "-c", script, part, host, number, samPort)) {
            return run.finish().succeeded();
        }
    }
}
