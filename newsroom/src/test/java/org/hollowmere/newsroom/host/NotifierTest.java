package org.hollowmere.newsroom.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotifierTest {
    private static final long DAY = 20_820;

    @Test
    void itDecidesOnceADayAtItsHourEvenAcrossARestart(@TempDir Path root) throws IOException {
        Path notices = Files.createFile(root.resolve("notices"));
        Supplier<Notifier> start = () -> new Notifier("cat >> " + notices, 9, root.resolve("notified"));
        Notifier notifier = start.get();
        notifier.onTime(at(0, 8, 59), expiringIn(OptionalInt.of(30)));
        notifier.onTime(at(1, 9, 0), expiringIn(OptionalInt.empty()));
        notifier.onTime(at(1, 9, 23), expiringIn(OptionalInt.of(30)));
        start.get().onTime(at(1, 9, 40), expiringIn(OptionalInt.of(30)));
        assertThat(notices)
                .as("a tip that comes within the hour must not show its time")
                .isEmptyFile();

        notifier.onTime(at(2, 9, 0), expiringIn(OptionalInt.of(8)));
        start.get().onTime(at(2, 9, 1), expiringIn(OptionalInt.of(8)));
        notifier.onTime(at(3, 9, 0), expiringIn(OptionalInt.of(7)));
        assertThat(Files.readAllLines(notices)).containsExactly(Text.of("notice_waiting"), Text.of("notice_expiring"));
    }

    private static long at(int day, int hour, int minute) {
        return Duration.ofDays(DAY + day).plusHours(hour).plusMinutes(minute).toMillis();
    }

    private static NewsroomStatus expiringIn(OptionalInt days) {
        return new NewsroomStatus(Standing.State.SERVING, false, true, 0, 30, days);
    }
}
