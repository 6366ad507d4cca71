package org.hollowmere.mail;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.AckResult;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StorageFailure.Kind;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;

/** Takes a mailbox's acks to its storage with group commit, even after their reader has left. */
final class AckQueue {
    private static final int MAX_WAITING = 65_536;

    /** Each request must be answered within 55 s. */
    private static final long LONGEST_WAIT_MILLIS = 52_000;

    /** Told what has become of an ack. With a failure the result is {@link AckResult#NOTHING}. */
    @FunctionalInterface
    interface Listener {
        void onSettled(AckResult result, @Nullable Exception failure);
    }

    private record Waiter(String stream, long seq, Listener listener) {}

    private final class Batch {
        final Timer overdue = reactor.timer(() -> answer(new StorageFailure(
                Kind.LATE, "The acknowledgement has not been stored yet.", "It may still be. Send it again.")));
        final Map<String, Long> acks = new LinkedHashMap<>();
        final List<Waiter> receipts = new ArrayList<>();
        final Map<String, AckResult> results = new HashMap<>();
        final List<Runnable> afterwards = new ArrayList<>();
        volatile Map<String, Long> erasedBelow = Map.of();
        long shownUpTo;
        boolean isWanted;

        Map<String, AckResult> carryOut(MailStore store, long time) throws StorageFailure {
            try {
                return store.remove(acks, shownUpTo, time);
            } catch (StorageFailure e) {
                if (e.kind() != Kind.DISK_FULL) throw e;
                var erased = new HashMap<String, Long>();
                for (String label : acks.keySet()) erased.put(label, store.erasedBelow(label));
                erasedBelow = erased;
                throw e;
            }
        }

        void answer(@Nullable Exception failure) {
            overdue.cancel();
            List<Waiter> told = List.copyOf(receipts);
            receipts.clear();
            told.forEach(it -> it.listener.onSettled(
                    results.getOrDefault(it.stream, AckResult.NOTHING),
                    it.seq < erasedBelow.getOrDefault(it.stream, 0L) ? null : failure));
        }
    }

    private final Reactor reactor;
    private final StorageJobs jobs;
    private final LongSupplier networkTime;
    private final BooleanSupplier isTimeCertain;
    private boolean isSweeping;
    private @Nullable Batch atWork;
    private Batch waiting;

    AckQueue(Reactor reactor, StorageJobs jobs, LongSupplier networkTime, BooleanSupplier isTimeCertain) {
        this.reactor = reactor;
        this.isTimeCertain = isTimeCertain;
        this.jobs = jobs;
        this.networkTime = networkTime;
        waiting = new Batch();
    }

    /** False, and nothing happens, if too many are waiting. */
    boolean add(String stream, long seq, long shownUpTo, Listener listener) {
        if (Math.max(waiting.receipts.size(), waiting.acks.size()) >= MAX_WAITING) return false;
        if (waiting.receipts.isEmpty()) waiting.overdue.after(LONGEST_WAIT_MILLIS);
        waiting.acks.merge(stream, seq, Math::max);
        waiting.receipts.add(new Waiter(stream, seq, listener));
        waiting.shownUpTo = shownUpTo;
        eraseSpent();
        return true;
    }

    /** Erases what needs no ack, such as a message that repeats another. */
    void eraseSpent() {
        waiting.isWanted = true;
        proceed();
    }

    /** Runs an action once the acks that were added so far have succeeded or failed. */
    void afterPending(Runnable action) {
        Batch last = waiting.isWanted ? waiting : atWork;
        if (last == null) action.run();
        else last.afterwards.add(action);
    }

    private void proceed() {
        if (atWork != null || !waiting.isWanted) return;
        Batch batch = waiting;
        atWork = batch;
        waiting = new Batch();
        long time = networkTime.getAsLong();
        jobs.run(
                store -> batch.carryOut(store, time),
                results -> {
                    batch.results.putAll(results);
                    settle(batch, null);
                },
                failure -> settle(batch, failure));
    }

    private void settle(Batch batch, @Nullable Exception failure) {
        batch.answer(failure);
        atWork = null;
        batch.afterwards.forEach(Runnable::run);
        if (failure == null) {
            if (!isSweeping && isTimeCertain.getAsBoolean()) sweep();
        } else if (atWork == null && waiting.isWanted && StorageFailure.is(failure, Kind.UNAVAILABLE)) {
            Batch next = waiting; // After a second wait for the hosts, its replies could be late.
            waiting = new Batch();
            settle(next, failure);
        }
        proceed();
    }

    /** Beside the acks, so that none waits for it. */
    private void sweep() {
        isSweeping = true;
        long time = networkTime.getAsLong();
        jobs.run(
                store -> {
                    store.sweep(time);
                    return store;
                },
                _ -> isSweeping = false,
                _ -> isSweeping = false);
    }
}
