package org.hollowmere.lab.sim;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Run;
import org.hollowmere.lab.scenario.Plan;

/** The fault search: many small random runs side by side, each checked against every promise. */
record Explorer(boolean standInCrypto) {
    private static final long PROGRESS_NANOS = Duration.ofSeconds(10).toNanos();

    /** A restart that takes longer keeps its promise, but shows where the next failure will come from. */
    private static final long NEAR_MISS_MILLIS = 30_000;

    /** {@code problems} are the stories of the promises that a seed breaks, or of its crash. */
    record Result(List<String> problems, long slowestRestartMillis) {}

    /** Prints each failure with its seed, in the order of the seeds, and returns how many there were. */
    int search(long firstSeed, int seeds, int threads, PrintStream console, PrintStream progress)
            throws InterruptedException {
        long began = System.nanoTime();
        long shown = began;
        int failures = 0;
        List<Long> nearMisses = new ArrayList<>();
        try (var pool = Executors.newFixedThreadPool(threads)) {
            List<Future<Result>> results = LongStream.range(firstSeed, firstSeed + seeds)
                    .mapToObj(seed -> pool.submit(() -> run(seed)))
                    .toList();
            for (int done = 0; done < seeds; done++) {
                Result result = outcome(results.get(done));
                List<String> problems = result.problems();
                if (problems.isEmpty() && result.slowestRestartMillis() > NEAR_MISS_MILLIS)
                    nearMisses.add(firstSeed + done);
                if (!problems.isEmpty()) {
                    failures++;
                    console.printf(
                            "Seed %d: %s%n  %s%n", firstSeed + done, problems.getFirst(), replay(firstSeed + done));
                }
                if (System.nanoTime() - shown < PROGRESS_NANOS) continue;
                shown = System.nanoTime();
                var left = Duration.ofNanos((shown - began) / (done + 1) * (seeds - done - 1));
                progress.printf(
                        "%,d of %,d seeds, %d failed, %d:%02d left%n",
                        done + 1, seeds, failures, left.toMinutes(), left.toSecondsPart());
            }
        }
        if (!nearMisses.isEmpty())
            console.printf(
                    "A restart took over %d s, but was in time, in seeds %s.%n", NEAR_MISS_MILLIS / 1000, nearMisses);
        console.printf("%,d seeds explored from %d, and %d failed.%n", seeds, firstSeed, failures);
        return failures;
    }

    Result run(long seed) throws IOException, InterruptedException {
        Path scratch = Files.createTempDirectory("hollowmere-explore-");
        try {
            var plan = new Plan(RandomScenario.draw(seed));
            Run run = Simulation.run(plan, RandomScenario.settings(seed, standInCrypto), scratch, replay(seed));
            Checker.Verdict verdict = new Checker(History.seal(scratch, run)).judge(_ -> {});
            List<String> problems = new ArrayList<>();
            for (var violation : verdict.findings().stories()) {
                problems.add(Kind.code(violation.promise()) + ". " + violation.story());
            }
            return new Result(problems, verdict.restartMillis().stream().reduce(0L, Math::max));
        } catch (RouterCrash crash) {
            return new Result(List.of(crash.toString()), 0);
        } finally {
            try (var files = Files.walk(scratch)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(file);
            }
        }
    }

    String replay(long seed) {
        return "./hollowmere sim --explore --seed " + seed + (standInCrypto ? "" : " --crypto real")
                + " --out out/explore-" + seed;
    }

    private static Result outcome(Future<Result> result) throws InterruptedException {
        try {
            return result.get();
        } catch (ExecutionException e) {
            return new Result(List.of("the lab itself failed: " + e.getCause()), 0);
        }
    }
}
