package org.hollowmere.lab.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import org.hollowmere.lab.bench.LiveNetwork;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.ScenarioOptions;
import org.hollowmere.lab.scenario.SeededRandom;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "transfers",
        sortOptions = false,
        description = {
            "Time transfers through every interface, check each byte, and print each time beside its bound.",
            "Exits with 1 if any fails."
        })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class TransfersCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "The network, such as scenarios/transfers/internet.json.")
    private Path file;

    @Option(
            names = "--via",
            split = ",",
            paramLabel = "NAME",
            description = "Some of ${COMPLETION-CANDIDATES} (default: all).")
    private Set<Via> vias = EnumSet.allOf(Via.class);

    @Option(
            names = "--sizes",
            split = ",",
            paramLabel = "SIZE",
            description = "The transfers' sizes (default: 100kB,1MiB,20MB).")
    private List<String> sizes = List.of("100kB", "1MiB", "20MB");

    @Option(names = "--line", paramLabel = "NAME", description = "The senders' line (default: the scenario's last).")
    private @Nullable String line;

    @Option(names = "--pairs", paramLabel = "N", description = "How many random pairs make each transfer (default: 5).")
    private int pairs = 5;

    @Option(names = "--limit", paramLabel = "S", description = "A transfer that takes longer fails (default: 600).")
    private int limitSeconds = 600;

    // Needs one core, and gives the same times for the same seed. Off because it leaves out the interfaces and the
    // processor. Turn it on to compare designs in the core. See journal/decisions/fast-transfers.md.
    @Option(
            names = "--simulated",
            description = "Time the stream beneath the interfaces, in virtual time, with a chat beside it.")
    private boolean simulated;

    @Option(
            names = "--message",
            paramLabel = "SIZE",
            description = "With --simulated: the size of its messages (default: 1MiB).")
    private String message = "1MiB";

    @Option(names = "--jvm", paramLabel = "OPTION", description = "A further option for the routers' JVMs.")
    private List<String> jvmOptions = new ArrayList<>();

    @Mixin
    private ScenarioOptions options;

    @Override
    public Integer call() throws BadScenario, IOException, InterruptedException, Problem {
        if (pairs < 1 || limitSeconds < 1) throw usage("--pairs and --limit must be at least 1");
        int messageBytes = SizeArguments.ofMessage(message, spec);
        if (!simulated && Files.notExists(Path.of("/proc/self"))) throw usage("Without --simulated, this needs Linux");
        List<Payload> payloads = sizes.stream()
                .map(size -> new Payload(SizeArguments.bytesIn(size, spec)))
                .toList();
        var plan = new Plan(options.read(file));
        Cast cast = Cast.draw(plan, Cast.lineOrLast(plan, line), pairs);
        var table = new Table(spec.commandLine().getOut());
        var limit = Duration.ofSeconds(limitSeconds);
        if (simulated) {
            RandomGenerator random = new SeededRandom(plan.scenario().seed()).stream("transfers", 0);
            new SimulatedTransfers(cast, payloads, messageBytes, limit, table, random).playToEnd(plan, "transfers");
        } else {
            runProcesses(plan, cast, payloads, limit, table);
        }
        return table.anyFailed() ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private void runProcesses(Plan plan, Cast cast, List<Payload> payloads, Duration limit, Table table)
            throws IOException, InterruptedException, Problem {
        Path scratch = Files.createTempDirectory("transfers");
        scratch.toFile().deleteOnExit();
        try (var network = new LiveNetwork(plan, scratch, jvmOptions)) {
            new RealTransfers(network, cast, vias, limit, table).run(plan, payloads);
            if (!network.crashed().isEmpty())
                throw new Problem("These routers crashed: " + network.crashed() + ".", "The times cannot be trusted.");
        }
    }

    private ParameterException usage(String problem) {
        return new ParameterException(spec.commandLine(), problem);
    }
}
