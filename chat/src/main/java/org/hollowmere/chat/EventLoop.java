package org.hollowmere.chat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** The one thread that owns a chat's file and screen. Any thread may give it work. */
final class EventLoop implements AutoCloseable {
    @FunctionalInterface
    interface Task {
        /** Whatever it throws ends the chat. */
        void run() throws IOException, Problem;
    }

    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("chat").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final CompletableFuture<@Nullable Void> end = new CompletableFuture<>();

    EventLoop() {
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    void post(Task task) {
        after(Duration.ZERO, task);
    }

    void after(Duration delay, Task task) {
        var _ = thread.schedule(() -> run(task), delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns when the task has run, or the chat has ended, so that a thread that reads cannot queue without bound. */
    void call(Task task) {
        var done = new CompletableFuture<@Nullable Void>();
        post(() -> {
            task.run();
            done.complete(null);
        });
        CompletableFuture.anyOf(done, end).exceptionally(failure -> failure).join();
    }

    void stop() {
        end.complete(null);
    }

    boolean hasEnded() {
        return end.isDone();
    }

    void awaitEnd() throws IOException, Problem {
        try {
            end.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException cause) throw cause;
            if (e.getCause() instanceof Problem cause) throw cause;
            throw e;
        }
    }

    @Override
    public void close() {
        stop();
        thread.close();
    }

    private void run(Task task) {
        try {
            if (!hasEnded()) task.run();
        } catch (IOException | Problem | RuntimeException | Error e) {
            end.completeExceptionally(e);
        }
    }
}
