package org.hollowmere.lab.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.hollowmere.lab.bench.SharedScenarioState.Column;
import org.hollowmere.lab.history.Gauge;
import org.hollowmere.lab.history.Gauge.Group;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;

/**
 * Records what the machine does with its time. Each sample goes into the history, and into a small file that can be read
 * while the run goes on.
 */
final class MachineMeter implements Runnable {
    private static final long EVERY_MILLIS = 5_000;

    private final Share share;
    private final SharedScenarioState sharedState;
    private final RouterProcesses routerProcesses;
    private final BitSet cores = Linux.ownCores();
    private final ProcessAccounts accounts = new ProcessAccounts(Linux.PROC, cores);

    MachineMeter(Share share, SharedScenarioState sharedState, RouterProcesses routerProcesses) {
        this.share = share;
        this.sharedState = sharedState;
        this.routerProcesses = routerProcesses;
    }

    @Override
    public void run() {
        try (var history = new HistoryWriter(share.out(), "machine")) {
            long from = sharedState.now();
            var before = new MachineCounters(Linux.PROC, cores);
            readProcesses();
            while (true) {
                Thread.sleep(EVERY_MILLIS - Math.floorMod(sharedState.now(), EVERY_MILLIS) + 1);
                long now = sharedState.now();
                var counters = new MachineCounters(Linux.PROC, cores);
                Map<Gauge, Long> sample = counters.since(before);
                sample.putAll(readProcesses());
                sample.put(Gauge.OVER_MS, now - from);
                sample.put(Gauge.CORES, (long) cores.cardinality());
                history.machine(now, share.host(), sample);
                history.flush();
                append(share.samples(), now, sample);
                from = now;
                before = counters;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException _) {
            // The run is over.
        }
    }

    private Map<Gauge, Long> readProcesses() {
        Map<Integer, Process> running = Map.copyOf(routerProcesses.running());
        var known = new HashMap<>(Map.of(ProcessHandle.current().pid(), Group.DRIVER));
        running.forEach((router, process) ->
                known.put(process.pid(), sharedState.is(router, Column.FLOODFILL) ? Group.FLOODFILL : Group.ROUTER));
        Map<Gauge, Long> sample = accounts.take(known);
        sample.put(Gauge.PROCESSES, (long) running.size());
        for (int router : running.keySet()) {
            sample.merge(Gauge.REST_MS, sharedState.get(router, Column.REST_MILLIS), Long::sum);
        }
        return sample;
    }

    private static void append(Path file, long t, Map<Gauge, Long> sample) throws IOException {
        String heading = Arrays.stream(Gauge.values()).map(Kind::code).collect(Collectors.joining(",", "t,", "\n"));
        String line = Arrays.stream(Gauge.values())
                .map(gauge -> String.valueOf(sample.getOrDefault(gauge, 0L)))
                .collect(Collectors.joining(",", t + ",", "\n"));
        Files.writeString(
                file, Files.exists(file) ? line : heading + line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
