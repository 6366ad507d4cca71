package org.hollowmere.lab.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.hollowmere.daemon.testnet.TestnetMailHosts;
import org.hollowmere.lab.bench.LiveNetwork;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Floor;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.ScenarioOptions;
import org.hollowmere.store.group.Seating;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drops",
        sortOptions = false,
        description = "Have strangers on real routers write to drops, and print how long storing and pushing take.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class DropsCommand implements Callable<Integer> {
    private static final int OWNERS = 6;

    @Parameters(
            paramLabel = "SCENARIO",
            description =
                    "The network, such as scenarios/transfers/wakes.json. The routers of its three hot destinations are the hosts.")
    private Path file;

    @Option(
            names = "--conversations",
            paramLabel = "N",
            description = "Of each router, one after another (default: 4).")
    private int conversations = 4;

    @Mixin
    private ScenarioOptions options;

    @Override
    public Integer call() throws BadScenario, IOException, InterruptedException, Problem {
        var plan = new Plan(options.read(file));
        List<PlannedRouter> routers = plan.routers().stream()
                .limit(plan.scenario().routers())
                .filter(it -> !it.line().sleeps())
                .toList();
        List<PlannedRouter> hosts = routers.stream().filter(PlannedRouter::hot).toList();
        if (hosts.size() != Seating.SEATS || conversations < 1)
            throw new Problem(
                    "There is nothing to measure.", "Give it three hot destinations, and at least one conversation.");
        Path scratch = Files.createTempDirectory("drops");
        scratch.toFile().deleteOnExit();
        try (var network = new LiveNetwork(plan, scratch, List.of());
                var talk = new DropConversations()) {
            var group = new TestnetMailHosts(network.asTestnet(hosts));
            group.plan();
            network.start(routers);
            group.open();
            List<Path> homes = routers.reversed().stream()
                    .filter(it -> !it.hot())
                    .map(network::home)
                    .toList();
            talk.run(homes.stream().limit(OWNERS).toList(), Files.readString(group.token()), homes, conversations);
            Floor floor = Floor.of(plan.scenario());
            System.out.printf(
                    "the floor of a further message: p50 %d, p99 %d ms%n",
                    floor.followUp().p50(), floor.followUp().p99());
            talk.waits()
                    .forEach((what, waits) -> System.out.printf(
                            "%s: %d messages, p50 %.0f, p90 %.0f, p99 %.0f ms%n",
                            what,
                            waits.size(),
                            Table.percentile(waits, 50),
                            Table.percentile(waits, 90),
                            Table.percentile(waits, 99)));
        }
        return ExitCode.OK;
    }
}
