package org.hollowmere.daemon.cli;

import java.io.ByteArrayOutputStream;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.chat.Chat;
import org.hollowmere.chat.Screen;
import org.hollowmere.client.Json;
import org.hollowmere.daemon.config.Decoding;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "chat",
        description = {
            "Write to people and small groups, who need not be online. In it, /help lists the commands.",
            "Its history is encrypted: give the passphrase when asked, or in " + Prompts.PASSPHRASE + ".",
            "Without a terminal it reads its lines from standard input, and exits with 0 only if all its messages were stored."
        })
final class ChatCommand implements Callable<Integer> {
    static final String USUAL_NAME = "chat";

    @Parameters(index = "0", arity = "0..1", paramLabel = "TO", description = "The contact or group to start with.")
    private @Nullable String to;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "TEXT",
            description = "Send only this, which is never taken for a command. - reads standard input.")
    private @Nullable String text;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "Which of your identities to use. It is never sent (default: ${DEFAULT-VALUE}).")
    private String name = USUAL_NAME;

    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            description = "The first time: a token from the operator of the mail hosts that will keep your messages.")
    private @Nullable Path hosts;

    @Option(
            names = "--count",
            paramLabel = "N",
            converter = Converters.Positive.class,
            description = "In a script: do not end until N new messages have been shown.")
    private int count;

    @Option(names = "--card", description = "Print your card, and nothing else.")
    private boolean card;

    // Saves the wait for a sleeping router's next call, a quarter of an hour on average. Off because a call that is not
    // at a random time shows when its user is there. Turn it on for what is urgent. See journal/decisions/chat.md.
    @Option(names = "--now", description = "Wake a sleeping router at the start, which shows that you are there.")
    private boolean now;

    // Lets a bot that is stopped lose no message. Off because a program that never acknowledges would be given all its
    // mail again at each start. Turn it on for any bot. See journal/bugs/guides-bot-deadlocks.md.
    @Option(
            names = "--ack",
            description = "With --json: give a message again at each start, until the line {\"ack\": ID} has come.")
    private boolean ack;

    @Mixin
    Output output = new Output();

    @Mixin
    DataOption data = new DataOption();

    @Mixin
    ChatLockOption lock = new ChatLockOption();

    @Mixin
    FileOptions fileOptions = new FileOptions();

    @Override
    public Integer call() throws Problem {
        if (card && (to != null || count > 0))
            throw new Problem("--card only prints your own card.", "Run it without a name or --count.");
        if (ack && (!output.isForPrograms() || card || text != null))
            throw new Problem("--ack needs lines of JSON to read.", "Add --json, and leave out --card and the text.");
        Path root = data.directory().root();
        var account =
                new Chat.Account(root, name, hosts == null ? null : ListenCommand.token(hosts), lock.lockAt(root));
        if (!Files.isDirectory(account.data())) {
            throw new Problem(
                    "No router has run in " + account.data() + ".",
                    "Start one with `hollowmere router`, or name its directory with --data.");
        }
        var errand = new Chat.Errand(to, text == null ? null : Prompts.message(text), count, now);
        var files = new Chat.FilePreparer() {
            @Override
            public Attachment prepare(Path file) throws Problem {
                return fileOptions.prepareWithoutAsking(file);
            }

            @Override
            public void release() {
                fileOptions.release();
            }
        };
        if (card
                || output.isForPrograms()
                || text != null
                || Optional.ofNullable(System.console())
                        .filter(Console::isTerminal)
                        .isEmpty()) {
            Chat.run(account, errand, card ? new CardOnly(output) : new Pipes(output, ack), files);
            return 0;
        }
        try (var screen = new TerminalScreen()) {
            Chat.run(account, errand, screen, files);
            return 0;
        } catch (IOException e) {
            throw Problem.cannot("use the terminal", e, "Give it its lines through a pipe.");
        }
    }

    /** Its output is saved and handed to others, so no message may be among it. */
    private static final class CardOnly extends Pipes {
        private boolean hasAsked;

        CardOnly(Output output) {
            super(output, false);
        }

        @Override
        public @Nullable String readLine() {
            if (hasAsked) return null;
            hasAsked = true;
            return "/card";
        }

        /** Nor may a receipt, which names a contact. */
        @Override
        public void show(String text) throws Problem {
            show(text, Json.object("card", text));
        }

        @Override
        public void show(String text, Map<String, ?> event) throws Problem {
            if (text.startsWith(DropAddress.PREFIX)) super.show(text, event);
            else output.progress(text);
        }

        @Override
        public void note(String text) {
            output.progress(text);
        }

        @Override
        public boolean speaksJson() {
            return false;
        }

        @Override
        public boolean showsMail() {
            return false;
        }
    }

    private static class Pipes implements Screen {
        private static final int LONGEST_LINE = 1 << 20;

        final Output output;
        private final boolean acknowledges;
        private boolean isBroken;

        Pipes(Output output, boolean acknowledges) {
            this.output = output;
            this.acknowledges = acknowledges;
        }

        @Override
        public boolean acknowledges() {
            return acknowledges;
        }

        @Override
        public @Nullable String readLine() throws Problem {
            if (isBroken) return null;
            var line = new ByteArrayOutputStream();
            try {
                for (int next = System.in.read(); next != '\n'; next = System.in.read()) {
                    if (next < 0 && line.size() == 0) return null;
                    if (next < 0) break;
                    if (line.size() <= LONGEST_LINE) line.write(next);
                    else if (!speaksJson()) break; // A program's next line is still wanted.
                }
                if (line.size() > LONGEST_LINE) throw new Problem("A line is too long.", "Send it as a file.");
            } catch (IOException e) {
                isBroken = true;
                throw Problem.cannot("read standard input", e, "Check the file or pipe that it is redirected from.");
            }
            return Decoding.utf8(line.toByteArray(), "A line of standard input").replaceFirst("\r\\z", "");
        }

        @Override
        public void show(String text) throws Problem {
            show(text, notice(text));
        }

        @Override
        public void show(String text, Map<String, ?> event) throws Problem {
            output.show(event, text);
        }

        @Override
        public boolean speaksJson() {
            return output.isForPrograms();
        }

        @Override
        public String layOut(String message) {
            return TerminalText.forStandardOutput(message, MARGIN);
        }

        @Override
        public void note(String text) {
            output.progress(text);
            output.event(notice(text));
        }

        private static Map<String, ?> notice(String text) {
            return Json.object("event", "notice", "text", text);
        }

        @Override
        public boolean isInteractive() {
            return false;
        }
    }
}
