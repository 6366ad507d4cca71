package org.hollowmere.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.lab.history.Gauge;

/**
 * The kernel's totals since the machine started. Times are those of the cores that the run may use, which can be full while
 * the machine as a whole is half idle. What this kernel does not count stays 0.
 */
final class MachineCounters {
    /** The columns of a core's line in /proc/stat. */
    private static final List<Gauge> STATES = List.of(
            Gauge.USER_MS,
            Gauge.USER_MS,
            Gauge.SYSTEM_MS,
            Gauge.IDLE_MS,
            Gauge.IOWAIT_MS,
            Gauge.INTERRUPT_MS,
            Gauge.INTERRUPT_MS,
            Gauge.STEAL_MS);

    private final Path proc;
    private final Map<Gauge, Long> totals = new EnumMap<>(Gauge.class);
    private final long freeMb;

    MachineCounters(Path proc, BitSet cores) {
        this.proc = proc;
        for (String[] words : words("stat")) {
            if (!words[0].matches("cpu\\d+") || !cores.get(Integer.parseInt(words[0].substring(3)))) continue;
            for (int i = 0; i < STATES.size(); i++) {
                totals.merge(STATES.get(i), Linux.MILLIS_PER_TICK * Long.parseLong(words[1 + i]), Long::sum);
            }
        }
        totals.put(Gauge.CPU_PRESSURE_MS, pressureMillis("cpu"));
        totals.put(Gauge.IO_PRESSURE_MS, pressureMillis("io"));
        totals.put(Gauge.MEMORY_PRESSURE_MS, pressureMillis("memory"));
        List<String[]> protocols = words("net/snmp");
        totals.put(Gauge.UDP_RECEIVED, value(protocols, "Udp:", 1));
        totals.put(Gauge.UDP_DROPPED, value(protocols, "Udp:", 3));
        totals.put(Gauge.UDP_SENT, value(protocols, "Udp:", 4));
        List<String[]> paging = words("vmstat");
        totals.put(Gauge.DISK_READ_KB, value(paging, "pgpgin", 1));
        totals.put(Gauge.DISK_WRITTEN_KB, value(paging, "pgpgout", 1));
        freeMb = value(words("meminfo"), "MemAvailable:", 1) / 1024;
    }

    static MachineCounters read() {
        return new MachineCounters(Linux.PROC, Linux.ownCores());
    }

    Map<Gauge, Long> since(MachineCounters earlier) {
        var changes = new EnumMap<>(totals);
        changes.replaceAll((gauge, total) -> total - earlier.totals.getOrDefault(gauge, 0L));
        changes.put(Gauge.FREE_MB, freeMb);
        return changes;
    }

    /** Stolen time counts as busy. */
    int busyPercentSince(MachineCounters earlier) {
        Map<Gauge, Long> changes = since(earlier);
        long all = STATES.stream()
                .distinct()
                .mapToLong(state -> changes.getOrDefault(state, 0L))
                .sum();
        long free = changes.getOrDefault(Gauge.IDLE_MS, 0L) + changes.getOrDefault(Gauge.IOWAIT_MS, 0L);
        return (int) (100 * (all - free) / Math.max(1, all));
    }

    private long pressureMillis(String resource) {
        return value(words("pressure/" + resource), "some", 4) / 1000;
    }

    /** From the last line with that name: an earlier one is a heading. */
    private static long value(List<String[]> lines, String name, int column) {
        for (String[] words : lines.reversed()) {
            if (words[0].equals(name)) return Long.parseLong(words[column].replace("total=", ""));
        }
        return 0;
    }

    private List<String[]> words(String file) {
        try {
            return Files.readAllLines(proc.resolve(file)).stream()
                    .map(line -> line.split(" +", -1))
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }
}
