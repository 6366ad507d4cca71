package org.hollowmere.lab.faults;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Runs drawn stories, and shrinks one that breaks a rule.
 *
 * @param <S> a step of a story
 */
public record Search<S>(LongFunction<List<S>> draw, Runner<S> runner) {
    /** Takes the steps in the world that the seed gives. */
    @FunctionalInterface
    public interface Runner<S> {
        Log run(long seed, List<S> steps) throws IOException, InterruptedException;
    }

    public record Result(List<Log.Finding> findings, Map<String, Long> counts) {}

    /** Tells the story of a seed. One that is drawn as it is told has no steps to shrink, and needs only this. */
    @FunctionalInterface
    public interface Trial {
        Result run(long seed) throws Exception;
    }

    public int run(long firstSeed, int seeds, int threads, PrintWriter out)
            throws InterruptedException, ExecutionException {
        return run(this::run, firstSeed, seeds, threads, out);
    }

    /** Prints each seed that fails, and how often each rule was tested. Returns how many failed. */
    public static int run(Trial trial, long firstSeed, int seeds, int threads, PrintWriter out)
            throws InterruptedException, ExecutionException {
        var checks = new TreeMap<String, Long>();
        var broken = new TreeMap<String, Integer>();
        int failed = 0;
        try (var pool = Executors.newFixedThreadPool(threads)) {
            List<Future<Result>> results = LongStream.range(firstSeed, firstSeed + seeds)
                    .mapToObj(seed -> pool.submit(() -> trial.run(seed)))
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
        return failed;
    }

    /** Delta debugging (Zeller and Hildebrandt): leaves out ever smaller runs of steps, while the same rule is broken. */
    public List<S> shrunk(long seed) throws IOException, InterruptedException {
        List<S> steps = draw.apply(seed);
        List<Log.Finding> findings = runner.run(seed, steps).findings();
        if (findings.isEmpty()) return steps;
        String rule = findings.getFirst().rule();
        for (int size = Integer.highestOneBit(steps.size()); size > 0; size /= 2) {
            for (int end = steps.size(); end > 0; end -= size) {
                var fewer = new ArrayList<>(steps);
                fewer.subList(Math.max(0, end - size), end).clear();
                findings = runner.run(seed, fewer).findings();
                if (!findings.isEmpty() && findings.getFirst().rule().equals(rule)) steps = fewer;
            }
        }
        return steps;
    }

    private Result run(long seed) throws InterruptedException {
        try {
            Log log = runner.run(seed, draw.apply(seed));
            return new Result(log.findings(), log.counts());
        } catch (IOException | RuntimeException e) {
            return new Result(List.of(new Log.Finding("RUNS", "the lab itself failed: " + e)), Map.of());
        }
    }
}
