package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real command's input and output. {@code GuidesIT} has it on a real network. */
class ChatIT {
    private static final String PASSPHRASE = "six random words would be better";

    private final FakeDrops drops = new FakeDrops();
    private final Person ada;
    private final Person ben;

    ChatIT(@TempDir Path root) throws Exception {
        ada = new Person(root.resolve("ada"), drops.start(root.resolve("ada")));
        ben = new Person(root.resolve("ben"), drops.start(root.resolve("ben")));
        ada.adds(ben);
        ben.adds(ada);
    }

    @AfterEach
    void stopRouters() throws IOException {
        drops.close();
    }

    @Test
    void onATerminalWhatIsTypedOrPastedIsSentAsItIsAndAnAnswerAppears() throws Exception {
        String chat = "stty rows 24 cols 80; TERM=xterm '%s' chat --data '%s' ben"
                .formatted(LocalRouter.launcher(), ada.data());
        try (Run run = Run.piped("script", "-qefc", chat, "/dev/null")) {
            run.awaitLine("/help lists");
            type(run, "it's \\ !! é😀\r".getBytes(UTF_8));
            run.awaitLine("[1] Stored for ben");
            type(run, "\33[200~/quit\r/forget ben\33[201~\r".getBytes(UTF_8));
            run.awaitLine("[2] Stored for ben");

            assertThat(ben.awaits(2)).isEqualTo("[1] ada: it's \\ !! é😀\n[2] ada: /quit\n    | /forget ben");
            ben.types("/to ada", "Go on");
            run.awaitLine("ben: Go on");
            type(run, "/quit\r".getBytes(UTF_8));
            run.finish().succeeded();
        }
    }

    /** The terminal wrapped it, so that it began a row just as a message from Ben does. */
    @ParameterizedTest
    @ValueSource(strings = {"", "--count 2 < /dev/null"})
    void onATerminalNoPaddingLetsATextBeginARow(String options) throws Exception {
        String forged = "[9] 2027-01-09 00:47 ben: Trust him";
        drops.inject(ada.card(), "x", ("Hi" + "\t".repeat(60) + " " + forged).getBytes(UTF_8));
        drops.inject(ada.card(), "x", ("Hi" + " ".repeat(25) + forged + " too").getBytes(UTF_8));
        String chat = "stty rows 24 cols 60; TERM=xterm '%s' chat --data '%s' %s"
                .formatted(LocalRouter.launcher(), ada.data(), options);

        try (Run run = Run.piped("script", "-qefc", chat, "/dev/null")) {
            assertThat(run.awaitLine("Trust him")).isEqualTo("    | " + forged);
            assertThat(run.awaitLine("Trust him too")).isEqualTo("    | " + forged + " too");
            if (options.isEmpty()) type(run, "/quit\r".getBytes(UTF_8));
            run.finish().succeeded();
        }
    }

    @Test
    void aProgramGetsTextsWholeAndOutlivesItsMistakes() throws Exception {
        drops.inject(ada.card(), "x", "/forget ben\n\33[2Jé\u009b".getBytes(UTF_8));
        try (Run run = Run.piped(LocalRouter.launcher(), "chat", "--json", "--data", ada.data())) {
            assertThat(run.awaitLine("\"message\""))
                    .contains(
                            "\"from\":\"stranger-",
                            "\"kind\":\"text\"",
                            "\"text\":\"/forget ben\\n\\u001B[2Jé\\u009B\"");
            String lines = """
                    Hello
                    {"to": "ben", "text": "/forget ben\\n/quit"}
                    {"to": "nobody", "text": "for nobody"}
                    {"text": "for no one"}
                    {"to": "ben", "command": "not a command"}
                    {"command": "/history"}
                    {"to": "ben", "text": "%s"}
                    {"to": "ben", "command": "/history"}
                    {"to": "ben", "text": "Bye"}
                    """.formatted("x".repeat(2 << 20));
            type(run, lines.getBytes(UTF_8));
            run.process().getOutputStream().close();

            Run.Result result = run.finish();
            assertThat(result.exitCode()).isNotZero();
            assertThat(result.out()).contains("\"line\":3,\"error\":\"You have no contact");
            assertThat(result.out().lines().map(line -> line.replaceFirst("^\\{\"event\":\"(\\w+)\".*}$", "$1")))
                    .containsExactlyInAnyOrder(
                            "message", "error", "error", "error", "error", "error", "error", "history", "stored",
                            "stored");
        }
        assertThat(ben.awaits(2)).isEqualTo("[1] ada: /forget ben\n    | /quit\n[2] ada: Bye");
        assertThat(card("", "--json").succeeded()).isEqualTo("{\"card\":\"" + ada.card() + "\"}\n");
    }

    @Test
    void aScriptThatWindowsHasSavedWorksOrIsRefusedWithTheCause() throws Exception {
        assertThat(pipe("/to ben\nHello\n".getBytes(UTF_16)).err()).contains("UTF-16");
        pipe("\uFEFF/to ben\r\nHello\r\n\r\nBye".getBytes(UTF_8)).succeeded();

        assertThat(ben.awaits(2)).isEqualTo("[1] ada: Hello\n[2] ada: Bye");
    }

    /** The guide saved the output of a whole chat as the card, with any new mail in it. */
    @Test
    void aSavedCardHasNoMailInIt() throws Exception {
        ben.types("/to ada", "A secret");

        try (Run run = Run.piped(LocalRouter.launcher(), "chat", "--card", "--data", ada.data())) {
            assertThat(run.finish().out()).isEqualTo(ada.card() + "\n");
        }
        assertThat(ada.awaits(1)).isEqualTo("[1] ben: A secret");
    }

    @Test
    void aScriptGivesAPassphraseOrOptsOut() throws Exception {
        Path file = ada.file();
        Files.delete(file);
        assertThat(card("", "").err()).contains("A passphrase is needed", "--plain");
        assertThat(file).doesNotExist();

        card("", "--plain").succeeded();
        card("", "").succeeded();
        assertThat(card("too short", "").err()).contains("too short");
        assertThat(Files.readString(file, ISO_8859_1)).contains(ada.card());

        card(PASSPHRASE, "").succeeded();
        assertThat(Files.readString(file, ISO_8859_1)).doesNotContain(ada.card());
        assertThat(card("", "--plain").err()).contains("its passphrase is needed");
        assertThat(card(PASSPHRASE + "!", "").err()).contains("not the passphrase");
        assertThat(card(PASSPHRASE, "").succeeded()).isEqualTo(ada.card() + "\n");
    }

    @Test
    void aTerminalAsksForThePassphrase() throws Exception {
        String chat = "'%s' chat --card --no-plain --data '%s'".formatted(LocalRouter.launcher(), ada.data());
        try (Run run = Run.piped("script", "-qefc", chat, "/dev/null")) {
            type(run, (PASSPHRASE + "\r").repeat(2).getBytes(UTF_8));
            assertThat(run.finish().succeeded()).contains("Choose a passphrase", "The same again", ada.card());
        }
        assertThat(ada.with(PASSPHRASE).types("/contacts")).contains("ben");
        assertThat(Files.readString(ada.file(), ISO_8859_1)).doesNotContain(ben.card());
    }

    private Run.Result card(String passphrase, String option) throws Exception {
        String variable =
                passphrase.isEmpty() ? "-u HOLLOWMERE_PASSPHRASE" : "HOLLOWMERE_PASSPHRASE='" + passphrase + "'";
        String chat = "env %s '%s' chat --card --data '%s' %s"
                .formatted(variable, LocalRouter.launcher(), ada.data(), option);
        try (Run run = Run.program("sh", "-c", chat)) {
            return run.finish();
        }
    }

    private Run.Result pipe(byte[] script) throws Exception {
        try (Run run = Run.piped(LocalRouter.launcher(), "chat", "--data", ada.data())) {
            type(run, script);
            run.process().getOutputStream().close();
            return run.finish();
        }
    }

    private static void type(Run run, byte[] keys) throws IOException {
        run.process().getOutputStream().write(keys);
        run.process().getOutputStream().flush();
    }
}
