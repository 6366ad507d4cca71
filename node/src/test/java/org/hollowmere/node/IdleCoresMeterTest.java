package org.hollowmere.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleCoresMeterTest {
    private static final long LONG_WAIT = 400;

    private final Path proc;
    private final IdleCoresMeter meter;
    private int seconds;

    IdleCoresMeterTest(@TempDir Path proc) {
        this.proc = proc;
        meter = new IdleCoresMeter(proc);
    }

    @Test
    void itCountsOnlyTheThreadsOwnCoresAndTakesStolenTimeForBusy() throws IOException {
        allow("1-2,11");
        assertThat(afterASecond(LONG_WAIT)).as("nothing to compare with").isZero();
        assertThat(afterASecond(LONG_WAIT)).isEqualTo((0 + 30 + 60) / 3);
    }

    @Test
    void itFollowsAThreadThatIsMoved() throws IOException {
        allow("1");
        afterASecond(LONG_WAIT);
        allow("0-1");
        assertThat(afterASecond(LONG_WAIT)).isZero();
        assertThat(afterASecond(LONG_WAIT)).isEqualTo(50);
    }

    @Test
    void itLooksOnlyForAWhileAfterALongWait() throws IOException {
        allow("0");
        afterASecond(0);
        assertThat(afterASecond(0)).isZero();

        afterASecond(LONG_WAIT);
        for (int i = 0; i < 45; i++) assertThat(afterASecond(0)).isEqualTo(100);
        assertThat(afterASecond(0)).isZero();
    }

    @Test
    void aSystemThatDoesNotSayIsNotTakenForIdle() throws IOException {
        assertThat(meter.takePercent(LONG_WAIT)).isZero();
        allow("64-65");
        afterASecond(LONG_WAIT);
        assertThat(afterASecond(LONG_WAIT)).isZero();
    }

    private void allow(String cores) throws IOException {
        Files.writeString(
                Files.createDirectories(proc.resolve("thread-self")).resolve("status"),
                "Name:\trouter\nCpus_allowed:\tfff\nCpus_allowed_list:\t" + cores + "\nMems_allowed:\t1\n");
    }

    private long afterASecond(long waitPercent) throws IOException {
        seconds++;
        Files.writeString(
                proc.resolve("stat"),
                line("cpu ", 160, 180, 10, 50)
                        + line("cpu0", 0, 100, 0, 0)
                        + line("cpu1", 100, 0, 0, 0)
                        + line("cpu2", 20, 30, 0, 50)
                        + line("cpu11", 40, 50, 10, 0)
                        + "intr 7 0 0\n");
        return meter.takePercent(waitPercent);
    }

    private String line(String name, int user, int idle, int iowait, int steal) {
        return name + " " + user * seconds + " 0 0 " + idle * seconds + " " + iowait * seconds + " 0 0 "
                + steal * seconds + " 0 0\n";
    }
}
