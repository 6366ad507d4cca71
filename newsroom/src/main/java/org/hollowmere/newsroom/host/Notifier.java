package org.hollowmere.newsroom.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Task;
import org.hollowmere.text.Text;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the operator's command when mail is waiting that no desk has fetched in full. It decides once a day, at a fixed
 * hour, so that whoever carries the notice learns only the day of a tip, and not its time, size or number.
 */
public final class Notifier {
    public static final int DEFAULT_HOUR = 7;

    private static final Logger LOG = LoggerFactory.getLogger("host");
    private static final Duration TICK = Duration.ofSeconds(20);
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(5);

    private final String command;
    private final int hour;

    /** Holds the last day that was decided, so that a restart within the hour does not decide again. */
    private final Path decided;

    private String decidedInMemory = "";

    /** The command is for {@code sh}, and is given the notice on its standard input. The hour is in UTC. */
    public Notifier(String command, int hour, Path decided) {
        this.command = command;
        this.hour = hour;
        this.decided = decided;
    }

    public Task start(NewsroomHost host) {
        return Platform.current().start(() -> {
            try {
                while (true) {
                    // A host that is behind could miss a tip, but the one that has it will say so.
                    host.status().ifPresent(status -> onTime(Platform.current().wallClock(), status));
                    Platform.current().sleep(TICK);
                }
            } catch (InterruptedException _) {
                // The host is stopping.
            }
        });
    }

    void onTime(long unixMillis, NewsroomStatus status) {
        if (Instant.ofEpochMilli(unixMillis).atZone(ZoneOffset.UTC).getHour() != hour) return;
        String today = Integer.toString(Days.of(unixMillis));
        try {
            if (today.equals(lastDecided())) return;
            remember(today);
            if (status.daysToFirstUnseenExpiry().isEmpty()) return;
            run(Text.of(status.isUnseenMailExpiring() ? "notice_expiring" : "notice_waiting"));
        } catch (IOException e) {
            LOG.warn("The command of --newsroom-notify has failed: {}", e.getMessage());
        }
    }

    private String lastDecided() throws IOException {
        return decidedInMemory.isEmpty() && Files.exists(decided)
                ? Files.readString(decided, ISO_8859_1)
                : decidedInMemory;
    }

    private void remember(String day) {
        decidedInMemory = day;
        try {
            Files.writeString(decided, day);
        } catch (IOException _) {
            // A host whose disk is full has all the more reason to call the journalists.
        }
    }

    private void run(String notice) throws IOException {
        Process process = new ProcessBuilder("/bin/sh", "-c", command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (OutputStream in = process.getOutputStream()) {
            in.write((notice + "\n").getBytes(UTF_8));
        } catch (IOException _) {
            // The command need not read it.
        }
        try {
            int status = Futures.await(process.onExit(), COMMAND_TIMEOUT).exitValue();
            if (status != 0) throw new IOException("it ended with status " + status);
        } finally {
            process.destroyForcibly();
        }
    }
}
