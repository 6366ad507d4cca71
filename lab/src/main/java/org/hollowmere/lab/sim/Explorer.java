package org.hollowmere.lab.sim;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Promise;
import org.hollowmere.lab.check.RestartCheck;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Run;
import org.hollowmere.lab.history.Scratch;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenario;

/** The fault search: many small random runs side by side, each checked against every promise. */
record Explorer(boolean standInCrypto) {
    private static final long PROGRESS_NANOS = Duration.ofSeconds(10).toNanos();

    /** A restart that takes longer keeps its promise, but shows where the next failure will come from. */
    private static final long NEAR_MISS_MILLIS = 30_000;

    /**
     * @param problems the stories of the promises that a run breaks, or of its crash
     * @param knewNoLiveKey whether it had a restart that is {@linkplain KnownKeys left out} of the other two
     */
    record Result(List<String> problems, long slowestRestartMillis, boolean knewNoLiveKey) {}

    /** Prints each failure with its seed, in the order of the seeds, and returns how many there were. */
    int search(long firstSeed, int seeds, int threads, PrintStream console, PrintStream progress)
            throws InterruptedException {
        long began = System.nanoTime();
        long shown = began;
        int failures = 0;
        int countedApart = 0;
        try (var pool = Executors.newFixedThreadPool(threads)) {
            List<Future<Result>> results = LongStream.range(firstSeed, firstSeed + seeds)
                    .mapToObj(seed -> pool.submit(() -> run(RandomScenario.draw(seed))))
                    .toList();
            for (int done = 0; done < seeds; done++) {
                Result result = outcome(results.get(done));
                List<String> problems = result.problems();
                if (problems.isEmpty() && result.slowestRestartMillis() > NEAR_MISS_MILLIS) {
                    console.printf(
                            "Near miss in seed %d: a restart took %.1f s.%n",
                            firstSeed + done, result.slowestRestartMillis() / 1000.0);
                }
                if (result.knewNoLiveKey()) {
                    countedApart++;
                    console.printf("Counted apart, seed %d: a restarted router knew no live key.%n", firstSeed + done);
                }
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
        console.printf(
                "%,d seeds explored from %d: %d failed, and %d were counted apart.%n",
                seeds, firstSeed, failures, countedApart);
        return failures;
    }

    Result run(Scenario scenario) throws IOException, InterruptedException {
        var plan = new Plan(scenario);
        Settings settings = RandomScenario.settings(scenario.seed(), standInCrypto);
        var boots = new ArrayList<Boot>();
        try (var scratch = new Scratch()) {
            Path out = scratch.resolve("run");
            Run run = Simulation.run(plan, settings, out, replay(scenario.seed()), (simulation, now) -> {
                if (now > plan.end()) boots.addAll(simulation.boots());
            });
            var checker = new Checker(History.seal(out, run));
            return judge(checker.judge(_ -> {}), new KnownKeys(plan, settings.newCrypto(), checker.timeline(), boots));
        } catch (RouterCrash crash) {
            return new Result(List.of(crash.toString()), 0, false);
        }
    }

    private static Result judge(Checker.Verdict verdict, KnownKeys keys) {
        List<String> problems = new ArrayList<>();
        for (var violation : verdict.findings().stories()) {
            if (violation.promise() == Promise.RESTART) continue;
            problems.add(Kind.code(violation.promise()) + ". " + violation.story());
        }
        long slowest = 0;
        boolean knewNoLiveKey = false;
        for (RestartCheck.Restart restart : verdict.restarts()) {
            if (keys.areAllDead(restart.router(), restart.at())) {
                knewNoLiveKey = true;
                continue;
            }
            slowest = Math.max(slowest, restart.tookMillis());
            if (restart.tookMillis() > RestartCheck.LIMIT_MS) problems.add(story(restart));
        }
        return new Result(problems, slowest, knewNoLiveKey);
    }

    private static String story(RestartCheck.Restart restart) {
        String reached = restart.tookMillis() == Timeline.NEVER
                ? "never reached"
                : "reached after " + restart.tookMillis() / 1000.0 + " s";
        return "restart. Router %d restarted at %s s, and was %s."
                .formatted(restart.router(), restart.at() / 1000.0, reached);
    }

    String replay(long seed) {
        return "./hollowmere sim --explore --seed " + seed + (standInCrypto ? "" : " --crypto real")
                + " --out out/explore-" + seed;
    }

    private static Result outcome(Future<Result> result) throws InterruptedException {
        try {
            return result.get();
        } catch (ExecutionException e) {
            return new Result(List.of("the lab itself failed: " + e.getCause()), 0, false);
        }
    }
}
