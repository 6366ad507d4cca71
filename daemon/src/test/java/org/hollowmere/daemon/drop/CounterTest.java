package org.hollowmere.daemon.drop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.fixture.Probe;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CounterTest {
    private static final int SIZE = 1_000_000;
    private static final byte[] CONTENT = Probe.make(1, SIZE);
    private static final Manifest MANIFEST = new Manifest(List.of(
            new Manifest.Entry("../empty", 0, Sha256.of(new byte[0])),
            new Manifest.Entry("../../ledger", SIZE, Sha256.of(CONTENT))));

    private final Path root;
    private final Drop drop;
    private Instant now = Instant.now();
    private Counter counter;

    CounterTest(@TempDir Path root) {
        this.root = root;
        drop = new Drop("tips", root.resolve("tips"));
        counter = withRoomFor(3);
    }

    @Test
    void repeatsOverlapsGapsAndRestartsAllEndInTheSameFiles() throws Exception {
        assertThat(offer(1)).isEqualTo(Answer.goOnFrom(0));
        assertThat(piece(1, 0, 400)).isNull();
        assertThat(piece(1, 0, 400)).isNull();
        assertThat(piece(1, 500, 600)).isEqualTo(Answer.goOnFrom(400));
        counter = withRoomFor(3);
        assertThat(offer(1)).isEqualTo(Answer.goOnFrom(400));
        assertThat(drop.submission(token(1)).isComplete()).isFalse();
        assertThat(piece(1, 300, SIZE + 77)).isEqualTo(Answer.COMPLETE);
        assertThat(offer(1)).isEqualTo(Answer.COMPLETE);

        Path inbox = root.resolve("inbox");
        assertThat(drop.submissions().getFirst().copyTo(inbox))
                .containsExactly(inbox.resolve("empty"), inbox.resolve("ledger"));
        assertThat(inbox.resolve("ledger")).hasBinaryContent(CONTENT);
    }

    @Test
    void havingTheSameFilesDoesNotTellAStrangerThatTheyWereSent() throws Exception {
        offer(1);
        piece(1, 0, SIZE);
        assertThat(offer(2)).isEqualTo(Answer.goOnFrom(0));
    }

    @Test
    void bytesThatAPowerCutSpoiledGetNoReceipt() throws Exception {
        offer(1);
        piece(1, 0, 400);
        Files.write(drop.submission(token(1)).folder().resolve("partial"), new byte[400]);
        assertThat(piece(1, 400, SIZE)).isEqualTo(Answer.GARBLED);
        assertThat(drop.submissions()).isEmpty();
    }

    @Test
    void bytesThatRottedLaterAreNotHandedOver() throws Exception {
        offer(1);
        piece(1, 0, SIZE);
        Submission submission = drop.submission(token(1));
        Files.write(submission.folder().resolve("content"), new byte[SIZE]);
        assertThatThrownBy(() -> submission.copyTo(root.resolve("inbox"))).hasMessageContaining("damaged");
        assertThat(root.resolve("inbox")).doesNotExist();
    }

    @Test
    void theQuotaHoldsAgainstOffersThatEachFitAndRemovingMakesRoom() throws Exception {
        counter = withRoomFor(2);
        for (int source = 1; source <= 3; source++) assertThat(offer(source)).isEqualTo(Answer.goOnFrom(0));
        assertThat(piece(1, 0, SIZE)).isEqualTo(Answer.COMPLETE);
        assertThat(piece(2, 0, SIZE)).isEqualTo(Answer.FULL);
        assertThat(offer(4)).isEqualTo(Answer.FULL);
        assertThat(counter.keepNote(token(5), CONTENT)).isFalse();

        drop.submission(token(1)).remove();
        now = now.plus(Counter.RECOUNT_AFTER);
        assertThat(piece(2, 0, SIZE)).isEqualTo(Answer.COMPLETE);
    }

    @Test
    void onlyWhatIsUnfinishedExpires() throws Exception {
        offer(1);
        piece(1, 0, 400);
        assertThat(counter.keepNote(token(2), new byte[0])).isTrue();
        now = now.plus(Duration.ofDays(6));
        counter.sweep();
        assertThat(drop.submissions()).hasSize(2);
        now = now.plus(Duration.ofDays(2));
        counter.sweep();
        assertThat(drop.submissions()).containsExactly(drop.submission(token(2)));
    }

    @Test
    void anOfferThatIsCutShortOrHasANegativeSizeIsMalformed() {
        byte[] whole = new Request.Offer(token(1), MANIFEST).toBytes();
        for (int length = 0; length < whole.length; length++) {
            byte[] part = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> Request.read(part)).isInstanceOf(Malformed.class);
        }
        var negative = new Manifest(List.of(new Manifest.Entry("a", -1, token(1))));
        assertThatThrownBy(() -> Request.read(new Request.Offer(token(1), negative).toBytes()))
                .isInstanceOf(Malformed.class);
    }

    private Counter withRoomFor(int submissions) {
        return new Counter(drop, submissions * (SIZE + Counter.OVERHEAD), () -> now);
    }

    private @Nullable Answer offer(int source) throws IOException, Malformed {
        return counter.take(Request.read(new Request.Offer(token(source), MANIFEST).toBytes()));
    }

    private @Nullable Answer piece(int source, int from, int to) throws IOException, Malformed {
        var piece = new Request.Piece(token(source), from, Arrays.copyOfRange(CONTENT, from, to));
        return counter.take(Request.read(piece.toBytes()));
    }

    private static byte[] token(int source) {
        return Probe.make(source, Sha256.SIZE);
    }
}
