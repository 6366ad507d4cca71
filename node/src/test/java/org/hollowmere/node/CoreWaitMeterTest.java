package org.hollowmere.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreWaitMeterTest {
    @Test
    void itComparesWhatWasWaitedAndRunSinceTheLastCall(@TempDir Path directory) throws IOException {
        Path schedstat = Files.writeString(directory.resolve("schedstat"), "1000 500 7\n");
        var meter = new CoreWaitMeter(schedstat);
        assertThat(meter.takePercent()).isEqualTo(50);

        Files.writeString(schedstat, "1200 1300 9\n");
        assertThat(meter.takePercent()).isEqualTo(400);
        assertThat(meter.takePercent()).isZero();
    }

    @Test
    void aSystemThatDoesNotSayHasFreeCores(@TempDir Path directory) {
        assertThat(new CoreWaitMeter(directory.resolve("none")).takePercent()).isZero();
    }
}
