package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.hollowmere.client.Client;
import org.hollowmere.client.Refusal;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.config.FastRelay;
import org.hollowmere.daemon.config.Role;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Routers of a real network, with nobody to dial. */
class RoleTest {
    private final DataDirectory directory;

    RoleTest(@TempDir Path data) throws Exception {
        directory = new DataDirectory(data);
        directory.savePeers(new byte[1]);
    }

    @Test
    void withNoOptionsARouterHostsAndIsNotListed() throws Exception {
        try (Daemon _ = start("--serve=blog=127.0.0.1:8080");
                Client client = Client.connect(directory.root())) {
            assertThat(client.status().flag("listed")).isFalse();
            assertThat(client.status().objects("destinations")).hasSize(1);
        }
        assertThat(directory.hasRouterIdentity()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--relay", "--floodfill"})
    void aRelayRefusesEveryRequestForADestination(String role) throws Exception {
        try (Daemon _ = start(role);
                Client client = Client.connect(directory.root())) {
            assertThat(client.status().flag("listed")).isTrue();
            for (String op : List.of("open", "serve", "lookup", "ping")) {
                assertThatThrownBy(() -> Client.await(client.request(op, "name", "box", "mailbox", true)))
                        .isInstanceOfSatisfying(Refusal.class, refusal -> {
                            assertThat(refusal.code()).isEqualTo("relay_only");
                            assertThat(refusal.hint()).contains("--public-location");
                        });
            }
        }
        assertThat(directory.destinationNames()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--serve=blog=127.0.0.1:8080", "--sam=7656", "--socks=7480"})
    void norDoesItStartWithOptionsThatNeedOne(String option) {
        assertRefused("--relay", option);
        assertThat(directory.hasRouterIdentity()).isFalse();
    }

    @Test
    void aRelayThatWasNotToldItsLineGoesByWhatItLastCarried() throws Exception {
        assertThat(FastRelay.isOne(settings("--relay"))).isFalse();
        FastRelay.recordFastLine(directory);
        assertThat(FastRelay.isOne(settings("--relay"))).isTrue();
        assertThat(FastRelay.isOne(settings("--relay", "--up-kbit=8000"))).isFalse();
        assertThat(FastRelay.isOne(settings("--up-kbit=1000000"))).isTrue();
        assertThat(FastRelay.isOne(settings("--testnet", "--up-kbit=1000000"))).isFalse();
    }

    @Test
    void aRouterThatSleepsRefusesWhateverNeedsAPublishedAddress() throws Exception {
        assertThatThrownBy(() -> start("--sleep", "--socks=7480")).hasMessageContaining("sleeps cannot have --socks");
        assertThatThrownBy(() -> start("--sleep-seconds=60", "--sam=7656")).hasMessageContaining("sleeps cannot");
        try (Daemon _ = start("--sleep");
                Client client = Client.connect(directory.root())) {
            for (var reply : List.of(
                    client.request("open"),
                    client.request("open", "name", "box", "mailbox", true, "one_copy", true),
                    client.request("serve", "name", "blog", "target", "127.0.0.1:8080"))) {
                assertThatThrownBy(() -> Client.await(reply))
                        .isInstanceOfSatisfying(
                                Refusal.class,
                                refusal -> assertThat(refusal.code()).isEqualTo("sleeps"));
            }
            assertThat(client.openThrowaway()).endsWith(".hollow");
        }
        assertThat(directory.destinationNames()).isEmpty();
    }

    @Test
    void aMonthlyCapThatCouldNotBeKeptIsRefused() {
        assertThatThrownBy(() -> start("--monthly-cap=1TB")).hasMessageContaining("does not relay");
        assertThatThrownBy(() -> start("--floodfill", "--monthly-cap=50GB")).hasMessageContaining("at least 200.0 GB");
        assertThatThrownBy(() -> start("--relay", "--monthly-cap=500MB")).hasMessageContaining("under 30.0 GB");
        assertThatThrownBy(() -> start("--relay", "--monthly-cap-day=31")).hasMessageContaining("from 1 to 28");
        assertThat(directory.hasRouterIdentity()).isFalse();
    }

    /** Its leaving the lists would point at the address. */
    @Test
    void aRelayDoesNotTurnIntoAHost() throws Exception {
        start("--relay").close();

        assertRefused("--serve=blog=127.0.0.1:8080");
        assertRefused("--newsroom-host=host.key");
        assertRefused("--client");
        try (Daemon _ = start();
                Client client = Client.connect(directory.root())) {
            assertThat(client.status().flag("listed")).isTrue();
        }
    }

    /** Its joining the lists would point at the address that went offline. */
    @Test
    void norAHostIntoARelay() throws Exception {
        directory.destinationKeys("blog");

        assertRefused("--relay");
        assertThat(Main.commandLine("card").execute("card", "--data=" + directory.root(), "--listen=192.0.2.7:7470"))
                .isEqualTo(1);
        assertThat(directory.hasRouterIdentity()).isFalse();
    }

    /** Every router used to have an identity, and to relay if it could. */
    @Test
    void anOlderDirectoryKeepsItsMailUntilItsOperatorHasChosen() throws Exception {
        directory.routerIdentity();
        directory.destinationKeys("box");
        Path mail = directory.mailFile("box");
        Files.createDirectories(mail.getParent());
        Files.writeString(mail, "letters");

        assertRefused();
        assertThat(mail).hasContent("letters");
    }

    @Test
    void aRelayHostsIfItsLocationIsNoSecret() throws Exception {
        try (Daemon _ = start("--relay", "--public-location", "--serve=blog=127.0.0.1:8080");
                Client client = Client.connect(directory.root())) {
            assertThat(client.status().flag("listed")).isTrue();
            assertThat(client.status().objects("destinations")).hasSize(1);
        }
    }

    @Test
    void anAddressBeyondTheDeclaredNumberIsRefused() throws Exception {
        String sites = "--serve=a=127.0.0.1:1,b=127.0.0.1:2,c=127.0.0.1:3,d=127.0.0.1:4";
        assertThatThrownBy(() -> start(sites).close())
                .isInstanceOfSatisfying(
                        Problem.class, problem -> assertThat(problem.hint()).contains("--max-addresses"));
        start(sites, "--max-addresses=4").close();
        start(sites, "--max-addresses=0").close();
    }

    @Test
    void aMailboxKeepsItsPlaceWhileItIsLoaded() throws Exception {
        failToServeInAMailboxsPlace();
    }

    @Test
    void aStartThatFailsLeavesNoThreadWritingMail() throws Exception {
        var threads = new ThreadGroup("start");
        var failedStart = new FutureTask<>(() -> {
            failToServeInAMailboxsPlace();
            return true;
        });
        Thread.ofPlatform().group(threads).start(failedStart);
        failedStart.get();

        Thread[] left = new Thread[64];
        for (Thread thread : Arrays.copyOf(left, threads.enumerate(left))) {
            if (thread.getName().equals("mail"))
                assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
        }
    }

    @Test
    void aMailboxThatWasRefusedDoesNotCompeteAtTheNextStart() throws Exception {
        try (Daemon _ = start("--max-addresses=1", "--serve=a=127.0.0.1:1");
                Client client = Client.connect(directory.root())) {
            assertThatThrownBy(() -> client.openOneCopyMailbox("box"))
                    .isInstanceOfSatisfying(
                            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo("no_capacity"));
        }
        assertThat(directory.mailboxNames()).isEmpty();
    }

    /** A scanner can tell an open port from a closed one. Backups are offered to the port of the last run. */
    @Test
    void anUnlistedRouterKeepsOffTheWellKnownPortAndKeepsItsOwn() throws Exception {
        int port = portByDefault();

        assertThat(port).isNotEqualTo(Settings.DEFAULT_PORT).isEqualTo(portByDefault());
    }

    @Test
    void alsoIfItListensOnOneAddress() throws Exception {
        List<String> arguments =
                List.of("router", "--data=" + directory.root(), "--listen=127.0.0.1:" + Settings.DEFAULT_PORT);
        try (Daemon daemon = Daemon.start(parse(arguments))) {
            assertThat(daemon.port()).isNotEqualTo(Settings.DEFAULT_PORT);
        }
    }

    @Test
    void testnetDoesNotMakeARelayOfARealNetworksHiddenRouter() throws Exception {
        // Format 3: no guards, one peer, and no lists.
        var saved = new WireWriter().u8(3).u8(0).u8(1);
        RouterInfo.introduction(new Seed(new byte[Seed.SIZE]), Endpoint.ipv4(0x0b000001, 1), new SodiumCrypto())
                .contact()
                .write(saved);
        directory.savePeers(saved.u8(0).blob(new byte[0]).toBytes());

        assertThatThrownBy(() -> roleWith("--testnet")).hasMessageContaining("real network");
        assertThat(roleWith("--testnet", "--public-location").listed()).isTrue();
    }

    @Test
    void aNumberOfAddressesThatTheHeapCannotHoldIsRefused() {
        assertThatThrownBy(() -> Role.of(settings("--max-addresses=5"), directory, MemoryPlan.BASE.heapBytes()))
                .hasMessageContaining("only 4 addresses");
    }

    private int portByDefault() throws Exception {
        directory.savePeers(new byte[1]);
        try (Daemon daemon = Daemon.start(parse(List.of("router", "--data=" + directory.root())))) {
            return daemon.port();
        }
    }

    @Test
    void aRouterThatOnlyVisitsIsAClientUntilItHasAnAddress() throws Exception {
        String socks = "--socks=" + FreePorts.next();
        var ports = new HashSet<Integer>();
        for (int start = 0; start < 3; start++) {
            List<String> visit = List.of("router", "--data=" + directory.root(), "--socks=" + FreePorts.next());
            directory.savePeers(new byte[1]);
            try (Daemon visitor = Daemon.start(parse(visit))) {
                ports.add(visitor.port());
            }
        }
        assertThat(ports).as("a new port at each start").hasSizeGreaterThan(1);
        assertThat(roleWith(socks).personal()).isTrue();
        assertThat(roleWith().personal()).isFalse();
        assertThat(roleWith(socks, "--sam=7656").personal()).isFalse();
        assertThat(roleWith(socks, "--serve=blog=127.0.0.1:8080").personal()).isFalse();
        directory.destinationKeys("blog");
        assertThat(roleWith(socks).personal()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "--client=false, 4",
        "--client, 4",
        "--max-tunnels=1000, 4",
        "--max-guards=5, 256",
        "--public-location, 256"
    })
    void anAddressWhoseLocationIsSecretKeepsToFourTunnels(String option, int tunnels) throws Exception {
        assertThat(roleWith(option).maxTunnelsPerAddress(settings(option))).isEqualTo(tunnels);
    }

    @ParameterizedTest
    @CsvSource({"--max-addresses=1, --max-addresses", "--max-tunnels=4, --max-tunnels"})
    void samNamesTheLimitThatRefusesASession(String option, String limit) throws Exception {
        int port = FreePorts.next();
        try (Daemon _ = start("--sam=" + port, "--serve=blog=127.0.0.1:8080", option);
                var client = new Socket(InetAddress.getLoopbackAddress(), port)) {
            String commands = "HELLO VERSION\nSESSION CREATE STYLE=STREAM ID=a DESTINATION=TRANSIENT\nQUIT\n";
            client.getOutputStream().write(commands.getBytes(UTF_8));
            assertThat(client.getInputStream())
                    .asString(UTF_8)
                    .contains("no_capacity: the router has reached " + limit);
        }
    }

    private Role roleWith(String... options) throws Exception {
        return Role.of(settings(options), directory, Runtime.getRuntime().maxMemory());
    }

    private void assertRefused(String... options) {
        assertThatThrownBy(() -> start(options).close())
                .isInstanceOfSatisfying(
                        Problem.class, problem -> assertThat(problem.hint()).contains("--public-location"));
    }

    private void failToServeInAMailboxsPlace() throws Exception {
        directory.destinationKeys("box");
        Files.createDirectories(directory.mailFile("box").getParent());
        Files.createFile(directory.mailFile("box"));

        assertThatThrownBy(() ->
                        start("--max-addresses=1", "--serve=a=127.0.0.1:1").close())
                .hasMessageContaining("Cannot serve");
    }

    private Daemon start(String... options) throws Exception {
        return Daemon.start(settings(options));
    }

    private Settings settings(String... options) throws Exception {
        var arguments = new ArrayList<>(
                List.of("router", "--data=" + directory.root(), "--listen=127.0.0.1:" + FreePorts.next()));
        arguments.addAll(List.of(options));
        return parse(arguments);
    }

    private static Settings parse(List<String> arguments) {
        var command = Main.commandLine("router")
                .parseArgs(arguments.toArray(String[]::new))
                .subcommand()
                .commandSpec();
        return ((RouterCommand) command.userObject()).settings();
    }
}
