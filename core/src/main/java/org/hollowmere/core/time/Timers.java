package org.hollowmere.core.time;

import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * One router's monotonic clock, which its driver advances, and its timers, in a binary heap. It also holds the work
 * that is deferred to the end of the current turn (event-loop iteration), so that several inputs can share one packet.
 */
public final class Timers {
    public static final long NEVER = Long.MAX_VALUE;

    /** No turn needs this many actions, beyond a few for each one that was waiting when it began. */
    private static final int MAX_ACTIONS_PER_TURN = 100_000;

    private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
    private Timer[] heap = new Timer[16];
    private long[] deadlines = new long[16];
    private int size;
    private long now;

    public Timers(long now) {
        this.now = now;
    }

    public long now() {
        return now;
    }

    /** Creates a reusable timer that is not yet set. */
    public Timer timer(Runnable action) {
        return new Timer(this, action);
    }

    public Timer after(long delay, Runnable action) {
        Timer timer = timer(action);
        timer.after(delay);
        return timer;
    }

    /** Runs {@code work} before this turn ends, after everything deferred earlier. */
    public void defer(Runnable work) {
        deferred.add(work);
    }

    public void advance(long time) {
        now = Math.max(now, time);
    }

    /**
     * Ends the turn: runs due timers and deferred work, and returns the next timer's deadline.
     *
     * @throws IllegalStateException if actions keep making each other due. A router that stops can be restarted, and
     *     one that spins cannot.
     */
    public long run() {
        for (long left = MAX_ACTIONS_PER_TURN + 16L * (size + deferred.size()); left > 0; left--) {
            if (size > 0 && deadlines[0] - heap[0].slack <= now) {
                Timer due = heap[0];
                remove(due);
                due.action.run();
            } else if (!deferred.isEmpty()) {
                deferred.remove().run();
            } else {
                return size > 0 ? deadlines[0] : NEVER;
            }
        }
        throw new IllegalStateException("a turn does not end");
    }

    /** When {@link #run} next has something to do. */
    public long nextDeadline() {
        if (!deferred.isEmpty()) return now;
        return size > 0 ? deadlines[0] : NEVER;
    }

    long deadline(Timer timer) {
        return timer.index < 0 ? NEVER : deadlines[timer.index];
    }

    void schedule(Timer timer, long deadline) {
        if (timer.index < 0) {
            if (size == heap.length) {
                heap = Arrays.copyOf(heap, 2 * size);
                deadlines = Arrays.copyOf(deadlines, 2 * size);
            }
            timer.index = size++;
        }
        sift(timer.index, timer, deadline);
    }

    @SuppressWarnings("NullAway") // Slots past the size are empty.
    void remove(Timer timer) {
        int hole = timer.index;
        if (hole < 0) return;
        assert heap[hole] == timer;
        timer.index = -1;
        Timer last = heap[--size];
        heap[size] = null;
        if (hole < size) sift(hole, last, deadlines[size]);
    }

    private void sift(int start, Timer timer, long deadline) {
        int hole = start;
        while (hole > 0 && deadlines[(hole - 1) / 2] > deadline) hole = fill(hole, (hole - 1) / 2);
        for (int child = 2 * hole + 1; child < size; child = 2 * hole + 1) {
            if (child + 1 < size && deadlines[child + 1] < deadlines[child]) child++;
            if (deadlines[child] >= deadline) break;
            hole = fill(hole, child);
        }
        heap[hole] = timer;
        deadlines[hole] = deadline;
        timer.index = hole;
    }

    private int fill(int hole, int from) {
        heap[hole] = heap[from];
        deadlines[hole] = deadlines[from];
        heap[hole].index = hole;
        return from;
    }
}
