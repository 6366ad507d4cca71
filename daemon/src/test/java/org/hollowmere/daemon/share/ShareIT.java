package org.hollowmere.daemon.share;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.hollowmere.attachment.LocalFile;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.testing.Disks;
import org.hollowmere.testing.Seeds;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code share} and {@code get} on real processes. With {@code -Dhollowmere.shareMegabytes=5000} it is the full-size trial. */
class ShareIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(10);

    private static final int MEGABYTES = Integer.getInteger("hollowmere.shareMegabytes", 160);

    /** Less than the file, so that neither end can be holding it. */
    private static final String HEAP = "-Xmx128m";

    private final List<Run> runs = new ArrayList<>();

    @TempDir
    Path root;

    @AfterEach
    void stopAll() throws IOException {
        for (Run run : runs) run.close();
    }

    @Test
    void aFileArrivesIntactThoughTheReceiverTheSenderAndThenBothAreKilled() throws Exception {
        Path original = randomFile();
        Run share = share(original, "--keep-metadata", "--keep-names");
        String link = share.awaitLine("hollowmere-share:");

        Run get = get(link, "to");
        awaitPercent(20, get);
        kill(get);
        assertThat(get(link, "another").finish().err()).contains("used already");
        assertThat(root.resolve("another")).isEmptyDirectory();

        get = get(link, "to");
        get.awaitLine("Going on from");
        awaitPercent(45, get);
        kill(share);
        share = share(original, "--keep-metadata", "--keep-names");
        assertThat(share.awaitLine("hollowmere-share:")).isEqualTo(link);

        awaitPercent(70, get);
        kill(share);
        kill(get);
        assertThat(root.resolve("to/large.bin")).doesNotExist();
        share = share(original, "--keep-metadata", "--keep-names");
        get = get(link, "to");

        awaitPercent(100, get);
        assertThat(get.finish().succeeded()).isEqualTo(root.resolve("to/large.bin") + "\n");
        assertThat(share.finish().succeeded()).isEqualTo(link + "\n");
        assertThat(Files.mismatch(original, root.resolve("to/large.bin"))).isNegative();
        assertThat(Disks.files(root.resolve("to"))).hasSize(1);
        assertThat(root.resolve("data/shares")).isEmptyDirectory();
    }

    @Test
    void byDefaultNamesAndMetadataStayBehindAndWhatCannotBeCleanedIsNotSent() throws Exception {
        Path folder = Files.createDirectories(root.resolve("from Ada/inner"));
        Files.writeString(
                folder.resolve("page.html"),
                "<!doctype html><html><head><meta name=author content='Ada Lindqvist'></head><body>The ledger</body></html>");
        Files.createSymbolicLink(folder.resolve("link"), Files.writeString(root.resolve("private"), "private"));
        Run.Result unknown = share(Files.write(root.resolve("unknown"), new byte[] {0, 1, 2, -1}))
                .finish();
        assertThat(unknown.exitCode()).isNotZero();
        assertThat(unknown.out()).isEmpty();

        Run first = share(root.resolve("from Ada"));
        String link = first.awaitLine("hollowmere-share:");
        kill(first);
        assertThat(share(root.resolve("from Ada")).awaitLine("hollowmere-share:"))
                .isEqualTo(link);
        get(link, "to").finish().succeeded();
        assertThat(Disks.files(root.resolve("to"))).containsExactly(root.resolve("to/file-1.html"));
        assertThat(root.resolve("to/file-1.html"))
                .content()
                .contains("The ledger")
                .doesNotContain("Ada");

        get(share(root.resolve("from Ada"), "--keep-names").awaitLine("hollowmere-share:"), "to")
                .finish()
                .succeeded();
        assertThat(root.resolve("to/from Ada/inner/page.html")).exists();
    }

    @Test
    void neitherEndGoesOnInASmallNetworkWithoutConsent() throws Exception {
        Path note = Files.writeString(root.resolve("note.txt"), "The ledger");
        Run.Result refused = share(note, "--no-small-network").finish();
        assertThat(refused.out()).isEmpty();
        assertThat(refused.err()).contains("too small", "add --small-network");

        String link = share(note).awaitLine("hollowmere-share:");
        var careful = new ArrayList<Object>(List.of("get", link, "--to", root.resolve("first"), "--no-small-network"));
        assertThat(start(careful, "--bootstrap", "bootstrap").finish().err()).contains("add --small-network");
        get(link, "to").finish().succeeded();
        assertThat(root.resolve("to/file-1.txt")).hasContent("The ledger");
    }

    @Test
    void aShareCannotBeFoundWhileItsSenderIsAsked() throws Exception {
        Path note = Files.writeString(root.resolve("note.txt"), "The ledger");
        var joining = new BootstrapOptions(
                BootstrapOptions.cardsFrom(NETWORK.testnet().directory().resolve("bootstrap")),
                true,
                RouterConfig.NO_LIMIT);
        var kept = new KeptShare(root.resolve("shares"), List.of(note), List.of(note));
        try (Offer offer = Offer.open(kept, List.of(LocalFile.of(note)))) {
            Consent looksAndDeclines = () -> {
                String address = offer.link().address().revealText();
                throw new Problem(
                        assertDoesNotThrow(() -> Run.hollowmere("ping", address, "--data", NETWORK.data(0)))
                                .err(),
                        "");
            };
            assertThatThrownBy(() -> offer.serve(joining, looksAndDeclines, _ -> {}, new ShareTest.Notes()))
                    .hasMessageContaining("not_found");
        }
    }

    @Test
    void aWaitingShareSavesItsGuardsAgain() throws Exception {
        share(Files.writeString(root.resolve("note.txt"), "The ledger")).awaitLine("hollowmere-share:");
        Path peers = Disks.files(root.resolve("data/shares")).stream()
                .filter(file -> file.endsWith("peers"))
                .findFirst()
                .orElseThrow();
        Files.delete(peers);

        Run.await("the peers", () -> Files.exists(peers));
    }

    @Test
    void aDiskThatReportsNoSizeTakesTheFiles() throws Exception {
        String link =
                share(Files.writeString(root.resolve("note.txt"), "The ledger")).awaitLine("hollowmere-share:");
        String script = "mount -t ramfs none $0 && $1 get $2 --to $0/to --testnet --bootstrap $3 >&2 && cat $0/to/*";
        runs.add(Run.program(
                "unshare",
                "-rm",
                "sh",
                "-c",
                script,
                Files.createDirectory(root.resolve("memory")),
                LocalRouter.launcher(),
                link,
                NETWORK.testnet().directory().resolve("bootstrap")));

        assertThat(runs.getLast().finish().succeeded()).isEqualTo("The ledger");
    }

    private Path randomFile() throws IOException {
        var random = new SplittableRandom(Seeds.of(1));
        byte[] megabyte = new byte[1_000_000];
        try (OutputStream out = Files.newOutputStream(root.resolve("large.bin"))) {
            for (int i = 0; i < MEGABYTES; i++) {
                random.nextBytes(megabyte);
                out.write(megabyte);
            }
        }
        return root.resolve("large.bin");
    }

    /** In steps, so that the time allowed is for each hundredth. */
    private void awaitPercent(int percent, Run get) throws Exception {
        for (int step = 1; step <= percent; step++) {
            long bytes = 10_000L * MEGABYTES * step;
            Run.await(step + "% of the file", () -> !get.process().isAlive() || fetchedBytes() >= bytes);
        }
    }

    private long fetchedBytes() {
        Path to = root.resolve("to");
        String[] names = to.toFile().list();
        if (names == null || names.length == 0) return 0;
        return Math.max(
                to.resolve("large.bin").toFile().length(),
                to.resolve(names[0] + "/files/large.bin").toFile().length());
    }

    private Run share(Path path, String... options) throws IOException {
        var command = new ArrayList<Object>(List.of("share", path, "--data", root.resolve("data")));
        command.addAll(List.of(options));
        return start(command, "--network", "network");
    }

    private Run get(String link, String folder) throws IOException {
        return start(new ArrayList<>(List.of("get", link, "--to", root.resolve(folder))), "--bootstrap", "bootstrap");
    }

    private Run start(List<Object> command, String option, String file) throws IOException {
        command.addAll(
                List.of("--testnet", option, NETWORK.testnet().directory().resolve(file)));
        runs.add(Run.start(Map.of("HOLLOWMERE_JAVA_OPTS", HEAP), command.toArray()));
        return runs.getLast();
    }

    private static void kill(Run run) throws Exception {
        if (!run.process().isAlive()) throw new AssertionError("it ended by itself: " + run.finish());
        run.process().destroyForcibly().waitFor();
    }
}
