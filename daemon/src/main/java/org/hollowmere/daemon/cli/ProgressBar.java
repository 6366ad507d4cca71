package org.hollowmere.daemon.cli;

import java.io.Console;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import org.hollowmere.client.Json;
import org.hollowmere.daemon.drop.Upload;

/** Shows an upload: as one line that is redrawn on a terminal, and otherwise as a line for each twentieth. */
final class ProgressBar implements Upload.Watcher, AutoCloseable {
    private static final int WIDTH = 24;
    private static final int STEPS = 20;
    private static final Duration REDRAW = Duration.ofMillis(200);
    private static final Duration REPORT = Duration.ofSeconds(1);

    private final Output output;
    private final long total;
    private final boolean terminal =
            Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    private long startedAt;
    private long startedFrom;
    private long shownAt;
    private long shownStep;
    private boolean lineOpen;
    private String trouble = "";

    ProgressBar(Output output, long total) {
        this.output = output;
        this.total = total;
    }

    static String size(long bytes) {
        if (bytes < 1000) return bytes + " bytes";
        int power = Math.min((int) Math.log10((double) bytes) / 3, 4);
        return String.format(Locale.ROOT, "%.1f %cB", bytes / Math.pow(1000, power), "kMGT".charAt(power - 1));
    }

    static String inWords(String reason) {
        return switch (reason) {
            case "no_router" -> "your router is not running";
            case "not_ready" -> "your router has no working tunnels (`hollowmere status` says why)";
            case "no_capacity" -> "your router has no tunnels to spare";
            case "not_found" -> "the drop is not online";
            case "not_a_drop" -> "that address does not answer as a drop would";
            case "peer_full" -> "the drop has no room";
            case "peer_restarted" -> "the drop has restarted";
            case "garbled" -> "what arrived is not what was read at the start";
            default -> "the drop has stopped answering";
        };
    }

    @Override
    public void onStarted(long offset) {
        startedAt = System.nanoTime();
        startedFrom = offset;
        trouble = "";
        output.event(Json.object("event", "started", "bytes", offset, "total", total));
        if (offset > 0) output.progress("Resuming: they have " + size(offset) + " already.");
        show(offset);
    }

    @Override
    public void onProgress(long bytes) {
        long quiet = System.nanoTime() - shownAt;
        boolean due = (terminal && !output.isJson()) ? quiet > REDRAW.toNanos() : step(bytes) > shownStep;
        if (due || bytes == total || (output.isJson() && quiet > REPORT.toNanos())) show(bytes);
        if (bytes < total) return;
        close();
        output.progress("Waiting for the drop to check the files...");
    }

    @Override
    public void onInterrupted(String reason) {
        close();
        if (reason.equals(trouble)) return;
        trouble = reason;
        output.event(Json.object("event", "interrupted", "reason", reason));
        output.progress("Waiting, since " + inWords(reason) + ". Trying again...");
    }

    @Override
    public void close() {
        if (lineOpen) System.err.println();
        lineOpen = false;
    }

    private void show(long bytes) {
        shownAt = System.nanoTime();
        shownStep = step(bytes);
        output.event(Json.object("event", "progress", "bytes", bytes, "total", total));
        lineOpen = terminal && !output.isJson();
        if (lineOpen) System.err.print("\r" + bar(bytes) + "\033[K");
        else output.progress(bar(bytes));
    }

    private long step(long bytes) {
        return bytes * STEPS / Math.max(1, total);
    }

    private String bar(long bytes) {
        double share = (double) bytes / Math.max(1, total);
        int filled = (int) (share * WIDTH);
        String bar = "[%s%s] %3d%%  %s of %s"
                .formatted(
                        "#".repeat(filled), "-".repeat(WIDTH - filled), (int) (share * 100), size(bytes), size(total));
        if (bytes <= startedFrom || bytes == total) return bar;
        double perSecond = (bytes - startedFrom) * 1e9 / (shownAt - startedAt);
        long left = (long) ((total - bytes) / perSecond);
        return bar + ", " + size((long) perSecond) + "/s, " + (left < 120 ? left + " s" : left / 60 + " min") + " left";
    }
}
