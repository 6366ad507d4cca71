package org.hollowmere.text;

import java.time.Duration;

/** Estimates how long a transfer will still take, from its mean rate so far. */
public final class TimeLeft {
    /** Before this the rate is mostly the effect of buffers filling. */
    private static final Duration WARM_UP = Duration.ofSeconds(5);

    private long firstBytes = -1;
    private long firstNanos;
    private long lastTotal;

    /** The sentence that says how far it has come, and then the estimate if there is one. */
    public String appendTo(String progress, long bytes, long total, long nanoTime) {
        String left = describe(bytes, total, nanoTime);
        return left.isEmpty() ? progress : progress + (progress.endsWith(".") ? " " : ". ") + left;
    }

    /** Empty until there is an estimate. With another total, it starts again for the next file. */
    public synchronized String describe(long bytes, long total, long nanoTime) {
        if (firstBytes <= 0 || total != lastTotal || bytes < firstBytes) {
            lastTotal = total;
            firstBytes = bytes;
            firstNanos = nanoTime;
        }
        Duration elapsed = Duration.ofNanos(nanoTime - firstNanos);
        if (bytes <= firstBytes || elapsed.compareTo(WARM_UP) < 0) return "";
        double minutes = (double) (total - bytes) / (bytes - firstBytes) * elapsed.toMillis() / 60_000;
        if (minutes < 1.5) return Text.of("time_left_minute");
        return minutes < 120 ? Text.of("time_left_minutes", minutes) : Text.of("time_left_hours", minutes / 60);
    }
}
