package org.hollowmere.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunQueueMeterTest {
    @TempDir
    Path proc;

    @Test
    void itCountsTheThreadsBeyondOneForEachCore() throws IOException {
        Files.writeString(proc.resolve("stat"), "cpu  4 0 0\ncpu0 2 0 0\ncpu1 2 0 0\nintr 7 0 0\n");
        try (var meter = new RunQueueMeter(proc)) {
            Files.writeString(proc.resolve("loadavg"), "0.52 0.58 0.59 11/914 28311\n");
            assertThat(meter.percent()).isEqualTo(450);

            Files.writeString(proc.resolve("loadavg"), "188.41 153.45 126.79 1/914 28311\n");
            assertThat(meter.percent()).isZero();
        }
    }

    @Test
    void aSystemThatDoesNotSayHasNoQueue() throws IOException {
        try (var meter = new RunQueueMeter(proc)) {
            assertThat(meter.percent()).isZero();
        }
    }
}
