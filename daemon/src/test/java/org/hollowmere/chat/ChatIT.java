package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
