package org.hollowmere.web.jdk.util.concurrent;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hollowmere.web.browser.AwakeClock;
import org.hollowmere.web.browser.Parker;
import org.teavm.classlib.java.lang.TThread;

/** The part of it that a source's code uses. Threads switch only where they wait, so it needs no locks. */
@SuppressWarnings("NullAway") // As in the JDK's, a value or a failure that it lacks is null.
public class BrowserCompletableFuture<T> implements BrowserCompletionStage<T> {
    private final List<Runnable> dependants = new ArrayList<>();
    private boolean done;
    private T value;
    private Throwable failure;

    public static <T> BrowserCompletableFuture<T> completedFuture(T value) {
        var future = new BrowserCompletableFuture<T>();
        future.complete(value);
        return future;
    }

    public static <T> BrowserCompletableFuture<T> failedFuture(Throwable cause) {
        var future = new BrowserCompletableFuture<T>();
        future.completeExceptionally(cause);
        return future;
    }

    public static <T> BrowserCompletableFuture<T> supplyAsync(Supplier<T> work) {
        var future = new BrowserCompletableFuture<T>();
        new Thread(() -> future.settleBy(work)).start();
        return future;
    }

    public static BrowserCompletableFuture<Object> anyOf(BrowserCompletableFuture<?>... futures) {
        var first = new BrowserCompletableFuture<Object>();
        for (var future : futures) future.onDone(() -> first.settleBy(future::result));
        return first;
    }

    public static BrowserCompletableFuture<Void> allOf(BrowserCompletableFuture<?>... futures) {
        var all = new BrowserCompletableFuture<Void>();
        int[] left = {futures.length + 1};
        Runnable countDown = () -> {
            if (--left[0] > 0) return;
            all.settleBy(() -> {
                for (var future : futures) future.result();
                return null;
            });
        };
        for (var future : futures) future.onDone(countDown);
        countDown.run();
        return all;
    }

    public boolean complete(T result) {
        return settle(result, null);
    }

    public boolean completeExceptionally(Throwable cause) {
        return settle(null, cause);
    }

    public boolean cancel(boolean interrupt) {
        return settle(null, new CancellationException()) || isCancelled();
    }

    public BrowserCompletableFuture<T> completeOnTimeout(T fallback, long timeout, TimeUnit unit) {
        new Thread(() -> {
                    waitFor(unit.toMillis(timeout), false);
                    complete(fallback);
                })
                .start();
        return this;
    }

    public boolean isDone() {
        return done;
    }

    public boolean isCancelled() {
        return failure instanceof CancellationException;
    }

    public boolean isCompletedExceptionally() {
        return failure != null;
    }

    public T getNow(T fallback) {
        return done ? result() : fallback;
    }

    public T resultNow() {
        if (!done || failure != null) throw new IllegalStateException("it has no result");
        return value;
    }

    public T join() {
        waitFor(Long.MAX_VALUE / 2, false);
        return result();
    }

    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, BrowserTimeoutException {
        waitFor(unit.toMillis(timeout), true);
        if (!done) {
            if (Thread.interrupted()) throw new InterruptedException();
            throw new BrowserTimeoutException();
        }
        if (failure == null) return value;
        if (failure instanceof CancellationException cancelled) throw cancelled;
        throw new ExecutionException(failure instanceof BrowserCompletionException ? failure.getCause() : failure);
    }

    public <U> BrowserCompletableFuture<U> thenApply(Function<? super T, ? extends U> step) {
        return then(() -> step.apply(result()));
    }

    public BrowserCompletableFuture<Void> thenAccept(Consumer<? super T> step) {
        return then(() -> {
            step.accept(result());
            return null;
        });
    }

    public <U> BrowserCompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> step) {
        return then(() -> step.apply(value, failure));
    }

    public BrowserCompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> step) {
        return then(() -> {
            step.accept(value, failure);
            return result();
        });
    }

    public BrowserCompletableFuture<T> exceptionally(Function<Throwable, ? extends T> step) {
        return then(() -> failure == null ? value : step.apply(failure));
    }

    public <U> BrowserCompletableFuture<U> thenCompose(Function<? super T, ? extends BrowserCompletionStage<U>> step) {
        var next = new BrowserCompletableFuture<U>();
        var inner = then(() -> (BrowserCompletableFuture<U>) step.apply(result()));
        inner.onDone(() -> {
            if (inner.failure != null) next.completeExceptionally(inner.failure);
            else inner.value.onDone(() -> next.settleBy(inner.value::result));
        });
        return next;
    }

    @SuppressWarnings("unchecked")
    public <U> BrowserCompletableFuture<U> applyToEither(
            BrowserCompletionStage<? extends T> other, Function<? super T, U> step) {
        return anyOf(this, (BrowserCompletableFuture<?>) other).thenApply(first -> step.apply((T) first));
    }

    private <U> BrowserCompletableFuture<U> then(Supplier<U> step) {
        var next = new BrowserCompletableFuture<U>();
        onDone(() -> next.settleBy(step));
        return next;
    }

    private void onDone(Runnable dependant) {
        if (done) dependant.run();
        else dependants.add(dependant);
    }

    private T result() {
        if (failure == null) return value;
        throw failure instanceof CancellationException cancelled ? cancelled : wrapped(failure);
    }

    private static BrowserCompletionException wrapped(Throwable cause) {
        return cause instanceof BrowserCompletionException same ? same : new BrowserCompletionException(cause);
    }

    private void settleBy(Supplier<? extends T> step) {
        T result;
        try {
            result = step.get();
        } catch (Throwable cause) {
            settle(null, wrapped(cause));
            return;
        }
        settle(result, null);
    }

    private boolean settle(T result, Throwable cause) {
        if (done) return false;
        done = true;
        value = result;
        failure = cause;
        for (Runnable dependant : List.copyOf(dependants)) dependant.run();
        dependants.clear();
        return true;
    }

    void waitFor(long millis, boolean interruptible) {
        if (done) return;
        var parker = new Parker();
        Runnable wake = parker::unpark;
        TThread thread = TThread.currentThread();
        dependants.add(wake);
        long end = AwakeClock.millis() + millis;
        for (long left = millis; !done && left > 0; left = end - AwakeClock.millis()) {
            if (interruptible && thread.isInterrupted()) break;
            thread.interruptHandler = parker::unpark;
            parker.park(left);
        }
        thread.interruptHandler = null;
        dependants.remove(wake);
    }
}
