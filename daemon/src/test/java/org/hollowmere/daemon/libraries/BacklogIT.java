package org.hollowmere.daemon.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The programs that the guides print, behind 5,000 messages, on real routers. */
class BacklogIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(10);

    private static final int BACKLOG = 5_000;
    private static final int ASKERS = 8;
    private static final int BOTS = 9;

    @ForSocketClients
    void aLiveBotAnswersAllInOrder(Library library) throws Exception {
        try (Peer bot = startBot(library, "\"live-" + library + "\"");
                Client asker = NETWORK.connect(ASKERS)) {
            asker.openThrowaway();
            ask(asker, bot.line(), _ -> "all");

            assertThat(answersTo(asker)).isEqualTo(expected());
        }
    }

    @ForHandlers
    void aMailboxBotThatWasAwayAnswersAllInOrder(Library library) throws Exception {
        try (Client asker = NETWORK.connect(ASKERS)) {
            asker.openThrowaway();
            ask(asker, leaveMailbox("away-" + library), _ -> "all");
            awaitReceipts(asker);

            try (Peer _ = startBot(library, asMailbox(library, "away-" + library))) {
                assertThat(answersTo(asker)).isEqualTo(expected());
            }
        }
    }

    @ForHandlers
    void aQuestionIsAnsweredBehindThoseOfAnAskerWhoHasGone(Library library) throws Exception {
        String to = leaveMailbox("deserted-" + library);
        try (Client gone = NETWORK.connect(ASKERS)) {
            gone.openThrowaway();
            ask(gone, to, number -> "stream-" + number % 500);
            awaitReceipts(gone);
        }
        Path program = library == Library.PYTHON
                ? printed("python", "# ask.py", "ask.py")
                : printed("js", "// ask.mjs", "ask.mjs");
        try (Peer bot = startBot(library, asMailbox(library, "deserted-" + library));
                Peer asker = library.start(program, NETWORK.data(ASKERS).toString(), bot.line())) {
            assertThat(asker.line()).isEqualTo("IS ANYONE THERE?");
            asker.finish();
        }
    }

    private static void ask(Client asker, String to, IntFunction<String> label) {
        for (int number = 0; number < BACKLOG; number++) {
            var _ = asker.send(label.apply(number), to, ("question " + number).getBytes(UTF_8));
        }
    }

    private static void awaitReceipts(Client asker) throws Exception {
        for (int receipts = 0; receipts < BACKLOG; receipts++)
            assertThat(asker.next()).isInstanceOf(Event.Delivered.class);
    }

    private static List<String> answersTo(Client asker) throws Exception {
        var answers = new ArrayList<String>();
        while (answers.size() < BACKLOG) {
            Event.Message answer = Peer.nextMessage(asker);
            answers.add(new String(answer.data(), UTF_8));
            var _ = asker.ack(answer);
        }
        return answers;
    }

    private static List<String> expected() {
        return IntStream.range(0, BACKLOG).mapToObj(it -> "QUESTION " + it).toList();
    }

    private static String leaveMailbox(String name) throws Exception {
        try (Client owner = NETWORK.connect(BOTS)) {
            return owner.openOneCopyMailbox(name);
        }
    }

    private static String asMailbox(Library library, String name) {
        return "\"" + name + (library == Library.PYTHON ? "\", mailbox=True" : "\", { mailbox: true }");
    }

    /** {@code opening} takes the place of the name that it opens. */
    private static Peer startBot(Library library, String opening) throws Exception {
        Path program = switch (library) {
            case PYTHON -> printed("python", "# bot.py", "bot.py");
            case NODE -> printed("js", "// bot.mjs", "bot.mjs");
            default -> printed("java", "import", "Shout.java");
        };
        Files.writeString(program, Files.readString(program).replace("\"shout\"", opening));
        return library.start(program, NETWORK.data(BOTS).toString());
    }

    /** Saves the guide's block of code that begins so. */
    private static Path printed(String language, String beginning, String file) throws Exception {
        String guide = language.equals("java") ? "write-an-application.md" : "python-and-node.md";
        var block = Pattern.compile("```" + language + "\n(" + beginning + ".*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Library.HOME.resolve("docs/guides").resolve(guide)));
        assertThat(block.find()).isTrue();
        return Files.writeString(Library.installed().resolve(file), block.group(1));
    }
}
