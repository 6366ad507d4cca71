package org.hollowmere.lab.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** What a router of a testnet has used so far, by Linux's {@code /proc}. A testnet keeps each router's process id in its directory. */
record RouterUsage(long at, long threadNanos, long processNanos, long residentMib) {
    static RouterUsage of(Path data) throws IOException {
        long pid = Long.parseLong(Files.readString(data.resolve("pid")).strip());
        long processNanos = ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow(() -> new IOException("the router of " + data + " is not running"))
                .toNanos();
        Path process = Path.of("/proc", Long.toString(pid));
        long residentKib = Files.readAllLines(process.resolve("status")).stream()
                .filter(line -> line.startsWith("VmRSS"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
        return new RouterUsage(System.nanoTime(), threadNanos(process), processNanos, residentKib >> 10);
    }

    /** Of all its threads. */
    double coresSince(RouterUsage before) {
        return (double) (processNanos - before.processNanos) / (at - before.at);
    }

    /** One thread owns a router, so its time for each message gives the router's limit even where cores are short. */
    String summarySince(RouterUsage before, long messages) {
        double thread = (double) (threadNanos - before.threadNanos);
        double micros = 1000.0 * Math.max(1, messages);
        return "%d messages; for each, %.1f us of its thread (%.0f%% busy) and %.1f of its process; %d MiB resident"
                .formatted(
                        messages,
                        thread / micros,
                        100 * thread / (at - before.at),
                        (processNanos - before.processNanos) / micros,
                        residentMib);
    }

    private static long threadNanos(Path process) throws IOException {
        try (var tasks = Files.newDirectoryStream(process.resolve("task"))) {
            for (Path task : tasks) {
                try {
                    if (Files.readString(task.resolve("comm")).strip().equals("router"))
                        return Long.parseLong(
                                Files.readString(task.resolve("schedstat")).split(" ", 2)[0]);
                } catch (NoSuchFileException _) {
                    // A worker has just ended.
                }
            }
        }
        throw new IOException("the router's thread has ended");
    }
}
