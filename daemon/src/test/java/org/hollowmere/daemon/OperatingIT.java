package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.fixture.Run.hollowmere;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.Events;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.testing.Tools;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What someone who runs a router relies on. */
class OperatingIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(13);

    private static final int NEWSROOM = 12;
    private static final int HOME = 11;

    private final Path work;

    OperatingIT(@TempDir Path work) {
        this.work = work;
    }

    /** The first bound rests on the router's own count, and the second on nothing but the clock and the receipt. */
    @Test
    void aDamagedKeyHidesNoOtherFromTheList(@TempDir Path data) throws Exception {
        var directory = new DataDirectory(data);
        for (String name : List.of("a", "b", "c")) directory.destinationKeys(name);
        for (String name : List.of("a", "c")) Files.writeString(data.resolve("destinations/" + name + ".key"), "junk");

        var listed = hollowmere("keys", "list", "--data", data);

        assertThat(listed.out()).endsWith("  b\n");
        assertThat(listed.err()).contains("a.key", "c.key");
        assertThat(listed.exitCode()).isOne();
    }

    @Test
    void theBandwidthLimitIsRespected() throws Exception {
        int bytesPerSecond = 2_000_000 / 8;
        int burst = bytesPerSecond / 10;
        int size = 1_000_000;
        try (Run router = join("--up-kbit=2000");
                Client newsroom = NETWORK.connect(NEWSROOM)) {
            router.awaitLine("Joined");
            String address = newsroom.openOneCopyMailbox("bulk");
            try (Client source = Client.connect(work)) {
                source.openThrowaway();
                long start = System.nanoTime();
                for (int i = 0; i < 2; i++) Client.await(source.send("bulk", address, Probe.make(i, size)));
                for (int delivered = 0; delivered < 2; ) {
                    long windowStart = System.nanoTime();
                    long before = counter(source, "bytes_sent");
                    Event event = source.poll(Duration.ofSeconds(1));
                    assertThat((double) (counter(source, "bytes_sent") - before))
                            .isLessThan(bytesPerSecond * secondsSince(windowStart) + burst);
                    if (event != null) assertThat(event).isEqualTo(new Event.Delivered("bulk", delivered++));
                }
                assertThat(secondsSince(start)).isGreaterThan(2.0 * size / bytesPerSecond);
            }
        }
    }

    @Test
    void exportedKeysGiveAnotherRouterTheSameAddressAndReplaceNothing() throws Exception {
        Path from = NETWORK.data(HOME);
        Path to = NETWORK.data(NEWSROOM);
        Path file = work.resolve("desk.key");
        String address;
        try (Client old = NETWORK.connect(HOME);
                Client other = NETWORK.connect(NEWSROOM)) {
            address = old.open("desk");
            other.open("taken");
        }
        for (Object target : List.of(file, "-")) {
            Run.Result bare = hollowmere("keys", "export", "desk", target, "--data", from);
            assertThat(bare.exitCode()).isOne();
            assertThat(bare.err()).contains("--plain");
            assertThat(bare.out()).isEmpty();
            assertThat(file).doesNotExist();
        }
        hollowmere("keys", "export", "--plain", "desk", file, "--data", from).succeeded();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        assertThat(hollowmere("keys", "export", "--plain", "desk", file, "--data", from)
                        .exitCode())
                .isOne();
        assertThat(hollowmere("keys", "export", "--plain", "typo", "-", "--data", from)
                        .err())
                .contains("no destination");
        assertThat(hollowmere("keys", "import", "taken", file, "--data", to).err())
                .contains("other keys");
        assertThat(hollowmere("keys", "import", "x", from.resolve("router.key"), "--data", to)
                        .err())
                .contains("not a destination's keys");

        hollowmere("keys", "import", "moved", file, "--data", to).succeeded();
        assertThat(hollowmere("keys", "list", "--data", to).succeeded()).containsOnlyOnce(address);
        try (Client moved = NETWORK.connect(NEWSROOM);
                Client source = NETWORK.connect(HOME)) {
            assertThat(moved.open("moved")).isEqualTo(address);
            source.openThrowaway();
            Client.await(source.send("hello", address, Probe.make(7, 100)));
            assertThat(Probe.verify(Events.next(moved, Event.Message.class).data()))
                    .isEqualTo(7);
        }
    }

    /** Any search for a service provider would open them all. */
    @Test
    void aRouterWithAnAddressAndAConfigurationFileOpensNoJarOfTheCleaner() throws Exception {
        Path config = Files.writeString(
                work.resolve("config"), "testnet = true\nlisten = '127.0.0.1:" + FreePorts.next() + "'");
        Path bootstrap = NETWORK.testnet().directory().resolve("bootstrap");
        try (Run router = Run.start("router", "--data", work, "--config", config, "--bootstrap", bootstrap)) {
            router.awaitLine("Joined");
            try (Run listener = Run.start("listen", "--data", work, "inbox")) {
                listener.awaitLine(".hollow");
            }
            try (Run files = Run.program("ls", "-l", "/proc/" + router.process().pid() + "/fd")) {
                assertThat(files.finish().out()).contains("hollowmere-node.jar").doesNotContain("pdfbox.jar");
            }
        }
    }

    @Test
    void bashCompletesCommandsAndOptions() throws Exception {
        String script = """
                source <("$0" completion)
                try() { COMP_WORDS=($1); COMP_LINE=$1; COMP_CWORD=$((${#COMP_WORDS[@]} - 1)); _complete_hollowmere; echo "${COMPREPLY[*]}"; }
                try 'hollowmere des'; try 'hollowmere tip se'; try 'hollowmere router --cons'""";
        try (Run bash = Run.program("bash", "-c", script, LocalRouter.launcher())) {
            assertThat(bash.finish().succeeded()).isEqualTo("desk\nsend\n--console\n");
        }
    }

    /** Between them, the options here use every library and every module of the packaged runtime. */
    @Test
    void thePackagesRunARouterOnTheirOwnJava() throws Exception {
        String script = """
                set -e; "$1" "$0" "$2"; cd "$0"
                dpkg-deb --extract hollowmere-relay_*.deb deb
                dpkg-deb --field hollowmere_*.deb Depends | grep ffmpeg
                dpkg-deb --contents hollowmere_*.deb | grep pdfbox.jar
                mkdir tar; tar -xf hollowmere-*.tar.gz --strip-components=1 -C tar
                cmp "$2" tar/network; cmp "$2" deb/usr/lib/hollowmere/network
                tar/hollowmere web packaged.html --testnet; "${1%/*}/../hollowmere" web checkout.html --testnet --network "$2"
                cmp packaged.html checkout.html; grep -q hollowmere-network packaged.html
                tar/hollowmere network draft next --after "$2" --download hollowmere-*.tar.gz
                tar/hollowmere network sign next --key "${2%/*}/keeper.key"
                tar/hollowmere network check hollowmere-*.tar.gz --network next""";
        Tools.run(
                "bash",
                "-c",
                script,
                work,
                LocalRouter.launcher().resolveSibling("packaging/build"),
                NETWORK.testnet().directory().resolve("network"));
        Tools.run("bash", "-c", "dpkg-deb --field \"$0\"/hollowmere_*.deb Version | grep -E '[+][0-9]{14}$'", work);
        Path deb = work.resolve("deb");
        assertLinksOpen(work.resolve("tar"));
        assertLinksOpen(deb.resolve("usr/share/doc/hollowmere"));
        assertLicencesAreListed(work.resolve("tar"));
        Tools.run("bash", "-c", "! dpkg-deb --field \"$0\"/hollowmere-relay_*.deb Depends | grep ffmpeg", work);
        assertThat(deb.resolve("usr/lib/hollowmere/lib")).isDirectoryNotContaining("glob:**{pdfbox,fonts,imageio}*");
        try (Run tip = Run.program(deb.resolve("usr/bin/hollowmere"), "tip")) {
            assertThat(tip.finish().err()).contains("This package is for servers");
        }
        // The e-mail is held back, which ends the command once the PDF has been drawn.
        String cleaning = """
                set -e; cd "$0"; tar/hollowmere newsroom init Courier --dir stick
                echo '%PDF-1.4
                1 0 obj <</Type/Catalog/Pages 3 0 R>> endobj 3 0 obj <</Type/Pages/Count 1/Kids[2 0 R]>> endobj
                2 0 obj <</Type/Page/Parent 3 0 R/MediaBox[0 0 9 9]>> endobj trailer <</Root 1 0 R>>' >a.pdf
                printf 'To: a@example.org\\nFrom: b@example.org\\n' >a.eml
                tar/hollowmere tip send stick/invitation a.pdf a.eml --testnet 2>&1 | grep 'pages become pictures'""";
        Tools.run("bash", "-c", cleaning, work);
        Tools.run("bash", "-c", "\"$0\" --describe-module jdk.charsets", work.resolve("tar/runtime/bin/java"));
        Files.copy(
                NETWORK.testnet().directory().resolve("bootstrap"),
                deb.resolve("etc/hollowmere/bootstrap"),
                StandardCopyOption.REPLACE_EXISTING);
        String unit = Files.readString(deb.resolve("lib/systemd/system/hollowmere.service"));
        String start = Pattern.compile("(?m)^ExecStart=(.*)")
                .matcher(unit)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        int port = FreePorts.next();
        String command = (" " + start).replace(" /", " " + deb + "/") + " --testnet --listen 127.0.0.1:" + port
                + " --console " + port;
        Path data = deb.resolve("var/lib/hollowmere");

        try (Run router = Run.program((Object[]) command.strip().split(" "))) {
            router.awaitLine("Joined");
            assertThat(router.process().info().command())
                    .hasValue(deb.toRealPath() + "/usr/lib/hollowmere/runtime/bin/java");
            Path unpacked = work.resolve("tar/hollowmere");
            Path newsroom = work.resolve("newsroom");
            Tools.run(unpacked, "newsroom", "init", "The Courier", "--hosts", 2, "--dir", newsroom);
            Path bootstrap = deb.resolve("etc/hollowmere/bootstrap");
            Files.copy(newsroom.resolve("host-1.key"), bootstrap.resolveSibling("host.key"));
            router.process().destroy();
            assertThat(router.finish().exitCode()).isZero();
        }
        Path settings = deb.resolve("etc/hollowmere/hollowmere.toml");
        Files.writeString(settings, Files.readString(settings).replace("## Example: newsroom-host", "newsroom-host"));
        try (Run router = Run.program((Object[]) command.strip().split(" "))) {
            router.awaitLine("newsroom host is online");
            Path unpacked = work.resolve("tar/hollowmere");
            Files.copy(deb.resolve("etc/hollowmere/bootstrap"), unpacked.resolveSibling("bootstrap"));
            try (Run unasked = Run.program(unpacked, "router", "--client", "--data", work.resolve("visitor"))) {
                assertThat(unasked.finish().err())
                        .as("it has read the package's list")
                        .contains("private address");
            }
            try (Run second = Run.program(
                    unpacked,
                    "router",
                    "--client",
                    "--testnet",
                    "--bootstrap",
                    unpacked.resolveSibling("bootstrap"),
                    "--data",
                    work.resolve("second"),
                    "--newsroom-host",
                    work.resolve("newsroom/host-2.key"))) {
                second.awaitLine("newsroom host is online");
                Tools.run(unpacked, "newsroom", "publish", "--dir", work.resolve("newsroom"), "--testnet");
            }
            assertThat(data.resolve("newsroom/store.db")).exists();
            try (Run page = Run.program(unpacked, "tip", "open", "--no-browser")) {
                Tools.run(
                        "curl",
                        "--fail",
                        "--noproxy",
                        "*",
                        page.awaitLine("http://").strip());
            }
            Tools.run("curl", "--fail", "--noproxy", "*", "http://127.0.0.1:" + port + "/metrics");
            router.process().destroy();
            assertThat(router.finish().exitCode()).isZero();
        }
    }

    private Run join(String option) throws IOException {
        Path bootstrap = NETWORK.testnet().directory().resolve("bootstrap");
        String listen = "127.0.0.1:" + FreePorts.next();
        return Run.start("router", "--testnet", "--data", work, "--listen", listen, "--bootstrap", bootstrap, option);
    }

    private static long counter(Client router, String name) throws IOException {
        return router.status().object("counters").number(name);
    }

    private static double secondsSince(long start) {
        return (System.nanoTime() - start) / 1e9;
    }

    private static void assertLinksOpen(Path documents) throws IOException {
        var targets = new ArrayList<Path>();
        try (var files = Files.walk(documents)) {
            for (Path page : files.filter(
                            it -> it.toString().endsWith(".md") && !it.startsWith(documents.resolve("runtime")))
                    .toList()) {
                Pattern.compile("]\\(([^):#]+)[#)]")
                        .matcher(Files.readString(page))
                        .results()
                        .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
            }
        }
        assertThat(targets).hasSizeGreaterThan(200).filteredOn(Files::notExists).isEmpty();
    }

    private static void assertLicencesAreListed(Path program) throws IOException {
        String names = Pattern.compile("`([a-z0-9*-]+)`")
                .matcher(Files.readString(program.resolve("docs/third-party.md")))
                .results()
                .map(name -> name.group(1).replace("*", ".*"))
                .collect(Collectors.joining("|"));
        try (var jars = Files.list(program.resolve("lib"))) {
            assertThat(jars.map(jar -> jar.getFileName().toString()))
                    .as("jars that docs/third-party.md lacks")
                    .allMatch(jar -> jar.matches("(hollowmere-.*|" + names + ")\\.jar"));
        }
    }
}
