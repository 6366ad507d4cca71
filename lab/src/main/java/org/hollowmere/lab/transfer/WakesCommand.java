package org.hollowmere.lab.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.hollowmere.daemon.testnet.TestnetMailHosts;
import org.hollowmere.lab.bench.LiveNetwork;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.ScenarioOptions;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "wakes",
        sortOptions = false,
        description =
                "Leave mail for real devices that sleep, wake them, and print the time and the traffic of their calls.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class WakesCommand implements Callable<Integer> {
    private static final int HOSTS = 3;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "The network, such as scenarios/transfers/wakes.json.")
    private Path file;

    @Option(
            names = "--messages",
            split = ",",
            paramLabel = "N",
            description = "How many wait at each call (default: 0,100).")
    private List<Integer> counts = List.of(0, 100);

    @Option(
            names = "--calls",
            paramLabel = "N",
            description = "The calls of each device, for each of those (default: 5).")
    private int calls = 5;

    @Mixin
    private ScenarioOptions options;

    @Override
    public Integer call() throws BadScenario, IOException, InterruptedException, Problem {
        if (calls < 1 || counts.stream().anyMatch(count -> count < 0))
            throw usage("--calls must be at least 1, and --messages at least 0");
        var plan = new Plan(options.read(file));
        List<PlannedRouter> routers = plan.routers().subList(0, plan.scenario().routers());
        List<PlannedRouter> hosts = routers.stream().filter(PlannedRouter::hot).toList();
        if (hosts.size() != HOSTS
                || routers.stream().noneMatch(router -> router.line().sleeps()))
            throw usage(
                    "The scenario needs a sleeper, and three hot destinations, whose routers become the mail hosts");
        Path scratch = Files.createTempDirectory("wakes");
        scratch.toFile().deleteOnExit();
        try (var network = new LiveNetwork(plan, scratch, List.of())) {
            var group = new TestnetMailHosts(network.asTestnet(hosts));
            group.plan();
            network.start(routers);
            group.open();
            print(measure(network, routers, Files.readString(group.token()).strip()));
        }
        return ExitCode.OK;
    }

    private List<Sleeper.Call> measure(LiveNetwork network, List<PlannedRouter> routers, String token)
            throws InterruptedException, Problem {
        List<PlannedRouter> senders = routers.reversed().stream()
                .filter(router -> !router.line().sleeps())
                .toList();
        var devices = new ArrayList<Callable<List<Sleeper.Call>>>();
        for (PlannedRouter router : routers) {
            if (!router.line().sleeps()) continue;
            Path sender = network.home(senders.get(devices.size() % senders.size()));
            devices.add(() -> Sleeper.measure(network.home(router), sender, token, counts, calls));
        }
        var all = new ArrayList<Sleeper.Call>();
        try (var threads = Executors.newCachedThreadPool()) {
            for (Future<List<Sleeper.Call>> device : threads.invokeAll(devices)) all.addAll(device.get());
        } catch (ExecutionException e) {
            throw new Problem("A call failed: " + e.getCause() + ".", "Use fewer routers, or more cores.");
        }
        return all;
    }

    private void print(List<Sleeper.Call> all) {
        for (int count : counts) {
            List<Sleeper.Call> same =
                    all.stream().filter(call -> call.messages() == count).toList();
            var line = new StringBuilder("%d calls with %d messages:".formatted(same.size(), count));
            if (count > 0) line.append(figures("seconds until the last", same, Sleeper.Call::secondsToMail));
            line.append(figures("seconds awake", same, Sleeper.Call::secondsAwake));
            line.append(figures("kB", same, call -> call.bytes() / 1e3));
            spec.commandLine().getOut().println(line);
        }
    }

    private static String figures(String name, List<Sleeper.Call> calls, Function<Sleeper.Call, Double> figure) {
        List<Double> values = calls.stream().map(figure).toList();
        return "%n  %s: p50 %.2f, p90 %.2f, p99 %.2f"
                .formatted(
                        name, Table.percentile(values, 50), Table.percentile(values, 90), Table.percentile(values, 99));
    }

    private ParameterException usage(String message) {
        return new ParameterException(spec.commandLine(), message);
    }
}
