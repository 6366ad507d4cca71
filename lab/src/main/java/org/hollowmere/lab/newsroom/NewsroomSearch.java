package org.hollowmere.lab.newsroom;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.faults.Search;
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
    private final Search<Step> search = new Search<>(
            seed -> draw(seed).steps(), (seed, steps) -> StoryRun.run(draw(seed).with(steps)));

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

    // Gives a shorter story that breaks the same rule. Off because it runs the seed again for each step that it tries
    // to remove. Turn it on to trace a seed that failed. The search is in journal/decisions/newsroom-fault-search.md.
    @Option(names = "--shrink", description = "First remove every step that is not needed to break the same rule.")
    boolean shrink;

    // Finds what goes wrong when a step comes days or years after the last. Off because it changes each seed's story.
    // Turn it on for a second batch. See journal/decisions/newsroom-absences.md.
    @Option(names = "--absences", description = "Let days to years pass between some steps, and during uploads.")
    boolean absences;

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        PrintWriter out = spec.commandLine().getOut();
        return (seeds > 0 ? search(out) : tell(out)) ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private Story draw(long seed) {
        return absences ? RandomStory.drawWithAbsences(seed) : RandomStory.draw(seed);
    }

    private boolean tell(PrintWriter out) throws IOException, InterruptedException {
        Story drawn = draw(firstSeed);
        Story story = shrink ? drawn.with(search.shrunk(firstSeed)) : drawn;
        Log log = StoryRun.run(story);
        out.println(story);
        log.lines().forEach(out::println);
        return log.findings().isEmpty();
    }

    private boolean search(PrintWriter out) throws InterruptedException, ExecutionException {
        int failed = search.run(firstSeed, seeds, threads, out);
        if (failed > 0)
            out.println("To see why: ./hollowmere lab newsroom --shrink --seed N" + (absences ? " --absences" : ""));
        return failed == 0;
    }
}
