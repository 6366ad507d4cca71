package org.hollowmere.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.lab.history.Gauge;
import org.hollowmere.lab.history.Gauge.Group;
import org.jspecify.annotations.Nullable;

/** What each kind of process has computed on the run's cores, and how long its threads have waited for them. */
final class ProcessAccounts {
    private static final String EVENT_LOOP = "router";

    private record Queueing(long nanos, long runs) {
        static final Queueing NONE = new Queueing(0, 0);
    }

    private static final class Account {
        long cpuMillis;
        Map<Path, Queueing> threads = Map.of();

        @Nullable
        Path eventLoop;
    }

    private final Path proc;
    private final BitSet cores;
    private Map<Path, Account> accounts = new HashMap<>();

    ProcessAccounts(Path proc, BitSet cores) {
        this.proc = proc;
        this.cores = cores;
    }

    /** The totals since the last call. {@code known} has the run's own processes, by their ids. */
    Map<Gauge, Long> take(Map<Long, Group> known) {
        var totals = new EnumMap<Gauge, Long>(Gauge.class);
        var alive = new HashMap<Path, Account>();
        for (Path process : numbered(proc)) {
            Account account = accounts.getOrDefault(process, new Account());
            try {
                Linux.Stat stat = Linux.stat(process);
                Group group = known.getOrDefault(
                        Long.valueOf(process.getFileName().toString()),
                        stat.isKernelThread() ? Group.KERNEL : Group.OTHER);
                long computed = stat.cpuMillis() - account.cpuMillis;
                account.cpuMillis = stat.cpuMillis();
                alive.put(process, account);
                if (computed <= 0 || !cores.get(stat.lastCore())) continue;
                totals.merge(group.cpu, computed, Long::sum);
                addQueueing(process, account, group, totals);
            } catch (IOException _) {
                // It has just ended.
            }
        }
        accounts = alive;
        for (Group group : Group.values()) totals.computeIfPresent(group.queue, (_, nanos) -> nanos / 1_000_000);
        return totals;
    }

    private static void addQueueing(Path process, Account account, Group group, Map<Gauge, Long> totals)
            throws IOException {
        var threads = new HashMap<Path, Queueing>();
        for (Path thread : threadsOf(process, account, group)) {
            String[] words =
                    Files.readString(thread.resolve("schedstat")).strip().split(" ", -1);
            threads.put(thread, new Queueing(Long.parseLong(words[1]), Long.parseLong(words[2])));
        }
        threads.forEach((thread, now) -> {
            Queueing before = account.threads.getOrDefault(thread, Queueing.NONE);
            totals.merge(group.queue, now.nanos - before.nanos, Long::sum);
            totals.merge(group.runs, now.runs - before.runs, Long::sum);
        });
        account.threads = threads;
    }

    /** Of a router only the event loop counts, since no packet waits for its other threads. */
    private static List<Path> threadsOf(Path process, Account account, Group group) throws IOException {
        if (account.eventLoop != null) return List.of(account.eventLoop);
        List<Path> threads = numbered(process.resolve("task"));
        if (group != Group.ROUTER && group != Group.FLOODFILL) return threads;
        for (Path thread : threads) {
            if (!Files.readString(thread.resolve("comm")).strip().equals(EVENT_LOOP)) continue;
            account.eventLoop = thread;
            return List.of(thread);
        }
        return List.of();
    }

    private static List<Path> numbered(Path directory) {
        String[] names = directory.toFile().list((_, name) -> Character.isDigit(name.charAt(0)));
        return names == null
                ? List.of()
                : List.of(names).stream().map(directory::resolve).toList();
    }
}
