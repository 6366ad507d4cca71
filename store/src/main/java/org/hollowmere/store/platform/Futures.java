package org.hollowmere.store.platform;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Waiting, with every way that it can end as an {@link IOException}. */
public final class Futures {
    @FunctionalInterface
    public interface Mapper<T, R> {
        R map(T item) throws IOException;
    }

    private Futures() {}

    /** The results are in the items' order. Each thread gets at least {@code perThread} of them, and the caller's is one. */
    public static <T, R> List<R> mapOnAllCores(List<T> items, int perThread, Mapper<T, R> mapper) throws IOException {
        int share = Math.max(
                perThread, Math.ceilDiv(items.size(), Platform.current().cores()));
        var parts = new ArrayList<CompletableFuture<List<R>>>();
        for (int from = 0; from < items.size(); from += share) {
            List<T> some = items.subList(from, Math.min(items.size(), from + share));
            var part = new CompletableFuture<List<R>>();
            parts.add(part);
            if (from + share < items.size()) Platform.current().startComputing(() -> map(some, mapper, part));
            else map(some, mapper, part);
        }
        var results = new ArrayList<R>();
        for (CompletableFuture<List<R>> part : parts) results.addAll(await(part));
        return results;
    }

    public static <T> T await(CompletableFuture<T> future, Duration timeout) throws IOException {
        try {
            return Platform.current().get(future, timeout);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (TimeoutException _) {
            throw new IOException("timeout");
        } catch (InterruptedException _) {
            throw interrupted();
        }
    }

    /** Without a limit, so only for a future that is sure to complete. */
    public static <T> T await(CompletableFuture<T> future) throws IOException {
        while (!future.isDone()) completesWithin(future, Duration.ofMinutes(1));
        return await(future, Duration.ZERO);
    }

    /** Waits for the future to complete, normally or not, and says whether it has. */
    public static boolean completesWithin(CompletableFuture<?> future, Duration timeout) throws InterruptedIOException {
        try {
            Platform.current().get(future, timeout);
            return true;
        } catch (ExecutionException | TimeoutException _) {
            return future.isDone();
        } catch (InterruptedException _) {
            throw interrupted();
        }
    }

    public static void sleep(Duration duration) throws InterruptedIOException {
        try {
            Platform.current().sleep(duration);
        } catch (InterruptedException _) {
            throw interrupted();
        }
    }

    /** As {@link Signal#await}. */
    public static void await(Signal signal, Duration timeout) throws InterruptedIOException {
        try {
            signal.await(timeout);
        } catch (InterruptedException _) {
            throw interrupted();
        }
    }

    public static Duration since(long nanoTime) {
        return Duration.ofNanos(Platform.current().nanoTime() - nanoTime);
    }

    public static boolean hasPassed(Duration duration, long sinceNanoTime) {
        return since(sinceNanoTime).compareTo(duration) >= 0;
    }

    private static <T, R> void map(List<T> items, Mapper<T, R> mapper, CompletableFuture<List<R>> outcome) {
        try {
            var results = new ArrayList<R>();
            for (T item : items) results.add(mapper.map(item));
            outcome.complete(results);
        } catch (IOException e) {
            outcome.completeExceptionally(e);
        } finally {
            if (!outcome.isDone()) outcome.completeExceptionally(new IOException("a thread has failed"));
        }
    }

    private static InterruptedIOException interrupted() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("interrupted");
    }
}
