package org.hollowmere.lab.bench;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/**
 * One machine's router processes. Commands run in order on a separate thread, so that forking and disk work never delay
 * the traffic. The kernel kills the processes when that thread ends, however it does.
 */
final class RouterProcesses implements AutoCloseable {
    private static final long STOP_SECONDS = 20;

    private interface Order {
        void run() throws IOException, InterruptedException, Problem;
    }

    private final Share share;
    private final SharedScenarioState sharedState;
    private final Disks disks;
    private final Launcher launcher;
    private final HistoryWriter history;
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final Map<Integer, Process> running = new ConcurrentHashMap<>();
    private final Set<Integer> crashed = new ConcurrentSkipListSet<>();
    private volatile @Nullable Exception failure;

    RouterProcesses(Share share, SharedScenarioState sharedState, Disks disks, Launcher launcher) throws IOException {
        this.share = share;
        this.sharedState = sharedState;
        this.disks = disks;
        this.launcher = launcher;
        history = new HistoryWriter(share.out(), "fleet");
    }

    /** The identity is used only if the router's disk has none. */
    void start(PlannedRouter planned, Seed identity, Change.Disk disk, boolean restart) {
        int router = planned.index();
        order(() -> {
            disks.rewind(router, disk);
            disks.provision(share.home(router), planned, identity);
            history.started(sharedState.now(), router, restart);
            history.flush();
            Process process = launcher.start(router);
            running.put(router, process);
            var _ = process.onExit().thenRun(() -> {
                if (running.remove(router, process)) crashed.add(router);
            });
        });
    }

    void kill(int router) {
        order(() -> {
            Process process = running.remove(router);
            if (process != null) process.destroyForcibly();
        });
    }

    void freeze(int router, boolean frozen) {
        order(() -> {
            Process process = running.get(router);
            if (process != null) Linux.freeze(process, frozen);
        });
    }

    void backUpDisks() {
        for (int router : running.keySet()) order(() -> disks.backUp(router));
    }

    Map<Integer, Process> running() {
        return running;
    }

    /** The routers that ended without being told to. */
    Set<Integer> crashed() {
        return crashed;
    }

    /** Throws if a command failed, since the run would then not follow the scenario. */
    void checkOrders() throws IOException {
        if (failure != null) throw new IOException("a router's process or disk could not be managed", failure);
    }

    @Override
    public void close() throws IOException {
        order(this::stopAll);
        thread.close();
        history.close();
    }

    /** A router writes the last of its history when its input ends. */
    private void stopAll() throws IOException, InterruptedException {
        Map<Integer, Process> last = Map.copyOf(running);
        running.clear();
        for (Process process : last.values()) process.getOutputStream().close();
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(STOP_SECONDS);
        for (Process process : last.values()) {
            process.waitFor(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
            process.destroyForcibly().waitFor();
        }
    }

    private void order(Order order) {
        thread.execute(() -> {
            try {
                order.run();
            } catch (IOException | InterruptedException | Problem | RuntimeException e) {
                failure = e;
            }
        });
    }
}
