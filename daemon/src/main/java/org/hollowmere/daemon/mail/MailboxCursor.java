package org.hollowmere.daemon.mail;

import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.Worker;
import org.jspecify.annotations.Nullable;

/** One reader's pass through a mailbox: from the oldest message on, at the reader's own pace. */
public final class MailboxCursor {
    private static final int MAX_WAITING_ACKS = 65_536;
    static final long RETRY_MILLIS = 1_000;

    /** Told that an acknowledgement is on disk, or why it is not. */
    @FunctionalInterface
    public interface Receipt {
        void onSettled(@Nullable Exception failure);
    }

    private final Reader reader;
    private final Timer retry;
    private final Worker diskWorker;
    private final MailStore store;
    private final Consumer<Exception> onTrouble;
    /** Earlier readers may have seen the messages up to this id. */
    private final long shownBefore;

    private final List<MailStore.Ack> acks = new ArrayList<>();
    private final List<Receipt> receipts = new ArrayList<>();
    private long position;
    private boolean unread = true;
    private boolean fetching;
    private boolean removing;
    private boolean ended;

    MailboxCursor(
            Reader reader,
            Reactor reactor,
            Worker diskWorker,
            MailStore store,
            long shownBefore,
            Consumer<Exception> onTrouble) {
        this.reader = reader;
        retry = reactor.timer(this::proceed);
        this.diskWorker = diskWorker;
        this.store = store;
        this.shownBefore = shownBefore;
        this.onTrouble = onTrouble;
    }

    /** Shows more messages, if there are any and the reader wants them. */
    public void proceed() {
        if (ended || fetching || !unread || !reader.wantsMessages()) return;
        fetching = true;
        unread = false;
        long after = position;
        diskWorker.run(() -> store.read(after), this::show, failure -> {
            fetching = false;
            unread = true;
            retry.after(RETRY_MILLIS);
            onTrouble.accept(failure);
        });
    }

    /** Deletes a stream's messages up to {@code seq}. False, and nothing happens, if too many acks are waiting. */
    public boolean ack(String stream, long seq, Receipt receipt) {
        if (acks.size() >= MAX_WAITING_ACKS) return false;
        acks.add(new MailStore.Ack(stream, seq));
        receipts.add(receipt);
        if (!removing) remove();
        return true;
    }

    Reader reader() {
        return reader;
    }

    void onStored() {
        unread = true;
        proceed();
    }

    /**
     * Ends the pass. Its pending acknowledgements are applied before the next reader's first read. Returns the newest
     * id that may have been shown.
     */
    long end() {
        ended = true;
        remove();
        return shownUpTo();
    }

    /** Nothing more goes to the disk. */
    void stop() {
        ended = true;
        acks.clear();
    }

    private long shownUpTo() {
        return Math.max(shownBefore, position);
    }

    private void show(SequencedMap<Long, StoredMessage> messages) {
        fetching = false;
        if (ended) return;
        unread |= !messages.isEmpty();
        for (var next : messages.entrySet()) {
            if (!reader.onStoredMessage(next.getValue(), next.getKey() <= shownBefore)) break;
            position = next.getKey();
        }
        proceed();
    }

    private void remove() {
        removing = !acks.isEmpty();
        if (!removing) return;
        List<MailStore.Ack> batch = List.copyOf(acks);
        List<Receipt> waiting = List.copyOf(receipts);
        long shownUpTo = shownUpTo();
        acks.clear();
        receipts.clear();
        diskWorker.run(
                () -> {
                    store.remove(batch, shownUpTo);
                    return waiting;
                },
                _ -> settle(waiting, null),
                failure -> settle(waiting, failure));
    }

    private void settle(List<Receipt> waiting, @Nullable Exception failure) {
        waiting.forEach(receipt -> receipt.onSettled(failure));
        if (failure != null) onTrouble.accept(failure);
        remove();
    }
}
