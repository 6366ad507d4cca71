package org.hollowmere.lab.newsroom;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "newsroom",
        description =
                "Run hosts, desks and sources under random faults in virtual time, and check all that people are told.")
public final class NewsroomSearch implements Callable<Integer> {

    private record Result(List<Log.Finding> findings, Map<String, Long> counts) {}

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: ${DEFAULT-VALUE}).")
    long firstSeed = 1;

    @Option(
            names = "--seeds",
            paramLabel = "N",
            description = "How many to run. Without it, one seed is run and all of its steps are printed.")
    int seeds;

    // Gives a shorter story that breaks the same rule. The gain was not measured. Off because it runs the seed again
    // for each step that it tries to remove. Turn it on to trace a seed that failed. The search is in
    // journal/decisions/newsroom-fault-search.md.
    @Option(names = "--shrink", description = "First remove every step that is not needed to break the same rule.")
    boolean shrink;

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        PrintWriter out = spec.commandLine().getOut();
        return (seeds > 0 ? search(out) : tell(out)) ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private boolean tell(PrintWriter out) throws IOException, InterruptedException {
        Story story = shrink ? shrunk(RandomStory.draw(firstSeed)) : RandomStory.draw(firstSeed);
        Log log = StoryRun.run(story);
        out.println(story);
        log.lines().forEach(out::println);
        return log.findings().isEmpty();
    }

    private boolean search(PrintWriter out) throws InterruptedException, ExecutionException {
        var checks = new TreeMap<String, Long>();
        var broken = new TreeMap<Rule, Integer>();
        int failed = 0;
        try (var pool = Executors.newFixedThreadPool(threads)) {
            List<Future<Result>> results = LongStream.range(firstSeed, firstSeed + seeds)
                    .mapToObj(seed -> pool.submit(() -> run(seed)))
                    .toList();
            for (int i = 0; i < seeds; i++) {
                Result result = results.get(i).get();
                result.counts.forEach((what, count) -> checks.merge(what, count, Long::sum));
                if (result.findings.isEmpty()) continue;
                Log.Finding first = result.findings.getFirst();
                failed++;
                broken.merge(first.rule(), 1, Integer::sum);
                out.printf("Seed %d: %s: %s%n", firstSeed + i, first.rule(), first.story());
            }
        }
        checks.forEach((what, count) -> out.printf("%,12d  %s%n", count, what));
        out.printf("%,d seeds from %d: %d failed%s.%n", seeds, firstSeed, failed, failed == 0 ? "" : " " + broken);
        if (failed > 0) out.println("To see why: ./hollowmere lab newsroom --shrink --seed N");
        return failed == 0;
    }

    private static Result run(long seed) throws InterruptedException {
        try {
            Log log = StoryRun.run(RandomStory.draw(seed));
            return new Result(log.findings(), log.counts());
        } catch (IOException | RuntimeException e) {
            return new Result(List.of(new Log.Finding(Rule.RUNS, "the lab itself failed: " + e)), Map.of());
        }
    }

    /** Delta debugging (Zeller and Hildebrandt): leaves out ever smaller runs of steps. */
    private static Story shrunk(Story whole) throws IOException, InterruptedException {
        List<Log.Finding> findings = StoryRun.run(whole).findings();
        if (findings.isEmpty()) return whole;
        Rule rule = findings.getFirst().rule();
        List<Step> steps = whole.steps();
        for (int size = Integer.highestOneBit(steps.size()); size > 0; size /= 2) {
            for (int end = steps.size(); end > 0; end -= size) {
                var fewer = new ArrayList<>(steps);
                fewer.subList(Math.max(0, end - size), end).clear();
                findings = StoryRun.run(whole.with(fewer)).findings();
                if (!findings.isEmpty() && findings.getFirst().rule() == rule) steps = fewer;
            }
        }
        return whole.with(steps);
    }
}
