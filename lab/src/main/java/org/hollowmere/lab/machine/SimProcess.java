package org.hollowmere.lab.machine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Argon2id;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.lab.sim.StandInCrypto;
import org.hollowmere.store.platform.Disk;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Task;
import org.jspecify.annotations.Nullable;

/** One run of a program on a {@link SimMachine}. It can be paused and killed. */
public final class SimProcess implements Platform {
    /** What one try at a proof of work takes on a laptop. */
    private static final Duration HASH_TIME = Duration.ofMillis(3);

    /** Unwinds the tasks of a killed process. They can no longer wait, send or use the disk. */
    static final class Killed extends Error {
        private static final long serialVersionUID = 1;

        Killed() {
            super(null, null, false, false);
        }
    }

    private final Scheduler scheduler;
    private final SimMachine machine;
    private final RandomGenerator random;
    private final Crypto crypto = new StandInCrypto();
    private final Set<Fiber> fibers = new LinkedHashSet<>();
    private final List<Fiber> deferred = new ArrayList<>();
    private final List<Runnable> onDeath = new ArrayList<>();
    private final CompletableFuture<Void> exited = new CompletableFuture<>();
    private @Nullable Task main;
    private boolean alive = true;
    private boolean paused;

    SimProcess(Scheduler scheduler, SimMachine machine, RandomGenerator random) {
        this.scheduler = scheduler;
        this.machine = machine;
        this.random = random;
    }

    public boolean isAlive() {
        return alive;
    }

    /** The process ends when {@code main} does. The future completes once every task has unwound. */
    public CompletableFuture<Void> runMain(Runnable work) {
        main = start(false, work);
        return exited;
    }

    /** As SIGKILL. */
    public void kill() {
        if (!alive) return;
        alive = false;
        setPaused(false);
        fibers.forEach(Fiber::interrupt);
        onDeath.forEach(Runnable::run);
    }

    /** As SIGSTOP and SIGCONT. */
    public void setPaused(boolean stopped) {
        paused = stopped && alive;
        if (paused) return;
        deferred.forEach(scheduler::wake);
        deferred.clear();
    }

    public void onDeath(Runnable action) {
        onDeath.add(action);
    }

    @Override
    public long nanoTime() {
        return scheduler.now();
    }

    @Override
    public long wallClock() {
        return machine.wallClock();
    }

    @Override
    public Task start(Runnable work) {
        return start(false, work);
    }

    @Override
    public Task startComputing(Runnable work) {
        return start(true, work);
    }

    @Override
    public int cores() {
        return 1;
    }

    @Override
    public void sleep(Duration duration) throws InterruptedException {
        scheduler.running().await(null, duration);
    }

    @Override
    public <T> T get(CompletableFuture<T> future, Duration timeout)
            throws InterruptedException, ExecutionException, TimeoutException {
        scheduler.running().await(future, timeout);
        if (!future.isDone()) throw new TimeoutException();
        return future.get();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Crypto crypto() {
        return crypto;
    }

    /** It takes time only in a search for a proof, since other callers may hold a monitor. */
    @Override
    public byte[] argon2id(Argon2id cost, byte[] password, byte[] salt) {
        try {
            if (scheduler.running().isComputing()) sleep(HASH_TIME);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return crypto.hmac(salt, password);
    }

    @Override
    public Disk disk() {
        checkAlive();
        return machine.disk().usedBy(this);
    }

    @Override
    public int bound(String name, int usual, int least) {
        return machine.bound(name, usual, least);
    }

    SimMachine machine() {
        return machine;
    }

    void checkAlive() {
        if (!alive) throw new Killed();
    }

    /** While the process is paused, it keeps a fiber that is ready. */
    boolean defers(Fiber fiber) {
        return paused && deferred.add(fiber);
    }

    void onEnded(Fiber fiber) {
        fibers.remove(fiber);
        if (fiber == main) kill();
        if (!alive && fibers.isEmpty()) exited.complete(null);
    }

    private Task start(boolean computing, Runnable work) {
        var fiber = new Fiber(scheduler, this, computing, work);
        fibers.add(fiber);
        scheduler.add(fiber);
        return fiber;
    }
}
