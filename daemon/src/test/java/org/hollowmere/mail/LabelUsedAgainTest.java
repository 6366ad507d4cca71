package org.hollowmere.mail;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.StoredMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One connection gives two streams the same label, as it can once it has forgotten the first. */
@Timeout(120)
class LabelUsedAgainTest {
    private static final String LABEL = "0";

    private final BlockingQueue<Object> receipts = new LinkedBlockingQueue<>();
    private final FakeReader reader = new FakeReader() {
        @Override
        public Object labelOf(Stream stream) {
            return LABEL;
        }
    };
    private Daemon daemon;
    private MailStore store;
    private Mailbox mailbox;
    private MailboxCursor cursor;

    @BeforeEach
    void start(@TempDir Path data) throws Exception {
        daemon = LoneRouter.start(data);
        store = Mail.open(data.resolve("box.db"));
        mailbox = Mail.online(daemon.loop(), daemon.directory(), "box", store);
        cursor = daemon.loop().submit(() -> mailbox.attach(reader)).get();
    }

    @AfterEach
    void stop() {
        daemon.close();
        store.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40_000})
    void theFirstStreamsAckDoesNotCoverTheSecond(int labelsBetween) throws Exception {
        answer("first");
        assertThat(reader.shown.take().label()).isEqualTo(LABEL);
        assertThat(ack(LABEL)).isEmpty();
        useOtherLabels(labelsBetween);

        answer("second");
        var _ = ack(LABEL);

        assertThat(Mail.texts(store)).containsExactly("second");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40_000})
    void theSecondComesUnderItsIdAndSaysWhatItAnswers(int labelsBetween) throws Exception {
        answer("first");
        reader.shown.take();
        useOtherLabels(labelsBetween);

        answer("second");

        StoredMessage second = reader.shown.take();
        StoredMessage.Posting posting = requireNonNull(second.posting());
        assertThat(second.label()).isEqualTo(posting.streamId());
        assertThat(posting.asked()).isEqualTo(LABEL);
        assertThat(ack(posting.streamId())).isEmpty();
        assertThat(Mail.texts(store)).containsExactly("first");
    }

    @Test
    void twoThatArriveInOneBatchStayApart() throws Exception {
        answer("first", "second");

        assertThat(Mail.texts(store)).containsExactly("first", "second");
        assertThat(Mail.read(store)).map(it -> it.name().stream()).doesNotHaveDuplicates();
    }

    private void answer(String... texts) throws InterruptedException {
        daemon.loop().execute(() -> {
            for (String text : List.of(texts)) {
                var _ = cursor.takeLabel(LABEL);
                var message = new Message(text.getBytes(US_ASCII));
                mailbox.onMessage(
                        Mail.streamFromAPeer(receipts),
                        0,
                        message,
                        daemon.loop().now() + 600_000);
            }
        });
        for (String _ : texts) assertThat(receipts.take()).isEqualTo(Receipt.HELD);
    }

    private void useOtherLabels(int count) {
        for (int i = 0; i < count; i++)
            assertThat(cursor.takeLabel("other " + i)).isTrue();
    }

    private Optional<Exception> ack(String label) throws Exception {
        var failure = new CompletableFuture<Optional<Exception>>();
        daemon.loop().execute(() -> cursor.ack(label, 0, it -> failure.complete(Optional.ofNullable(it))));
        return failure.get();
    }
}
