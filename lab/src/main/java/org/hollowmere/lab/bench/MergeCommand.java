package org.hollowmere.lab.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.hollowmere.lab.drive.FaultScheduler;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Pack;
import org.hollowmere.lab.history.Run;
import org.hollowmere.lab.report.Reports;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.ScenarioReader;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Join the histories of a benchmark's hosts, check them and write a report.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class MergeCommand implements Callable<Integer> {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Parameters(paramLabel = "PATH", arity = "1..*", description = "The hosts' .pack files, or folders that hold them.")
    private List<Path> sources;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "Where the report and the history go.")
    private Path out;

    @Option(
            names = "--faults",
            paramLabel = "FILE",
            description = "Faults of whole machines, one to a line: power_loss HOST AT, pause HOST FROM UNTIL or"
                    + " isolate HOST FROM UNTIL, in Unix seconds.")
    private @Nullable Path faults;

    @Override
    public Integer call() throws IOException, BadScenario, Problem {
        var packs = new ArrayList<Path>();
        for (Path source : sources) {
            for (Path file : Disks.filesIn(source)) if (file.toString().endsWith(Pack.SUFFIX)) packs.add(file);
        }
        return merge(packs, faults == null ? List.of() : Files.readAllLines(faults), out);
    }

    static int merge(List<Path> packs, List<String> faults, Path out) throws IOException, BadScenario, Problem {
        if (packs.isEmpty()) throw new Problem("There is no .pack file there.", "Each host leaves one in its --out.");
        Manifest run = manifestOf(packs.getFirst());
        var plan = new Plan(ScenarioReader.parse(run.scenario(), Map.of()));
        var hosts = new Hosts(run.hosts(), plan);
        var crashed = new ArrayList<Integer>();
        long packedBytes = 0;

        History.clear(out);
        try (var history = new HistoryWriter(out, "merged")) {
            FaultScheduler.introduce(plan, history, router -> router); // On a testnet each router is a subnet.
            hosts.record(history);
            OutsideFaults.record(faults, hosts, plan.routers().size(), run.trafficAt(), history);
            var schedule = new Schedule(plan);
            schedule.record(history);
            for (Path pack : oneForEachHost(packs, run, hosts)) {
                Pack.read(pack, schedule, history);
                crashed.addAll(manifestOf(pack).crashed());
                packedBytes += Files.size(pack);
            }
        }
        int destinations = plan.routers().stream()
                .limit(plan.scenario().routers())
                .mapToInt(PlannedRouter::destinations)
                .sum();
        Map<String, Number> notes =
                Map.of("hosts", hosts.count(), "routers_crashed", crashed.size(), "packed_bytes", packedBytes);
        var whole = new Run("bench", JSON.readTree(run.scenario()), destinations, false, run.replay(), notes);
        int verdict = Reports.finish(out, whole, System.out);
        if (crashed.isEmpty()) return verdict;
        System.out.println("These routers crashed: " + crashed + ". Their last output is in their hosts' .log files.");
        return ExitCode.SOFTWARE;
    }

    private static List<Path> oneForEachHost(List<Path> packs, Manifest run, Hosts hosts) throws IOException, Problem {
        var byHost = new TreeMap<Integer, Path>();
        for (Path pack : packs) {
            Manifest manifest = manifestOf(pack);
            if (!manifest.isOfSameRun(run)) {
                throw new Problem(
                        pack + " is from a different run than " + packs.getFirst() + ".",
                        "Name the files of only one run.");
            }
            byHost.put(manifest.host(), pack);
        }
        List<Integer> missing = IntStream.range(0, hosts.count())
                .filter(host -> !byHost.containsKey(host))
                .boxed()
                .toList();
        if (missing.isEmpty()) return List.copyOf(byHost.values());
        throw new Problem(
                "The histories of hosts " + missing + " are missing.",
                "A host that was interrupted packs what it has when its command is run again.");
    }

    private static Manifest manifestOf(Path pack) throws IOException {
        return JSON.readValue(Pack.label(pack), Manifest.class);
    }
}
