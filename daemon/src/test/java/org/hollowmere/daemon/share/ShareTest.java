package org.hollowmere.daemon.share;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.hollowmere.attachment.LocalFile;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.share.ShareMessage.Data;
import org.hollowmere.daemon.share.ShareMessage.Fetch;
import org.hollowmere.daemon.share.ShareMessage.Hello;
import org.hollowmere.daemon.share.ShareMessage.Signal;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each end against a peer that follows a script, and may lie. A script that runs out is a broken stream. */
class ShareTest {
    private static final Fetcher.Patience NONE =
            new Fetcher.Patience(Duration.ZERO, Duration.ZERO, Duration.ZERO, Duration.ZERO);
    private static final Progress QUIET = new Progress() {
        @Override
        public void onBytes(long bytes, long total) {}

        @Override
        public void onNote(String note) {}
    };

    @TempDir
    Path root;

    private final List<ShareMessage> sent = new ArrayList<>();

    @BeforeEach
    void writeTheFile() throws IOException {
        Files.writeString(root.resolve("original"), "abcdef");
    }

    @Test
    void noNameLeadsOutOfTheFolderOrOntoAnotherFile() throws Exception {
        List<String> names = List.of(
                "../../out",
                "/etc/x",
                "..",
                "a/../../b",
                "..\\..\\c",
                "",
                "a",
                "a",
                "A",
                "a/b",
                "\033[2J",
                ".ssh/keys",
                "-rf");
        var script = new ArrayList<ShareMessage>(
                List.of(files(names.stream().map(name -> entry(name, "x")).toArray(Manifest.Entry[]::new))));
        names.forEach(_ -> script.add(data("x")));
        fetch(script.toArray(ShareMessage[]::new));

        assertThat(filesBelow(root.resolve("to")))
                .hasSameSizeAs(names)
                .allMatch(file -> root.resolve("to").relativize(file).toString().matches("\\w[\\w.-]*(/\\w[\\w.-]*)*"));
        assertThat(filesBelow(root)).hasSize(names.size() + 1);
    }

    @Test
    void whatIsThereStaysAndNoLinkIsFollowed() throws Exception {
        Path to = Files.createDirectory(root.resolve("to"));
        Path elsewhere = Files.createDirectory(root.resolve("elsewhere"));
        Files.writeString(to.resolve("a"), "mine");
        Files.createSymbolicLink(to.resolve("b"), elsewhere.resolve("absent"));
        Files.createSymbolicLink(to.resolve("c"), elsewhere);

        assertThat(fetch(
                        files(entry("a", "1"), entry("b", "2"), entry("c/d", "3"), entry("e", "")),
                        data("1"),
                        data("2"),
                        data("3"),
                        Signal.DONE))
                .containsExactly(to.resolve("2-a"), to.resolve("2-b"), to.resolve("2-c"), to.resolve("e"));
        assertThat(to.resolve("a")).hasContent("mine");
        assertThat(to.resolve("2-c/d")).hasContent("3");
        assertThat(elsewhere).isEmptyDirectory();
    }

    @Test
    void wrongBytesAreNeverSaved() {
        assertThatThrownBy(() -> fetch(files(entry("a", "abc")), data("abd"))).hasMessageContaining("hash");
        assertThatThrownBy(() -> fetch(files(entry("a", "abc")), data("abcd"))).hasMessageContaining("other bytes");
        assertThat(root.resolve("to/a")).doesNotExist();
    }

    @Test
    void whatCannotFitIsRefusedAtOnce() {
        assertThatThrownBy(() -> fetch(files(new Manifest.Entry("a", 1L << 50, new byte[32]))))
                .hasMessageContaining("free");
        assertThat(sent).noneMatch(Fetch.class::isInstance);
    }

    @Test
    void aSecondRunAsksOnlyForTheRestWithTheSameClaim() throws Exception {
        ShareMessage listed = files(entry("a", "abc"), entry("b", "defg"));
        assertThatThrownBy(() -> fetch(listed, data("abc"), data("de"))).hasMessageContaining("does not answer");
        assertThat(root.resolve("to/a")).doesNotExist();

        assertThat(fetch(listed, data("fg"), Signal.DONE)).hasSize(2);
        assertThat(sent).filteredOn(Fetch.class::isInstance).containsExactly(new Fetch(0, 0), new Fetch(1, 2));
        assertThat(sent.stream()
                        .filter(Hello.class::isInstance)
                        .map(hello -> Arrays.toString(hello.toBytes()))
                        .distinct())
                .hasSize(1);
        assertThat(filesBelow(root.resolve("to"))).containsExactly(root.resolve("to/a"), root.resolve("to/b"));
        assertThat(root.resolve("to/b")).hasContent("defg");
    }

    @Test
    void bytesThatAPowerCutDamagedAreFetchedAgain() throws Exception {
        ShareMessage listed = files(entry("a", "abcd"));
        assertThatThrownBy(() -> fetch(listed, data("\0\0"))).isInstanceOf(Problem.class);
        fetch(listed, data("cd"), listed, data("abcd"), Signal.DONE);
        assertThat(root.resolve("to/a")).hasContent("abcd");
    }

    @Test
    void theSameFilesKeepTheirLinkAndOtherFilesNeverGetIt() throws Exception {
        String first = linkOf(false).revealText();
        assertThat(linkOf(false).revealText()).isEqualTo(first);
        assertThat(ShareLink.parse(" <" + first.toUpperCase(Locale.ROOT) + ">.\r\n")
                        .revealText())
                .isEqualTo(first);
        assertThatThrownBy(() -> ShareLink.parse(first.substring(0, first.length() - 8)))
                .isInstanceOf(Malformed.class);

        String second = linkOf(true).revealText();
        Files.writeString(root.resolve("original"), "abcdeg");
        assertThat(List.of(first, second, linkOf(false).revealText())).doesNotHaveDuplicates();
    }

    @Test
    void onlyTheFirstClaimIsServedEvenAfterARestartAndThenTheLinkIsGone() throws Exception {
        String link = linkOf(false).revealText();
        try (Offer offer = offer(false)) {
            assertThat(offer.admit(new Script(), new Hello(new byte[16], claim(1)).toBytes()))
                    .isFalse();
            assertThatThrownBy(() -> serve(offer, 1, new Fetch(0, 4))).isInstanceOf(Problem.class);
            assertThat(sent.getLast().toBytes()).isEqualTo(data("ef").toBytes());
        }
        sent.clear();
        try (Offer offer = offer(false)) {
            assertThatThrownBy(() -> serve(offer, 2, new Fetch(0, 0))).isInstanceOf(Problem.class);
            assertThat(sent).containsExactly(Signal.TAKEN);
            serve(offer, 1, Signal.DONE);
        }
        assertThat(root.resolve("shares")).isEmptyDirectory();
        assertThat(linkOf(false).revealText()).isNotEqualTo(link);
    }

    @Test
    void aRequestOutsideTheFilesGetsNoData() throws Exception {
        try (Offer offer = offer(false)) {
            for (Fetch fetch : List.of(new Fetch(1, 0), new Fetch(0, -1), new Fetch(0, 7)))
                assertThatThrownBy(() -> serve(offer, 1, fetch)).isInstanceOf(Problem.class);
        }
        assertThat(sent).noneMatch(Data.class::isInstance);
    }

    @Test
    void aFileThatChangesEndsTheShare() throws Exception {
        try (Offer offer = offer(false)) {
            Files.writeString(root.resolve("original"), "longer than before");
            assertThatThrownBy(() -> serve(offer, 1, new Fetch(0, 0))).hasMessageContaining("has changed");
        }
        assertThat(sent.getLast()).isEqualTo(Signal.CHANGED);
    }

    /** Its router stops after that one stream. */
    private void serve(Offer offer, int claim, ShareMessage request) throws Exception {
        var hello = new Hello(offer.link().secret(), claim(claim));
        offer.admit(new Script(hello, request), hello.toBytes());
        var online = new ArrayDeque<>(List.of(true, false));
        offer.serveAdmitted(online::remove, QUIET);
    }

    private List<Path> fetch(ShareMessage... script) throws Exception {
        var sender = new Script(script);
        try (var fetcher = new Fetcher(linkOf(false), root.resolve("to"), QUIET)) {
            return fetcher.fetch(() -> sender, NONE);
        }
    }

    private ShareLink linkOf(boolean newLink) throws Exception {
        try (Offer offer = offer(newLink)) {
            return offer.link();
        }
    }

    private Offer offer(boolean newLink) throws Problem {
        Path file = root.resolve("original");
        return Offer.open(root.resolve("shares"), List.of(file), List.of(LocalFile.of(file)), newLink);
    }

    private List<Path> filesBelow(Path folder) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(file -> Files.isRegularFile(file) && !file.startsWith(root.resolve("shares")))
                    .sorted()
                    .toList();
        }
    }

    private static byte[] claim(int number) {
        return Arrays.copyOf(new byte[] {(byte) number}, ShareMessage.CLAIM_BYTES);
    }

    private static ShareMessage files(Manifest.Entry... entries) {
        return new ShareMessage.Files(new Manifest(List.of(entries)));
    }

    private static Manifest.Entry entry(String name, String content) {
        return new Manifest.Entry(name, content.length(), Manifest.newHash().digest(content.getBytes(UTF_8)));
    }

    private static Data data(String content) {
        return new Data(content.getBytes(UTF_8));
    }

    private final class Script implements Channel {
        private final Deque<ShareMessage> toCome;

        Script(ShareMessage... messages) {
            toCome = new ArrayDeque<>(List.of(messages));
        }

        @Override
        public void send(ShareMessage message) {
            sent.add(message);
        }

        @Override
        public ShareMessage receive() throws Broken, Malformed {
            if (toCome.isEmpty()) throw new Broken();
            return ShareMessage.read(toCome.remove().toBytes());
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
    }
}
