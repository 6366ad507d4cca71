package org.hollowmere.core.time;

import static org.hollowmere.core.time.Timers.NEVER;

import java.util.ArrayDeque;
import java.util.Arrays;

/** The clock, the timers (in a binary heap) and the deferred work that all scopes of one router's {@link Timers} share. */
final class TimerQueue {
    /** No turn needs this many actions, beyond a few for each one that was waiting when it began. */
    private static final int MAX_ACTIONS_PER_TURN = 100_000;

    private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();

    /**
     * Two words for each timer that is set: its deadline, and its slack and id. So moving a timer touches no other timer's object,
     * each of which would be a cache miss. The ids that are free follow the last entry.
     */
    private long[] heap = new long[0];

    // By id.
    private Timer[] timers = new Timer[0];
    private int[] positions = new int[0];

    private int size;
    long now;

    TimerQueue(long now) {
        this.now = now;
    }

    void defer(Runnable work) {
        deferred.add(work);
    }

    long run() {
        for (long left = MAX_ACTIONS_PER_TURN + 16L * (size + deferred.size()); left > 0; left--) {
            if (size > 0 && heap[0] - (heap[1] >>> Integer.SIZE) <= now) {
                Timer due = timers[(int) heap[1]];
                if (K.open() && heap[0]<=now) { String n=due.action.getClass().getName(); K.cause("timer "+n.substring(n.lastIndexOf(46)+1).replaceAll("[$].*","")); }
                remove(due);
                due.action.run();
            } else if (!deferred.isEmpty()) {
                deferred.remove().run();
            } else {
                return size > 0 ? heap[0] : NEVER;
            }
        }
        throw new IllegalStateException("a turn does not end");
    }

    long nextDeadline() {
        if (!deferred.isEmpty()) return now;
        return size > 0 ? heap[0] : NEVER;
    }

    void removeAll(Timers scope) {
        for (int id = 0; scope.timersSet > 0; id++) {
            if (timers[id] != null && timers[id].scope == scope) remove(timers[id]);
        }
    }

    long deadline(Timer timer) {
        return timer.id < 0 ? NEVER : heap[2 * positions[timer.id]];
    }

    /** It may fire so much sooner than its deadline as its slack says. */
    void schedule(Timer timer, long deadline, int slack) {
        if (timer.id < 0) {
            if (size == timers.length) grow();
            timer.id = (int) heap[2 * size + 1];
            timers[timer.id] = timer;
            positions[timer.id] = size++;
            timer.scope.timersSet++;
        }
        sift(positions[timer.id], deadline, (long) slack << Integer.SIZE | timer.id);
    }

    @SuppressWarnings("NullAway") // A free id has no timer.
    void remove(Timer timer) {
        int id = timer.id;
        assert timers[id] == timer;
        timer.id = -1;
        timer.scope.timersSet--;
        timers[id] = null;
        int last = --size;
        if (positions[id] < last) sift(positions[id], heap[2 * last], heap[2 * last + 1]);
        heap[2 * last + 1] = id;
    }

    private void grow() {
        int capacity = Math.max(16, 2 * size);
        heap = Arrays.copyOf(heap, 2 * capacity);
        timers = Arrays.copyOf(timers, capacity);
        positions = Arrays.copyOf(positions, capacity);
        for (int id = size; id < capacity; id++) heap[2 * id + 1] = id;
    }

    private void sift(int start, long deadline, long slackAndId) {
        int hole = start;
        while (true) {
            int next = (hole - 1) >> 1;
            if (hole == 0 || heap[2 * next] <= deadline) {
                next = 2 * hole + 1;
                if (next + 1 < size && heap[2 * next + 2] < heap[2 * next]) next++;
                if (next >= size || heap[2 * next] >= deadline) break;
            }
            heap[2 * hole] = heap[2 * next];
            heap[2 * hole + 1] = heap[2 * next + 1];
            positions[(int) heap[2 * hole + 1]] = hole;
            hole = next;
        }
        heap[2 * hole] = deadline;
        heap[2 * hole + 1] = slackAndId;
        positions[(int) slackAndId] = hole;
    }
}
