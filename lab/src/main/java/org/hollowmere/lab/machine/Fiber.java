package org.hollowmere.lab.machine;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Task;
import org.jspecify.annotations.Nullable;

/** One task of a {@link SimProcess}: a virtual thread that runs only when the {@link Scheduler} draws it. */
final class Fiber implements Task {
    private final Scheduler scheduler;
    private final SimProcess process;
    private final boolean computing;
    private final Semaphore turn = new Semaphore(0);
    private final Thread thread;

    /** Stands for the present wait, so that the timer of an earlier one wakes nobody. */
    private @Nullable Object wait;

    private boolean interrupted;

    Fiber(Scheduler scheduler, SimProcess process, boolean computing, Runnable work) {
        this.scheduler = scheduler;
        this.process = process;
        this.computing = computing;
        thread = Thread.ofVirtual().unstarted(() -> run(work));
    }

    SimProcess process() {
        return process;
    }

    boolean isComputing() {
        return computing;
    }

    StackTraceElement[] stackTrace() {
        return thread.getStackTrace();
    }

    @Override
    public void interrupt() {
        interrupted = true;
        wake(wait);
    }

    /** On the fiber's own thread. Returns when the future, if any, is done, or the time is up. */
    void await(@Nullable CompletableFuture<?> future, Duration timeout) throws InterruptedException {
        checkRunnable();
        if (future != null && future.isDone()) return;
        var thisWait = new Object();
        wait = thisWait;
        scheduler.after(TimeUnit.NANOSECONDS.convert(timeout), () -> wake(thisWait));
        if (future != null) {
            var _ = future.whenComplete((_, _) -> wake(thisWait));
        }
        scheduler.yieldTurn();
        checkRunnable();
    }

    void resume() {
        if (thread.getState() == Thread.State.NEW) thread.start();
        else turn.release();
    }

    void awaitTurn() {
        turn.acquireUninterruptibly();
    }

    private void wake(@Nullable Object which) {
        if (which == null || which != wait) return;
        wait = null;
        scheduler.wake(this);
    }

    /** Code that catches an interruption sets the thread's own flag again. */
    private void checkRunnable() throws InterruptedException {
        process.checkAlive();
        boolean flagged = Thread.interrupted();
        if (!interrupted && !flagged) return;
        interrupted = false;
        throw new InterruptedException();
    }

    private void run(Runnable work) {
        Throwable failure = null;
        try {
            process.checkAlive();
            ScopedValue.where(Platform.SIMULATED, process).run(work);
        } catch (SimProcess.Killed _) {
            // Its stack has unwound.
        } catch (RuntimeException | Error e) {
            if (process.isAlive()) failure = e;
        }
        process.onEnded(this);
        scheduler.onEnded(failure);
    }
}
