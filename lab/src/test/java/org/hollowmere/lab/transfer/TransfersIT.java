package org.hollowmere.lab.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class TransfersIT {
    private static final Path HOME = Path.of(System.getProperty("hollowmere.home"));

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void everyInterfaceCarriesEveryByte(@TempDir Path directory) throws Exception {
        var builder = new ProcessBuilder(
                        HOME + "/hollowmere",
                        "lab",
                        "transfers",
                        HOME + "/scenarios/transfers/loopback.json",
                        "--routers=16",
                        "--pairs=1",
                        "--sizes=1.5MB",
                        "--set=warmup_s=5")
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output").toFile());
        builder.environment().put("HOLLOWMERE_NO_BUILD", "1");
        Process process = builder.start();
        try {
            int status = process.waitFor();
            String output = Files.readString(directory.resolve("output"));

            assertThat(status).as(output).isZero();
            for (Via via : Via.values()) assertThat(output).containsPattern(via + " +1500000 +200.0 +\\d");
        } finally {
            process.destroyForcibly();
        }
    }
}
