package org.hollowmere.lab.bench;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.node.Harness;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.text.Problem;

/** A scenario's routers as real processes behind their lines, with none of its traffic or events, and no history. */
public final class LiveNetwork implements AutoCloseable {
    /** Starting a router takes about a second of one processor. */
    private static final long START_MILLIS_PER_CORE = 1_000;

    private static final Duration JOIN_WITHIN = Duration.ofMinutes(3);
    private static final Duration POLL = Duration.ofMillis(200);

    /** The line of a planned router that is not running, for a program that has a router of its own. */
    public record Visitor(Path network, InetSocketAddress address, Harness line) {
        /** In a program that {@link LiveNetwork#visit} has started. */
        public static Visitor of(String[] args) throws IOException {
            Linux.dieWithParent();
            SharedScenarioState sharedState = SharedScenarioState.open(Path.of(args[0]));
            int router = Integer.parseInt(args[1]);
            return new Visitor(
                    Path.of(args[3]),
                    UdpSocket.addressOf(sharedState.endpoint(router)),
                    new EmulatedLine(sharedState, router, new SplittableRandom()));
        }
    }

    private final Share share;
    private final SharedScenarioState sharedState;
    private final Disks disks;
    private final Launcher launcher;
    private final RouterProcesses processes;
    private final Set<Integer> ports = new HashSet<>();

    /** It starts nothing yet. Its files are under {@code data}, until it is closed. */
    public LiveNetwork(Plan plan, Path data, List<String> jvmOptions) throws IOException, Problem {
        var hosts = new Hosts(List.of(Hosts.ownLoopback()), plan);
        Path scratch = new Share(plan, hosts, 0, 0, 0, true, true, data, data).scratch();
        share = new Share(plan, hosts, 0, System.currentTimeMillis(), 0, true, true, data, scratch);
        Disks.remove(scratch);
        PrivateFiles.createDirectories(scratch);
        sharedState = new NetworkConditions(share, List.of()).sharedState();
        disks = new Disks(share, sharedState);
        disks.writeBootstrap(
                scratch,
                plan.routers().stream()
                        .flatMap(router -> router.bootstrap().stream())
                        .distinct()
                        .toList());
        launcher = new Launcher(share, LiveRouter.class, jvmOptions);
        processes = new RouterProcesses(share, sharedState, disks, launcher);
    }

    /** These routers' files. The directory has a list of contact cards, as a testnet's does. */
    public Testnet asTestnet(List<PlannedRouter> routers) throws IOException {
        var local = new ArrayList<LocalRouter>();
        for (PlannedRouter router : routers) {
            InetSocketAddress address = UdpSocket.addressOf(sharedState.endpoint(router.index()));
            local.add(new LocalRouter(router.index(), home(router), address, router.floodfill()));
        }
        return new Testnet(share.scratch(), local);
    }

    public Path home(PlannedRouter router) {
        return share.home(router.index());
    }

    /** A router has a SOCKS proxy if this was asked before its start. */
    public InetSocketAddress socks(PlannedRouter router) throws IOException {
        return port(router, SharedScenarioState.Column.SOCKS_PORT);
    }

    /** Likewise for its SAM bridge. */
    public InetSocketAddress sam(PlannedRouter router) throws IOException {
        return port(router, SharedScenarioState.Column.SAM_PORT);
    }

    /** Returns when all have joined, and the scenario's warm-up has passed. */
    public void start(List<PlannedRouter> routers) throws IOException, InterruptedException, Problem {
        launcher.prepare();
        for (PlannedRouter router : routers.stream()
                .sorted(Comparator.comparingLong(PlannedRouter::startsAt))
                .toList()) {
            processes.start(router, router.identity(), Change.Disk.KEPT, false);
            Thread.sleep(START_MILLIS_PER_CORE / Runtime.getRuntime().availableProcessors());
        }
        Thread.sleep(share.plan().scenario().warmupMillis());
        long began = System.nanoTime();
        for (LocalRouter router : asTestnet(routers).routers()) {
            while (!router.isReady()) {
                processes.checkOrders();
                if (System.nanoTime() - began > JOIN_WITHIN.toNanos())
                    throw new Problem(
                            "Router " + router.index() + " has not joined.", "Use fewer routers, or more cores.");
                Thread.sleep(POLL);
            }
        }
    }

    /** Runs a program in the place of a router that is not running, and returns the lines that it prints. */
    public List<String> visit(PlannedRouter place, Class<?> main, List<String> jvmOptions)
            throws IOException, InterruptedException {
        Path log = Files.createDirectories(home(place)).resolve(Disks.LOG);
        Files.deleteIfExists(log);
        Process process = launcher.start(jvmOptions, main, place.index(), home(place), share.scratch());
        try {
            if (process.waitFor() != 0) throw new IOException(Files.readString(log));
            return Files.readAllLines(log);
        } finally {
            process.destroyForcibly();
        }
    }

    /** The routers that ended without being told to. */
    public Set<Integer> crashed() {
        return processes.crashed();
    }

    @Override
    public void close() throws IOException {
        processes.close();
        Disks.remove(share.scratch());
    }

    private InetSocketAddress port(PlannedRouter router, SharedScenarioState.Column column) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        while (!sharedState.is(router.index(), column)) {
            try (var free = new ServerSocket(0, 0, loopback)) {
                if (ports.add(free.getLocalPort())) sharedState.set(router.index(), column, free.getLocalPort());
            }
        }
        return new InetSocketAddress(loopback, (int) sharedState.get(router.index(), column));
    }
}
