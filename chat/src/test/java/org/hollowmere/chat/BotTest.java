package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.LocalFile;
import org.hollowmere.chat.FakeDrops.Fate;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A program with one thread, which reads and writes JSON through pipes that hold nothing. */
class BotTest extends ThreePeople {
    private static final String END = "";

    BotTest(@TempDir Path root) throws Exception {
        super(root);
    }

    @Test
    void itAnswersABacklog() throws Exception {
        int count = 250;
        for (int n = 0; n < count; n++)
            drops.inject(ben.card(), FakeDrops.addressOf(ada.card()), ("" + n).getBytes(UTF_8));

        new Bot(count, event -> List.of("{\"to\": \"ada\", \"text\": \"Re: " + event.get("text") + "\"}", ack(event)))
                .run();

        assertThat(drops.waitingAt(ada.card())).hasSize(count);
    }

    @Test
    void whatItHasNotAcknowledgedIsGivenAgainAtTheNextStart() throws Exception {
        ada.types("/to ben", "One", "Two", "Three");

        assertThat(new Bot(3, event -> "Two".equals(event.get("text")) ? List.of() : List.of(ack(event))).run())
                .containsExactly("One", "Two", "Three");
        ada.types("/to ben", "Four");
        assertThat(new Bot(2, event -> List.of(ack(event))).run()).containsExactly("Two", "Four");
        ada.types("/to ben", "Five");
        assertThat(ben.awaits(1)).isEqualTo("[5] ada: Five");
    }

    @Test
    void aMessageWhoseReaderAnswersBeforeAnyReceiptComesIsCalledStored() throws Exception {
        drops.fates.add(Fate.STORED_WITHOUT_RECEIPT);
        assertThatThrownBy(() -> ada.types("/to ben", "One")).hasMessageContaining("no receipt");
        ben.awaits(1);
        ben.types("/to ada", "Thanks");
        drops.waitsForWake = "send";

        assertThat(ada.typesUntil("[1] Received by ben.")).containsOnlyOnce("[1] ");
    }

    @Test
    void theCopyOfEachFileIsFreedOnceItIsInTheHistory() throws Exception {
        Path file = Files.writeString(root.resolve("notes.txt"), "Notes");
        var steps = new ArrayList<String>();
        var screen = new Person.FakeScreen(false);
        screen.type("/to ben", "/file " + file, "/file " + file, Person.FakeScreen.END);

        Chat.run(
                new Chat.Account(ada.data(), "chat", null, ada.lock()),
                new Chat.Errand(null, null, 0, false),
                screen,
                new Chat.FilePreparer() {
                    @Override
                    public Attachment prepare(Path path) throws Problem {
                        steps.add("copied");
                        return LocalFile.of(path);
                    }

                    @Override
                    public void release() {
                        steps.add("freed");
                    }
                });

        assertThat(steps).containsExactly("copied", "freed", "copied", "freed");
    }

    private static String ack(Map<String, ?> event) {
        return "{\"ack\": " + event.get("id") + "}";
    }

    private final class Bot implements Screen {
        private final SynchronousQueue<String> input = new SynchronousQueue<>();
        private final List<Object> texts = new ArrayList<>();
        private final int count;
        private final Function<Map<String, ?>, List<String>> answer;

        Bot(int count, Function<Map<String, ?>, List<String>> answer) {
            this.count = count;
            this.answer = answer;
        }

        List<Object> run() throws Problem {
            ben.runs(new Chat.Errand(null, null, count, false), this);
            return texts;
        }

        @Override
        public void show(String text, Map<String, ?> event) {
            if (!"message".equals(event.get("event"))) return;
            texts.add(String.valueOf(event.get("text")));
            answer.apply(event).forEach(this::write);
            if (texts.size() == count) write(END);
        }

        private void write(String line) {
            try {
                assertThat(input.offer(line, 2, TimeUnit.MINUTES))
                        .as("the chat reads while it writes")
                        .isTrue();
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public @Nullable String readLine() {
            try {
                String line = input.take();
                return line.equals(END) ? null : line;
            } catch (InterruptedException _) {
                return null;
            }
        }

        @Override
        public void show(String text) {}

        @Override
        public boolean speaksJson() {
            return true;
        }

        @Override
        public boolean acknowledges() {
            return true;
        }

        @Override
        public String layOut(String message) {
            return message;
        }

        @Override
        public boolean isInteractive() {
            return false;
        }
    }
}
