package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ExitCode;

class HelpTest {
    private static final String ADDRESS =
            new Seed(new byte[Seed.SIZE]).address(new SodiumCrypto()).revealText();

    private final StringWriter printed = new StringWriter();

    @ParameterizedTest
    @ValueSource(
            strings = {"-have the documents, call me", "-Very urgent", "-h", "-hV", "-h=false", "--help", "--version"})
    void sendFailsIfItsTextIsTakenForARequestForHelp(String text) {
        assertThat(run("send", ADDRESS, text)).isEqualTo(ExitCode.USAGE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tip send invitation --message hi -handout.txt",
                "tip send invitation --message -h",
                "desk reply thread --message hi -Video.mp4",
                "desk backup -home.backup",
                "desk delete -h thread",
                "keys export name -here",
                "newsroom init -Voice",
                "newsroom remove-journalist -hanna",
                "listen -home"
            })
    void soDoesEveryOtherCommand(String line) {
        assertThat(run(line.split(" "))).isEqualTo(ExitCode.USAGE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--help", "-V", "send -h", "tip --help", "desk reply --help", "router --testnet --help"})
    void aPlainRequestForHelpSucceeds(String line) {
        assertThat(run(line.split(" "))).isEqualTo(ExitCode.OK);
        assertThat(printed.toString()).contains("hollowmere");
    }

    private int run(String... arguments) {
        var writer = new PrintWriter(printed);
        return Main.commandLine(arguments[0]).setOut(writer).setErr(writer).execute(arguments);
    }
}
