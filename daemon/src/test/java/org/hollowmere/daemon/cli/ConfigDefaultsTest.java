package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigDefaultsTest {
    @Test
    void aValueIsTakenAsItIsWritten(@TempDir Path root) throws IOException {
        Path file = Files.writeString(root.resolve("router.toml"), "newsroom-notify = 'mail ${EDITORS} $${x} $$ $1'");
        var router = Main.commandLine("router")
                .parseArgs("router", "--config", file.toString())
                .subcommand()
                .commandSpec();

        assertThat(((RouterCommand) router.userObject()).settings().apps().newsroomNotify())
                .isEqualTo("mail ${EDITORS} $${x} $$ $1");
        assertThat(router.commandLine().getUsageMessage()).doesNotContain("DEFAULT-VALUE");
    }

    @Test
    void theServicesUserWorksOnTheServicesData() throws IOException {
        Path data = DataOption.defaultDirectory(Map.of("HOME", "/var/lib/hollowmere"));

        assertThat(Files.readString(Path.of("../packaging/hollowmere.service"))).contains("--data " + data + " ");
        assertThat(Files.readString(Path.of("../packaging/debian/postinst"))).contains("--home-dir " + data + " ");
    }
}
