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
    void aFavouredThreadSeesTheOthersWait() throws IOException {
        assertThat(corrected(20, 22, 4)).isEqualTo(450);
    }

    @Test
    void aLongWaitBehindOneCompilerOnEachCoreCountsForLittle() throws IOException {
        assertThat(corrected(1_500, 5, 4)).isEqualTo(25);
    }

    @Test
    void aConfinedThreadGoesByItsOwnWaitAsFarAsTheQueueCanExplainIt() throws IOException {
        assertThat(corrected(400, 8, 1)).isEqualTo(400);
        assertThat(corrected(1_500, 8, 1)).isEqualTo(700);
    }

    @Test
    void whereTheSystemDoesNotSayItsOwnWaitStands() throws IOException {
        try (var meter = new RunQueueMeter(proc, () -> 1)) {
            assertThat(meter.correct(400)).isEqualTo(400);
        }
    }

    /** On a machine of four cores. */
    private long corrected(long ownWaitPercent, int runnable, int ownCores) throws IOException {
        Files.writeString(proc.resolve("stat"), "cpu  8 0\ncpu0 2 0\ncpu1 2 0\ncpu2 2 0\ncpu3 2 0\nintr 7 0\n");
        Files.writeString(proc.resolve("loadavg"), "188.41 0.58 0.59 " + runnable + "/914 28311\n");
        try (var meter = new RunQueueMeter(proc, () -> ownCores)) {
            return meter.correct(ownWaitPercent);
        }
    }
}
