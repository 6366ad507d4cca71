package org.hollowmere.lab.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.hollowmere.lab.history.Pack;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.ScenarioOptions;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        sortOptions = false,
        description = "Run a scenario with one process for each router, check every promise and write a report.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class BenchCommand implements Callable<Integer> {
    /** Starting a router and forming its first tunnels takes about a second of one processor. */
    private static final long RAMP_MILLIS_PER_ROUTER_AND_CORE = 2_000;

    private static final long RAMP_MILLIS_ON_MANY_HOSTS = 30_000;

    static final class ManyHosts {
        @Option(
                names = "--hosts",
                required = true,
                paramLabel = "FILE",
                description = "One host to a line: a name or an IPv4 address, then perhaps a region.")
        Path file;

        @Option(names = "--host-index", required = true, paramLabel = "I", description = "This host's line, from 0.")
        int index;

        @Option(
                names = "--start-at",
                required = true,
                paramLabel = "UNIX_S",
                description = "When all hosts start their routers. A host that is started later rejoins the run.")
        long startAt;

        // Keeps the scenario's delay from being added twice. Off because a plain network adds none. Turn it on where
        // the network between hosts supplies it. See journal/measurements/real-machines.md.
        @Option(names = "--no-delay", description = "The network between hosts adds the scenario's delay itself.")
        boolean noDelay;

        // Keeps the scenario's loss from being added twice. Off because a plain network adds none. Turn it on where the
        // network between hosts supplies it. See journal/measurements/real-machines.md.
        @Option(names = "--no-loss", description = "The network between hosts adds the scenario's loss itself.")
        boolean noLoss;
    }

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "A scenario file; see scenarios/FORMAT.md.")
    private Path file;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "Where the report and the history go.")
    private Path out;

    @Mixin
    private ScenarioOptions options;

    @Option(names = "--data", paramLabel = "DIR", description = "Where the routers' disks go (default: under --out).")
    private @Nullable Path data;

    @Option(
            names = "--ramp",
            paramLabel = "S",
            description = "Spread the routers' starts over S seconds before the warm-up.")
    private @Nullable Integer rampSeconds;

    @Option(names = "--jvm", paramLabel = "OPTION", description = "A further option for the routers' JVMs.")
    private List<String> jvmOptions = new ArrayList<>();

    @Option(names = "--trace", description = "Record every datagram and notice, for `lab why`.")
    private boolean trace;

    @ArgGroup(exclusive = false, heading = "%nOn several machines; `lab merge` then joins their histories:%n")
    private @Nullable ManyHosts many;

    @Override
    public Integer call() throws BadScenario, IOException, InterruptedException, Problem {
        if (Files.notExists(Path.of("/proc/self/smaps_rollup"))) throw usage("bench needs Linux; sim runs anywhere");
        if (rampSeconds != null && rampSeconds < 0) throw usage("--ramp cannot be negative");
        var plan = new Plan(options.read(file));
        if (plan.scenario().traffic().sam())
            throw usage("Only sim takes traffic.sam; bench uses the application socket");
        if (plan.scenario().network().lines().stream().anyMatch(Line::sleeps))
            throw usage("Only sim takes the role sleeper, since bench runs no mail hosts");
        if (plan.scenario().traffic().hotSlots() > 1) throw usage("Only sim takes traffic.hot_slots");
        if (plan.scenario().events().stream().anyMatch(event -> event.onset() instanceof Change.Slow))
            throw usage("Only sim takes the event `slow`");
        if (plan.scenario().bursts().stream().anyMatch(burst -> burst.readMillis() > 0))
            throw usage("Only sim takes a burst's read_ms");
        if (trace) jvmOptions.add("-D" + BenchHarness.TRACE + "=true");
        Files.createDirectories(out);
        return many == null ? runAlone(plan) : runShare(plan, many);
    }

    private int runAlone(Plan plan) throws BadScenario, IOException, InterruptedException, Problem {
        List<String> lines = List.of(Hosts.ownLoopback());
        var hosts = new Hosts(lines, plan);
        long ramp = ramp(RAMP_MILLIS_PER_ROUTER_AND_CORE
                * plan.scenario().routers()
                / Runtime.getRuntime().availableProcessors());
        new HostRun(new Share(plan, hosts, 0, 0, ramp, true, true, data(), out), jvmOptions).prepare();
        var share = new Share(plan, hosts, 0, System.currentTimeMillis(), ramp, true, true, data(), out);
        Path pack = pack(share, lines, new HostRun(share, jvmOptions).play(false));
        int verdict = MergeCommand.merge(List.of(pack), List.of(), out);
        Files.delete(pack);
        return verdict;
    }

    private int runShare(Plan plan, ManyHosts where) throws IOException, InterruptedException, Problem {
        List<String> lines = Files.readAllLines(where.file);
        var hosts = new Hosts(lines, plan);
        if (where.index < 0 || where.index >= hosts.count()) throw usage("--host-index is not a line of --hosts");
        if (hosts.count() > 1 && !plan.lateEvents().isEmpty()) {
            throw usage("Hosts do not communicate, so they cannot agree on who the hot_floodfills are");
        }
        long startAt = 1000 * where.startAt;
        long ramp = ramp(RAMP_MILLIS_ON_MANY_HOSTS);
        var share = new Share(plan, hosts, where.index, startAt, ramp, !where.noDelay, !where.noLoss, data(), out);
        var run = new HostRun(share, jvmOptions);
        // While the routers are still being launched, a machine that starts late needs no recovery.
        boolean resuming = System.currentTimeMillis() > startAt + ramp;
        if (!resuming) {
            Files.deleteIfExists(packFile(share));
            run.prepare();
        }
        if (Files.notExists(packFile(share))) pack(share, lines, run.play(resuming));
        System.out.println("This host's history is " + packFile(share));
        return ExitCode.OK;
    }

    private Path pack(Share share, List<String> hosts, Set<Integer> crashed) throws IOException {
        String replay = "./hollowmere bench " + options.arguments(file) + " --out " + out;
        var manifest = new Manifest(
                share.plan().scenario().json(), hosts, share.trafficAt(), replay, share.host(), List.copyOf(crashed));
        Pack.write(out, new ObjectMapper().writeValueAsString(manifest), new Schedule(share.plan()), packFile(share));
        return packFile(share);
    }

    private Path packFile(Share share) {
        return out.resolve("host-" + share.host() + Pack.SUFFIX);
    }

    private long ramp(long byDefault) {
        return rampSeconds == null ? byDefault : 1000L * rampSeconds;
    }

    private Path data() {
        return data == null ? out : data;
    }

    private ParameterException usage(String problem) {
        return new ParameterException(spec.commandLine(), problem);
    }
}
