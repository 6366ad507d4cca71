package org.hollowmere.lab.machine;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking code deterministically, in virtual time. Each {@link Fiber} has a thread, but exactly one runs at a time,
 * until it waits. It then draws the next from those that are ready, and advances the clock if none is. So nothing in a
 * simulation needs a lock.
 */
public final class Scheduler {
    /** Real time, in which a run that takes a second can only have blocked outside the scheduler. */
    private static final Duration WATCHDOG = Duration.ofMinutes(5);

    private record Timer(long at, long order, Runnable action) {}

    private final RandomGenerator random;
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::at).thenComparingLong(Timer::order));
    private final List<Fiber> ready = new ArrayList<>();
    private final List<Throwable> uncaught = new ArrayList<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private volatile @Nullable Fiber running;
    private int fibers;
    private long timersMade;
    private long now;

    public Scheduler(RandomGenerator random) {
        this.random = random;
    }

    /** Nanoseconds since the start. */
    public long now() {
        return now;
    }

    /** The action must not wait. */
    public void after(long nanos, Runnable action) {
        timers.add(new Timer(now + Math.clamp(nanos, 0, Long.MAX_VALUE / 2), timersMade++, action));
    }

    /** Time passes in which nothing runs, as if every machine were suspended. */
    public void skip(Duration duration) {
        now += duration.toNanos();
    }

    /** Runs the fibers that have been started until all have ended, and returns whatever they threw. */
    public List<Throwable> run() throws InterruptedException {
        next().resume();
        try {
            ended.get(WATCHDOG.toSeconds(), TimeUnit.SECONDS);
            return uncaught;
        } catch (ExecutionException e) {
            throw new IllegalStateException("the scheduler failed", e.getCause());
        } catch (TimeoutException _) {
            var stuck = new IllegalStateException("a task is blocked outside the scheduler");
            stuck.setStackTrace(running().stackTrace());
            throw stuck;
        }
    }

    Fiber running() {
        return requireNonNull(running);
    }

    void add(Fiber fiber) {
        fibers++;
        ready.add(fiber);
    }

    void wake(Fiber fiber) {
        ready.add(fiber);
    }

    /** Returns when the running fiber has been woken, and drawn again. */
    void yieldTurn() {
        Fiber self = running();
        Fiber next = next();
        if (next == self) return;
        next.resume();
        self.awaitTurn();
    }

    void onEnded(@Nullable Throwable failure) {
        if (failure != null) uncaught.add(failure);
        try {
            if (--fibers == 0) ended.complete(null);
            else next().resume();
        } catch (RuntimeException e) {
            ended.completeExceptionally(e);
        }
    }

    private Fiber next() {
        while (true) {
            while (ready.isEmpty()) {
                Timer timer = requireNonNull(timers.poll(), "deadlock: every task is waiting");
                now = Math.max(now, timer.at);
                timer.action.run();
            }
            Fiber fiber = ready.remove(random.nextInt(ready.size()));
            if (fiber.process().defers(fiber)) continue;
            running = fiber;
            return fiber;
        }
    }
}
