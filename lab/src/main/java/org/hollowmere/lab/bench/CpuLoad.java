package org.hollowmere.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Ticks since the machine started, of the cores that this process and its routers may use. Those can be full while the
 * machine as a whole is half idle.
 */
record CpuLoad(long busy, long total) {
    private static final String ALLOWED = "Cpus_allowed_list:";

    static CpuLoad read() throws IOException {
        return of(Files.readAllLines(Path.of("/proc/stat")), Files.readAllLines(Path.of("/proc/self/status")));
    }

    static CpuLoad of(List<String> stat, List<String> status) {
        Set<String> cores = allowedCores(status);
        long total = 0;
        long idleOrWaiting = 0;
        for (String line : stat) {
            String[] words = line.split("\\s+", -1);
            if (!cores.contains(words[0])) continue;
            long[] ticks = Arrays.stream(words, 1, 9).mapToLong(Long::parseLong).toArray();
            total += Arrays.stream(ticks).sum();
            idleOrWaiting += ticks[3] + ticks[4];
        }
        return new CpuLoad(total - idleOrWaiting, total);
    }

    int busyPercentSince(CpuLoad earlier) {
        return (int) (100 * (busy - earlier.busy) / Math.max(1, total - earlier.total));
    }

    private static Set<String> allowedCores(List<String> status) {
        var cores = new HashSet<String>();
        for (String line : status) {
            if (!line.startsWith(ALLOWED)) continue;
            for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
                String[] ends = range.split("-", -1);
                int last = Integer.parseInt(ends[ends.length - 1]);
                for (int core = Integer.parseInt(ends[0]); core <= last; core++) cores.add("cpu" + core);
            }
        }
        return cores;
    }
}
