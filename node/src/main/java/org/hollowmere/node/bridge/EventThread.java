package org.hollowmere.node.bridge;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.hollowmere.core.time.Timers;
import org.hollowmere.node.Deadline;
import org.jspecify.annotations.Nullable;

/**
 * Netty's thread, which owns all of one end's state, with the core's timers on it. As in a router, an unchecked
 * exception in that state's code ends it.
 */
final class EventThread {
    private static final int CLOSE_MILLIS = 1_000;

    private final EventLoopGroup group =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("bridge", true), NioIoHandler.newFactory());
    private final EventLoop loop = group.next();
    private final Timers timers = new Timers(Deadline.monotonicClock());
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final Runnable afterTurn;
    private boolean finishDue;
    private long wakeAt = Timers.NEVER;
    private @Nullable Future<?> wakeUp;

    EventThread(Runnable afterTurn) {
        this.afterTurn = afterTurn;
    }

    EventLoop loop() {
        return loop;
    }

    Timers timers() {
        return timers;
    }

    /** Completes when it is closed; exceptionally, if something threw. */
    CompletableFuture<Void> stopped() {
        return stopped;
    }

    /** For other threads. Once this one has ended, the work is dropped. */
    void execute(Runnable work) {
        later(() -> run(work));
    }

    /** For Netty's callbacks. Timers and deferred work run after all that the sockets have ready. */
    void run(Runnable work) {
        guarded(work);
        if (finishDue) return;
        finishDue = true;
        later(this::finishTurn);
    }

    /** Runs {@code last}, and waits a little for what it wrote to leave. Not for this thread. */
    void close(Runnable last) {
        execute(() -> {
            last.run();
            stopped.complete(null);
        });
        group.shutdownGracefully(0, CLOSE_MILLIS, TimeUnit.MILLISECONDS).awaitUninterruptibly(CLOSE_MILLIS);
    }

    private void finishTurn() {
        finishDue = false;
        guarded(() -> {
            long due = timers.run();
            afterTurn.run();
            if (due >= wakeAt) return;
            if (wakeUp != null) wakeUp.cancel(false);
            wakeAt = due;
            wakeUp = loop.schedule(this::onWakeUp, due - timers.now(), TimeUnit.MILLISECONDS);
        });
    }

    private void onWakeUp() {
        wakeAt = Timers.NEVER;
        finishTurn();
    }

    private void guarded(Runnable work) {
        if (stopped.isDone()) return;
        try {
            timers.advance(Deadline.monotonicClock());
            work.run();
        } catch (RuntimeException | Error e) {
            stopped.completeExceptionally(e);
        }
    }

    private void later(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException _) {
            // It has been closed.
        }
    }
}
