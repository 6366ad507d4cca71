package org.hollowmere.lab.bench;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.time.Timers;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Inspector;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.UnlistedKeys;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.text.Problem;

/** One machine's share of a benchmark, from empty directories to a spooled history and empty directories again. */
final class HostRun {
    private static final int MAX_COMPLAINTS = 500;

    private final Share share;
    private final Launcher launcher;
    private final Crypto crypto = new SodiumCrypto();
    private final List<Address> addresses;
    private final UnlistedKeys unlistedKeys;

    HostRun(Share share, List<String> jvmOptions) {
        this.share = share;
        launcher = new Launcher(share, RouterProcess.class, jvmOptions);
        addresses = IntStream.range(0, share.plan().destinationCount())
                .mapToObj(
                        destination -> share.plan().destinationKeys(destination).address(crypto))
                .toList();
        Plan plan = share.plan();
        List<UnlistedKeys.Owner> unlisted = IntStream.range(0, plan.destinationCount())
                .mapToObj(destination -> new UnlistedKeys.Owner(destination, plan.hostOf(destination)))
                .filter(owner -> plan.routers().get(owner.router()).line().role() != Line.Role.RELAY)
                .toList();
        unlistedKeys = UnlistedKeys.of(unlisted, addresses, share.startAt(), share.trafficAt() + plan.end(), crypto);
    }

    /** Removes an earlier run's files, and does the slow setup before the clock starts. */
    void prepare() throws IOException, InterruptedException, Problem {
        History.clear(share.out());
        Files.deleteIfExists(share.samples());
        Disks.remove(share.scratch());
        PrivateFiles.createDirectories(share.scratch());
        launcher.prepare();
    }

    /** Returns the routers that crashed. */
    Set<Integer> play(boolean resuming) throws IOException, InterruptedException, Problem {
        boolean disksLost = Files.notExists(share.scratch());
        PrivateFiles.createDirectories(share.scratch());
        unlistedKeys.write(share.unlistedKeys());
        var conditions = new NetworkConditions(share, addresses);
        SharedScenarioState sharedState = conditions.sharedState();
        sharedState.set(SharedScenarioState.Setting.TRACED_PAIR_IN, share.tracedPairIn());
        var inspector = new Inspector(addresses);
        var routerProcesses = new RouterProcesses(share, sharedState, new Disks(share, sharedState), launcher);
        Thread meter = Thread.ofPlatform().daemon().start(new Meter(share, sharedState, routerProcesses));
        Thread machineMeter = Thread.ofPlatform().daemon().start(new MachineMeter(share, sharedState, routerProcesses));
        Thread starver =
                Thread.ofPlatform().daemon().start(new Starver(share.plan().scenario(), sharedState, routerProcesses));
        try (var history = new HistoryWriter(share.out(), "driver");
                Selector selector = Selector.open()) {
            try (routerProcesses) {
                var timers = new Timers(sharedState.now());
                var hostContext = new HostContext(
                        share, sharedState, addresses, crypto, history, timers, selector, new LinkedHashSet<>());
                var driver = new Driver(hostContext, conditions, routerProcesses);
                if (resuming) driver.resume(disksLost);
                else driver.begin();
                driver.run(inspector);
            } finally {
                starver.interrupt();
                meter.interrupt();
                machineMeter.interrupt();
                meter.join();
                machineMeter.join();
                for (SelectionKey key : selector.keys()) key.channel().close();
            }
            inspectDisks(inspector, sharedState.now(), history);
        } finally {
            Disks.remove(share.scratch());
        }
        return routerProcesses.crashed();
    }

    /** Searches every file of every router for addresses, and keeps the warnings and errors from their logs. */
    private void inspectDisks(Inspector inspector, long now, HistoryWriter history) throws IOException {
        var complaints = new ArrayList<String>();
        for (PlannedRouter router : share.routers()) {
            for (Path file : Disks.filesIn(share.home(router.index()))) {
                byte[] bytes = Files.readAllBytes(file);
                boolean isLog = file.endsWith(Disks.LOG);
                inspector.inspect(now, router.index(), isLog ? Kind.Place.LOG : Kind.Place.DISK, bytes, history);
                if (!isLog) continue;
                new String(bytes, StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> !line.contains("INFO"))
                        .limit(MAX_COMPLAINTS - complaints.size())
                        .forEach(line -> complaints.add("router " + router.index() + ": " + line));
            }
        }
        Path log = Files.write(share.out().resolve("host-" + share.host() + ".log"), complaints);
        if (!complaints.isEmpty()) System.err.println("Some routers logged warnings or errors: see " + log);
    }
}
