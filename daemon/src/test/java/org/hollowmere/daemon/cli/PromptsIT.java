package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code script} gives a command a terminal. There is no network, so nothing is sent. */
class PromptsIT {
    private static final String SEND = "\"$HM\" tip send stick/invitation --testnet --bootstrap /dev/null --message -";

    @TempDir
    Path root;

    @Test
    void aTerminalIsAskedForThePhraseThoughTheMessageComesFromAFile() throws Exception {
        assertThat(run("echo two words | script -qec '" + SEND + " < message' /dev/null")
                        .out())
                .contains("Your phrase, or just Enter", "this one has 2");
    }

    @Test
    void withoutATerminalTheSourceIsToldThatTheConversationIsNew() throws Exception {
        assertThat(run(SEND + " < message").err()).contains("this begins a new conversation");
    }

    /** {@code timeout} runs its command in the background, and 0 sets no limit. */
    @Test
    void soIsOneWhoseScriptRunsItInTheBackgroundOfATerminal() throws Exception {
        assertThat(run("script -qec 'timeout 0 " + SEND + " < message; exit' /dev/null")
                        .out())
                .contains("this begins a new conversation");
    }

    private Run.Result run(String command) throws Exception {
        String script = "cd \"$1\"; export HM=\"$2\"; unset HOLLOWMERE_PHRASE; echo hello > message;"
                + " \"$HM\" newsroom init Courier --dir stick > /dev/null; " + command;
        try (Run run = Run.program(
                "bash", "-c", script, "bash", root, LocalRouter.launcher().toAbsolutePath())) {
            return run.finish();
        }
    }
}
