package org.hollowmere.mail;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.AckResult;
import org.hollowmere.mail.facts.Acks;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StorageFailure.Kind;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;

/** Takes a mailbox's acks to its storage with group commit, even after their reader has left. */
final class AckQueue {
    private static final int MAX_WAITING = 65_536;

    /** Each request must be answered within 55 s. */
    private static final long LONGEST_WAIT_MILLIS = 52_000;

    private final class Batch {
        final Timer overdue = reactor.timer(() -> fail(new StorageFailure(
                Kind.LATE, "The acknowledgement has not been stored yet.", "It may still be. Send it again.")));

        /** Each is kept as it came: one that is merged into a later one would no longer name its message for certain. */
        final List<MailStore.Ack> acks = new ArrayList<>();

        final List<Consumer<AckResult>> listeners = new ArrayList<>();
        final List<Runnable> afterwards = new ArrayList<>();

        void fail(StorageFailure failure) {
            answer(Collections.nCopies(acks.size(), new AckResult(new Acks.Resolved(Acks.Result.NOTHING), failure)));
        }

        void answer(List<AckResult> results) {
            overdue.cancel();
            List<Consumer<AckResult>> told = List.copyOf(listeners);
            listeners.clear();
            for (int i = 0; i < told.size(); i++) told.get(i).accept(results.get(i));
        }
    }

    private final Reactor reactor;
    private final StorageJobs jobs;
    private final LongSupplier networkTime;
    private final Runnable onWritten;
    private @Nullable Batch atWork;
    private Batch waiting;

    AckQueue(Reactor reactor, StorageJobs jobs, LongSupplier networkTime, Runnable onWritten) {
        this.reactor = reactor;
        this.jobs = jobs;
        this.networkTime = networkTime;
        this.onWritten = onWritten;
        waiting = new Batch();
    }

    /** False, and nothing happens, if too many are waiting. One that fails may have taken effect all the same. */
    boolean add(MailStore.Ack ack, Consumer<AckResult> listener) {
        if (waiting.acks.size() >= MAX_WAITING) return false;
        if (waiting.listeners.isEmpty()) waiting.acks.clear(); // They are overdue, and have been told to come again.
        if (waiting.acks.isEmpty()) waiting.overdue.after(LONGEST_WAIT_MILLIS);
        waiting.acks.add(ack);
        waiting.listeners.add(listener);
        proceed();
        return true;
    }

    /** Runs an action once the acks that were added so far have succeeded or failed. */
    void afterPending(Runnable action) {
        Batch last = waiting.acks.isEmpty() ? atWork : waiting;
        if (last == null) action.run();
        else last.afterwards.add(action);
    }

    private void proceed() {
        if (atWork != null || waiting.acks.isEmpty()) return;
        Batch batch = waiting;
        atWork = batch;
        waiting = new Batch();
        long time = networkTime.getAsLong();
        jobs.run(
                store -> store.acknowledge(batch.acks, time),
                results -> {
                    batch.answer(results);
                    end(batch);
                    onWritten.run();
                    proceed();
                },
                failure -> {
                    batch.fail(failure);
                    end(batch);
                    if (atWork == null && failure.kind() == Kind.UNAVAILABLE) {
                        Batch next = waiting; // After a second wait for the hosts, its replies could be late.
                        waiting = new Batch();
                        next.fail(failure);
                        end(next);
                    }
                    proceed();
                });
    }

    private void end(Batch batch) {
        if (atWork == batch) atWork = null;
        batch.afterwards.forEach(Runnable::run);
    }
}
