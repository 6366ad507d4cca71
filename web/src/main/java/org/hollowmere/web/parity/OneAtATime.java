package org.hollowmere.web.parity;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Argon2id;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.store.platform.Disk;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Task;

/** Runs one task at a time in virtual time. The lab's platform does too, but with far more than a tab can compile. */
final class OneAtATime implements Platform {
    private static final class Waiter {
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        CompletableFuture<?> awaited = CompletableFuture.completedFuture(true);
        long untilNanos;
        boolean interrupted;
    }

    private final RandomGenerator random = new Seeded();
    private final List<Waiter> waiting = new ArrayList<>();
    private final CompletableFuture<String> result = new CompletableFuture<>();
    private final long beganAt;
    private Waiter running = new Waiter();
    private long nanos;

    private OneAtATime(long beganAt) {
        this.beganAt = beganAt;
    }

    /** Tasks that still wait when it has ended never run again. */
    static String run(long beganAt, Callable<String> work) {
        var platform = new OneAtATime(beganAt);
        var _ = platform.start(() -> {
            try {
                platform.result.complete(work.call());
            } catch (Exception e) {
                platform.result.completeExceptionally(e);
            }
        });
        platform.passTheTurn();
        return platform.result.join();
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long wallClock() {
        return beganAt + nanos / 1_000_000;
    }

    @Override
    public Task start(Runnable work) {
        var task = new Waiter();
        waiting.add(task);
        Thread.startVirtualThread(() -> ScopedValue.where(SIMULATED, this).run(() -> {
            task.turn.join();
            try {
                work.run();
            } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
            passTheTurn();
        }));
        return () -> task.interrupted = true;
    }

    @Override
    public Task startComputing(Runnable work) {
        return start(work);
    }

    @Override
    public int cores() {
        return 2;
    }

    @Override
    public void sleep(Duration duration) throws InterruptedException {
        await(new CompletableFuture<>(), duration);
    }

    @Override
    public <T> T get(CompletableFuture<T> future, Duration timeout)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (!future.isDone()) await(future, timeout);
        return future.get(0, TimeUnit.MILLISECONDS);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Crypto crypto() {
        return new SodiumCrypto();
    }

    @Override
    public byte[] argon2id(Argon2id cost, byte[] password, byte[] salt) {
        return cost.hash(password, salt);
    }

    @Override
    public Disk disk() {
        throw new UnsupportedOperationException("a source has no disk");
    }

    private void await(CompletableFuture<?> future, Duration timeout) throws InterruptedException {
        Waiter self = running;
        var turn = new CompletableFuture<Boolean>();
        self.turn = turn;
        self.awaited = future;
        self.untilNanos = nanos + timeout.toNanos();
        self.interrupted |= Thread.interrupted();
        waiting.add(self);
        passTheTurn();
        turn.join();
        if (!self.interrupted) return;
        self.interrupted = false;
        throw new InterruptedException();
    }

    /** To the task that is due first, and among those to the one that has waited longest. */
    private void passTheTurn() {
        if (result.isDone()) return;
        running = waiting.stream()
                .sorted(Comparator.comparingLong(this::dueAt))
                .findFirst()
                .orElseThrow();
        waiting.remove(running);
        nanos = dueAt(running);
        running.turn.complete(true);
    }

    private long dueAt(Waiter task) {
        return task.interrupted || task.awaited.isDone() ? nanos : Math.max(nanos, task.untilNanos);
    }
}
