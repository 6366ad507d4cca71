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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.LocalFile;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Base32;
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

    static final class Notes implements Progress {
        private final List<String> all = new ArrayList<>();

        @Override
        public void onBytes(long bytes, long total) {}

        @Override
        public void onNote(String note) {
            all.add(note);
        }
    }

    private final Notes progress = new Notes();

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
        script.add(Signal.DONE);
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
    void aReceiverThatWasNotHeardCanStillEndTheShare() throws Exception {
        ShareMessage listed = files(entry("a", "abc"));
        assertThat(fetch(listed, data("abc"))).containsExactly(root.resolve("to/a"));
        byte[] hello = sent.getFirst().toBytes();
        sent.clear();

        fetch(listed, Signal.DONE);
        assertThat(sent).extracting(ShareMessage::toBytes).containsExactly(hello, Signal.DONE.toBytes());
        assertThat(filesBelow(root.resolve("to"))).containsExactly(root.resolve("to/a"));
    }

    @Test
    void whatAnEarlierRunLeftUnderAnotherNameIsNotSaved() throws Exception {
        Path left = root.resolve("to/unfinished-" + linkOf(false).name() + "/files/cut name");
        Files.writeString(Files.createDirectories(left).resolve("stump"), "a");

        assertThat(fetch(files(entry("a", "abc")), data("abc"), Signal.DONE)).containsExactly(root.resolve("to/a"));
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

    @Test
    void soDoesOneThatWasEmpty() throws Exception {
        Files.writeString(root.resolve("original"), "");
        try (Offer offer = offer(false)) {
            Files.writeString(root.resolve("original"), "written since");
            assertThatThrownBy(() -> serve(offer, 1, Signal.DONE)).hasMessageContaining("has changed");
        }
        assertThat(sent).containsExactly(Signal.CHANGED);
    }

    @Test
    void aNewLinkEndsTheOldOneHoweverItsFilesAreNamed() throws Exception {
        Path one = root.resolve("original");
        Path two = Files.writeString(root.resolve("second"), "ghi");
        Path alias = Files.createSymbolicLink(root.resolve("alias"), two);
        for (List<Path> named : List.of(List.of(two, one), List.of(one), List.of(alias))) {
            String old;
            try (Offer running = offer(List.of(root), one, two)) {
                old = running.link().revealText();
                assertThatThrownBy(kept(named, named.toArray(Path[]::new))::giveUpEarlier)
                        .hasMessageContaining("still running, so no link was given up");
            }
            assertThat(kept(named, named.toArray(Path[]::new)).giveUpEarlier()).isOne();
            try (Offer again = offer(List.of(root), one, two)) {
                assertThat(again.link().revealText()).isNotEqualTo(old);
            }
        }
    }

    @Test
    void aNewLinkThatEndsNoneIsRefusedAndSparesOtherShares() throws Exception {
        String link = linkOf(false).revealText();
        Path copy = Files.copy(root.resolve("original"), root.resolve("copy"));

        assertThatThrownBy(kept(List.of(copy), copy)::giveUpEarlier).hasMessageContaining("no link was given up");
        assertThat(linkOf(false).revealText()).isEqualTo(link);
    }

    @Test
    void aShareThatListsNoSourcesKeepsItsLinkUntilItIsGivenUp() throws Exception {
        Path file = root.resolve("original");
        String name = Base32.encode(
                Arrays.copyOf(new SodiumCrypto().hash(file.toString().getBytes(UTF_8)), 10));
        Path secret = Files.createDirectories(root.resolve("shares/" + name)).resolve("secret");
        Files.write(secret, new byte[32]);

        linkOf(false);
        assertThat(secret).hasBinaryContent(new byte[32]);
        Files.delete(secret.resolveSibling("sources"));
        assertThat(kept(List.of(root), file).giveUpEarlier()).isOne();
        assertThat(secret).doesNotExist();
    }

    @Test
    void theLongestListCrossesInShortMessages() throws Exception {
        String folders = ("f".repeat(200) + "/").repeat(4);
        var manifest = new Manifest(IntStream.range(0, Manifest.MAX_FILES)
                .mapToObj(number -> entry(folders + number, ""))
                .toList());
        var script = new ArrayList<ShareMessage>(ShareMessage.Files.inPieces(manifest));

        assertThat(script).allMatch(piece -> piece.toBytes().length <= 16 << 10);
        script.add(Signal.DONE);
        fetch(script.toArray(ShareMessage[]::new));
        assertThat(filesBelow(root.resolve("to"))).hasSize(Manifest.MAX_FILES);
    }

    @Test
    void aSenderThatHasBegunItsListIsWaitedFor() throws Exception {
        var streams = new ArrayDeque<>(List.of(
                new Script(new ShareMessage.Files(new Manifest(List.of(entry("a", ""))), false)),
                new Script(files(entry("a", "")), Signal.DONE)));
        var onceBegun = new Fetcher.Patience(Duration.ZERO, Duration.ofDays(1), Duration.ZERO, Duration.ZERO);

        try (var fetcher = new Fetcher(linkOf(false), root.resolve("to"), progress)) {
            assertThat(fetcher.fetch(streams::remove, onceBegun)).containsExactly(root.resolve("to/a"));
        }
    }

    /** However little patience it has, it has used none when it finds its stream broken. */
    @Test
    void aReceiverThatWasStoppedForLongerThanItsPatienceTriesAgain() throws Exception {
        var streams = new ArrayDeque<>(List.of(
                new Script(new ShareMessage.Files(new Manifest(List.of(entry("a", ""))), false)),
                new Script(files(entry("a", "")), Signal.DONE)));
        var least = new Fetcher.Patience(Duration.ZERO, Duration.ofNanos(1), Duration.ZERO, Duration.ZERO);

        try (var fetcher = new Fetcher(linkOf(false), root.resolve("to"), progress)) {
            assertThat(fetcher.fetch(streams::remove, least)).containsExactly(root.resolve("to/a"));
        }
    }

    @Test
    void aListWithoutEndIsRefused() {
        var piece = new ShareMessage.Files(new Manifest(List.of(entry("a", ""))), false);
        var script = new ShareMessage[Manifest.MAX_FILES + 1];
        Arrays.fill(script, piece);

        assertThatThrownBy(() -> fetch(script)).hasMessageContaining("too many files");
    }

    @Test
    void theReceiverIsToldOfEachNameThatIsChanged() throws Exception {
        fetch(files(entry("fees (net).txt", ""), entry("memo.txt", "")));

        assertThat(progress.all)
                .filteredOn(note -> note.contains("becomes"))
                .containsExactly("“fees (net).txt” becomes “fees _net_.txt”.");
    }

    /** No path can name the inner folders, so not even root can delete them. */
    @Test
    void whatCannotBeTidiedUpChangesNoOutcome() throws Exception {
        String deep = ("d".repeat(250) + "/").repeat(10);
        Path outer = Files.createDirectories(
                root.resolve("to/unfinished-" + linkOf(false).name() + "/" + deep));
        Files.createDirectories(root.resolve("inner/" + deep));
        Files.move(root.resolve("inner"), outer.resolve("inner"));
        try {
            assertThat(fetch(files(entry("a", "abc")), data("abc"), Signal.DONE))
                    .containsExactly(root.resolve("to/a"));
        } finally {
            Files.move(outer.resolve("inner"), root.resolve("inner"));
        }
    }

    /** Its router stops after that one stream. */
    private void serve(Offer offer, int claim, ShareMessage request) throws Exception {
        var hello = new Hello(offer.link().secret(), claim(claim));
        offer.admit(new Script(hello, request), hello.toBytes());
        var online = new ArrayDeque<>(List.of(true, false));
        offer.serveAdmitted(online::remove, progress);
    }

    private List<Path> fetch(ShareMessage... script) throws Exception {
        var sender = new Script(script);
        try (var fetcher = new Fetcher(linkOf(false), root.resolve("to"), progress)) {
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
        if (newLink) kept(List.of(file), file).giveUpEarlier();
        return Offer.open(kept(List.of(file), file), List.of(LocalFile.of(file)));
    }

    private Offer offer(List<Path> named, Path... files) throws Problem {
        var attachments = new ArrayList<Attachment>();
        for (Path file : files) attachments.add(LocalFile.of(file));
        return Offer.open(kept(named, files), attachments);
    }

    private KeptShare kept(List<Path> named, Path... files) throws Problem {
        return new KeptShare(root.resolve("shares"), named, List.of(files));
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
        return new ShareMessage.Files(new Manifest(List.of(entries)), true);
    }

    private static Manifest.Entry entry(String name, String content) {
        return new Manifest.Entry(name, content.length(), Attachment.newSha256().digest(content.getBytes(UTF_8)));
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
