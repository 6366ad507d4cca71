package org.hollowmere.core.garlic;

import java.util.LinkedHashMap;
import java.util.Map;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/** Solves the Hashcash puzzles that peers require, in short slices, so that no peer can block the router's thread. */
final class PowSolver {
    private static final int TRIES_AT_ONCE = 2048;
    private static final long PAUSE_MILLIS = 5;

    private final Crypto crypto;
    private final Timer next;
    /** At most one job for each session, served round robin. */
    private final LinkedHashMap<GarlicSession, Job> jobs = new LinkedHashMap<>(2);

    private record Job(Puzzle puzzle, int effort, Runnable onSolved) {}

    PowSolver(Crypto crypto, Timers timers) {
        this.crypto = crypto;
        this.next = timers.timer(this::workOnOne);
    }

    /** Replaces the session's job, which keeps its turn. {@code onSolved} may run in this call. */
    void solve(GarlicSession session, Puzzle puzzle, int effort, Runnable onSolved) {
        jobs.put(session, new Job(puzzle, effort, onSolved));
        if (!next.isSet()) workOnOne();
    }

    void forget(GarlicSession session) {
        jobs.remove(session);
    }

    private void workOnOne() {
        Map.Entry<GarlicSession, Job> first = jobs.pollFirstEntry();
        if (first == null) return;
        next.after(PAUSE_MILLIS);
        Job job = first.getValue();
        if (!first.getKey().isSolving(job.puzzle)) return;
        if (job.puzzle.search(crypto, job.effort, TRIES_AT_ONCE)) job.onSolved.run();
        else jobs.put(first.getKey(), job);
    }
}
