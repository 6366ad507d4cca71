package org.hollowmere.node;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A thread for blocking disk work, so that the router's thread never blocks. Callers bound their own jobs. */
public final class Worker implements Executor {
    /** A job with no result. */
    @FunctionalInterface
    public interface Chore {
        void run() throws Exception;
    }

    private final Executor loop;
    private final ExecutorService thread;

    public Worker(String name, RouterLoop loop) {
        this(Executors.newSingleThreadExecutor(threads(name)), loop);
    }

    public Worker(ExecutorService thread, Executor loop) {
        this.loop = loop;
        this.thread = thread;
    }

    /** One whose jobs each get a thread, and so keep no order. */
    public static Worker sideBySide(String name, RouterLoop loop) {
        return new Worker(Executors.newCachedThreadPool(threads(name)), loop);
    }

    /** An {@link Error} ends the loop, as on its own thread, since whoever waits for the job would get no answer. */
    @Override
    public void execute(Runnable job) {
        thread.execute(() -> {
            try {
                job.run();
            } catch (Error e) {
                loop.execute(() -> {
                    throw e;
                });
            }
        });
    }

    /** Jobs run in order. One of the two callbacks follows, on the router's thread. */
    public <T> void run(Callable<T> job, Consumer<T> onDone, Consumer<Exception> onFailure) {
        execute(() -> {
            try {
                T result = job.call();
                loop.execute(() -> onDone.accept(result));
            } catch (Exception e) {
                loop.execute(() -> onFailure.accept(e));
            }
        });
    }

    public void run(Chore chore, Consumer<Exception> onFailure) {
        execute(() -> {
            try {
                chore.run();
            } catch (Exception e) {
                loop.execute(() -> onFailure.accept(e));
            }
        });
    }

    /** Takes no more jobs, and gives those that it has some time to end. */
    public boolean finish(Duration timeout) throws InterruptedException {
        thread.shutdown();
        return thread.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static ThreadFactory threads(String name) {
        return Thread.ofPlatform().name(name).daemon().factory();
    }
}
