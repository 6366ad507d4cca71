package org.hollowmere.daemon.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class MachineLockTest {
    @TempDir
    Path directory;

    @Test
    void oneHoldsItAtATime() throws IOException {
        Path file = Files.createFile(directory.resolve("program"));
        try (var _ = MachineLock.tryTake(file).orElseThrow()) {
            assertThat(MachineLock.tryTake(file)).isEmpty();
        }
        MachineLock.tryTake(file).orElseThrow().close();
    }

    @Test
    void aFileThatCannotBeOpenedExcludesNobody() {
        Path file = directory.resolve("missing");
        try (var _ = MachineLock.tryTake(file).orElseThrow()) {
            assertThat(MachineLock.tryTake(file)).isPresent();
        }
    }
}
