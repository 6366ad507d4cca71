package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.daemon.config.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.ParameterException;

class OptionsTest {
    @Test
    void theFileFillsInWhatTheCommandLineLeavesOut(@TempDir Path root) throws IOException {
        Path file = Files.writeString(root.resolve("router.toml"), """
                data = "state"
                listen = "[::1]:9000"
                floodfill = true
                up-kbit = 500
                max-tunnels = 40
                max-guards = 12
                """);

        Settings settings = parse("router", "--up-kbit", "700", "--config", file.toString());

        assertThat(settings.data()).isEqualTo(root.resolve("state"));
        assertThat(settings.listen().getPort()).isEqualTo(9000);
        assertThat(settings.floodfill()).isEqualTo(FloodfillPolicy.ALWAYS);
        assertThat(settings.testnet()).isFalse();
        assertThat(settings.upKbit()).isEqualTo(700);
        assertThat(settings.maxTunnels()).isEqualTo(40);
        assertThat(settings.maxGuards()).isEqualTo(12);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            up-kbits = 5                 | unknown key, 'up-kbits'
            up-kbit = "fast"             | not a whole number
            up-kbit = -1                 | not a whole number
            floodfill = "perhaps"        | --floodfill
            listen = "example.org:7470"  | not IP:PORT
            listen = "127.0.0.1:70000"   | not IP:PORT
            listen 5                     | not valid TOML at line 1
            """)
    void aBadFileIsExplained(String line, String explanation, @TempDir Path root) throws IOException {
        Path file = Files.writeString(root.resolve("router.toml"), line);

        assertThatThrownBy(() -> parse("router", "--config", file.toString()))
                .isInstanceOf(ParameterException.class)
                .hasMessageContaining(explanation);
    }

    @Test
    void anEmptyListOrTableIsNoValue(@TempDir Path root) throws IOException {
        Path file = Files.writeString(root.resolve("router.toml"), "up-kbit = 700\nallow-user = []\n[serve]\n");
        var command = Main.commandLine("router")
                .parseArgs("router", "--config", file.toString())
                .subcommand()
                .commandSpec();
        assertThat(command.findOption("--allow-user").<List<?>>getValue()).isEmpty();
        assertThat(command.findOption("--serve").<List<?>>getValue()).isEmpty();
    }

    @Test
    void aStrangersTextCannotControlTheTerminalOrForgeAHeading() {
        assertThat(ListenCommand.harmless("h\u00e9\033[2J\r\nFrom a friend:".getBytes(UTF_8)))
                .isEqualTo("  h\u00e9?[2J\n  From a friend:");
    }

    @Test
    void aListOfCardsInTheFileWinsOverTheOneThatThePackagedServiceNames(@TempDir Path root) throws IOException {
        String file = Files.writeString(root.resolve("router.toml"), "bootstrap = 'trusted$'")
                .toString();

        assertThat(parse("router", "--config", file, "--bootstrap", "/etc/hollowmere/bootstrap")
                        .bootstrap())
                .isEqualTo(root.resolve("trusted$"));
        assertThat(parse("router", "--config", file, "--bootstrap", "/srv/cards")
                        .bootstrap())
                .isEqualTo(Path.of("/srv/cards"));
    }

    private static Settings parse(String... arguments) {
        var command =
                Main.commandLine(arguments[0]).parseArgs(arguments).subcommand().commandSpec();
        return ((RouterCommand) command.userObject()).settings();
    }
}
