package org.hollowmere.daemon.mail;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.hollowmere.daemon.mail.MailboxCursor.Receipt;
import org.hollowmere.node.Worker;
import org.jspecify.annotations.Nullable;

/**
 * Takes a mailbox's acks to the disk with group commit, even after their reader has left. Each step of a {@link Removal}
 * is a job of its own, so that acks are answered and new mail is stored in between.
 */
final class AckQueue {
    private static final int MAX_WAITING = 65_536;

    private static final class Batch {
        final List<MailStore.Ack> acks = new ArrayList<>();
        final List<Receipt> receipts = new ArrayList<>();
        final List<Runnable> afterwards = new ArrayList<>();
        long shownUpTo;
        int settled;

        void settle(int upTo, @Nullable Exception failure) {
            while (settled < upTo) receipts.get(settled++).onSettled(failure);
        }
    }

    private final Worker diskWorker;
    private final MailStore store;
    private final Consumer<Exception> onTrouble;
    private @Nullable Batch atDisk;
    private Batch waiting = new Batch();
    private boolean stopped;

    AckQueue(Worker diskWorker, MailStore store, Consumer<Exception> onTrouble) {
        this.diskWorker = diskWorker;
        this.store = store;
        this.onTrouble = onTrouble;
    }

    /** False, and nothing happens, if too many are waiting. */
    boolean add(MailStore.Ack ack, long shownUpTo, Receipt receipt) {
        if (waiting.acks.size() >= MAX_WAITING) return false;
        waiting.acks.add(ack);
        waiting.receipts.add(receipt);
        waiting.shownUpTo = shownUpTo;
        proceed();
        return true;
    }

    /** Runs an action once the acks that were added so far have succeeded, failed or been dropped. */
    void afterPending(Runnable action) {
        Batch last = waiting.acks.isEmpty() ? atDisk : waiting;
        if (last == null) action.run();
        else last.afterwards.add(action);
    }

    /** Nothing more goes to the disk. */
    void stop() {
        stopped = true;
    }

    private void proceed() {
        if (atDisk != null || waiting.acks.isEmpty()) return;
        Batch batch = waiting;
        atDisk = batch;
        waiting = new Batch();
        step(batch, new Removal(batch.acks, batch.shownUpTo));
    }

    private void step(Batch batch, Removal removal) {
        if (stopped || batch.settled == batch.acks.size()) {
            atDisk = null;
            batch.afterwards.forEach(Runnable::run);
            proceed();
            return;
        }
        diskWorker.run(
                () -> store.removeSome(removal),
                acksDone -> {
                    batch.settle(acksDone, null);
                    step(batch, removal);
                },
                failure -> {
                    batch.settle(batch.acks.size(), failure);
                    onTrouble.accept(failure);
                    step(batch, removal);
                });
    }
}
