package org.hollowmere.core.garlic;

import java.util.LinkedHashMap;
import java.util.Map;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Solves the Hashcash puzzles that peers require. The workers do that, since any number of a router's destinations may
 * be kept at it. Each gives them one short slice at a time, so that key agreements never wait long.
 */
final class PowSolver {
    private static final int TRIES_AT_ONCE = 2048;
    private static final long SLICE_EVERY_MILLIS = 5;

    private final CryptoWorkers workers;
    private final Timer next;
    /** At most one job for each session, served round robin. */
    private final LinkedHashMap<GarlicSession, Job> jobs = new LinkedHashMap<>(2);

    private boolean working;

    private record Job(Puzzle puzzle, int effort, Runnable onSolved) {}

    PowSolver(CryptoWorkers workers, Timers timers) {
        this.workers = workers;
        this.next = timers.timer(this::workIfDue);
    }

    /** Replaces the session's job, which keeps its turn. {@code onSolved} may run in this call. */
    void solve(GarlicSession session, Puzzle puzzle, int effort, Runnable onSolved) {
        jobs.put(session, new Job(puzzle, effort, onSolved));
        workIfDue();
    }

    void forget(GarlicSession session) {
        jobs.remove(session);
    }

    private void workIfDue() {
        Map.Entry<GarlicSession, Job> first = jobs.firstEntry();
        if (first == null || working || next.isSet()) return;
        next.after(SLICE_EVERY_MILLIS);
        GarlicSession session = first.getKey();
        Job job = first.getValue();
        if (!session.isSolving(job.puzzle)) {
            jobs.remove(session);
            return;
        }
        working = true;
        workers.run(job.puzzle.search(job.effort, TRIES_AT_ONCE), progress -> {
            working = false;
            job.puzzle.onSearched(progress);
            endTurnOf(session);
            workIfDue();
        });
    }

    /** Its job may have been replaced or forgotten while the workers had the slice. */
    private void endTurnOf(GarlicSession session) {
        Job job = jobs.remove(session);
        if (job == null || !session.isSolving(job.puzzle)) return;
        if (job.puzzle.work() >= job.effort) job.onSolved.run();
        else jobs.put(session, job);
    }
}
