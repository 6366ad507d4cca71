package org.hollowmere.mail;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.facts.StorageFailure;
import org.jspecify.annotations.Nullable;

/** Runs one mailbox's work on its {@link MailStore}, off the router's thread. Its callers each bound their own jobs. */
final class StorageJobs {
    static final long RETRY_MILLIS = 1_000;

    @FunctionalInterface
    interface Job<T> {
        T run(MailStore store) throws StorageFailure;
    }

    private final MailLoop loop;
    private final Executor threads;
    private final Consumer<StorageFailure> onTrouble;
    private @Nullable MailStore store;
    /** On a device that sleeps, the jobs that wait for its next call. */
    private final Queue<Runnable> awaitingCall = new ArrayDeque<>(0);

    private int running;
    private @Nullable Runnable whenIdle;
    private boolean isStopped;

    StorageJobs(MailLoop loop, Executor threads, Consumer<StorageFailure> onTrouble) {
        this.loop = loop;
        this.threads = threads;
        this.onTrouble = onTrouble;
    }

    /** Null until it is loaded. */
    @Nullable
    MailStore store() {
        return store;
    }

    void onLoaded(MailStore loaded) {
        store = loaded;
    }

    boolean isStopped() {
        return isStopped;
    }

    /** One of the two callbacks follows, on the router's thread. A device that sleeps does the job in a call. */
    <T> void run(Job<T> job, Consumer<T> onDone, Consumer<StorageFailure> onFailure) {
        if (isStopped || loop.sleep().isOnline()) runNow(job, onDone, onFailure);
        else awaitingCall.add(() -> runNow(job, onDone, onFailure));
    }

    void onOnline() {
        while (!awaitingCall.isEmpty()) awaitingCall.remove().run();
    }

    /** For one that needs no network. */
    <T> void runNow(Job<T> job, Consumer<T> onDone, Consumer<StorageFailure> onFailure) {
        MailStore loaded = store;
        if (isStopped || loaded == null) {
            var offline = StorageFailure.offline();
            loop.defer(() -> onFailure.accept(offline));
            return;
        }
        running++;
        threads.execute(() -> {
            try {
                T result = job.run(loaded);
                end(() -> onDone.accept(result));
            } catch (StorageFailure e) {
                report(e);
                end(() -> onFailure.accept(e));
            } catch (RuntimeException | Error bug) {
                end(() -> {
                    throw bug;
                });
            }
        });
    }

    /** From any thread. */
    void report(StorageFailure failure) {
        loop.execute(() -> {
            if (!isStopped) onTrouble.accept(failure);
        });
    }

    /** No more work begins. The action follows when all has ended. */
    void stop(Runnable then) {
        isStopped = true;
        onOnline();
        if (running == 0) then.run();
        else whenIdle = then;
    }

    private void end(Runnable callback) {
        loop.execute(() -> {
            callback.run();
            if (--running == 0 && whenIdle != null) whenIdle.run();
        });
    }
}
