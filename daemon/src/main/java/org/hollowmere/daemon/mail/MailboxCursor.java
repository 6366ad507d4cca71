package org.hollowmere.daemon.mail;

import java.util.SequencedMap;
import java.util.function.Consumer;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.Worker;
import org.jspecify.annotations.Nullable;

/** One reader's pass through a mailbox: from the oldest message on, at the reader's own pace. */
public final class MailboxCursor {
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
    private final AckQueue acks;
    private final Consumer<Exception> onTrouble;
    /** Earlier readers may have seen the messages up to this id. */
    private final long shownBefore;

    private long position;
    private boolean unread = true;
    private boolean fetching;
    private boolean begun;
    private boolean ended;

    MailboxCursor(
            Reader reader,
            Reactor reactor,
            Worker diskWorker,
            MailStore store,
            AckQueue acks,
            long shownBefore,
            Consumer<Exception> onTrouble) {
        this.reader = reader;
        retry = reactor.timer(this::proceed);
        this.diskWorker = diskWorker;
        this.store = store;
        this.acks = acks;
        this.shownBefore = shownBefore;
        this.onTrouble = onTrouble;
    }

    /** Shows more messages, if there are any and the reader wants them. */
    public void proceed() {
        if (!begun || ended || fetching || !unread || !reader.wantsMessages()) return;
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
        return acks.add(new MailStore.Ack(stream, seq), shownUpTo(), receipt);
    }

    Reader reader() {
        return reader;
    }

    void onStored() {
        unread = true;
        proceed();
    }

    /** It reads only after earlier readers' acks, or it would show what they have acknowledged. */
    void begin() {
        acks.afterPending(() -> {
            begun = true;
            retry.after(0); // Not at once, since the reader may not be ready to be asked.
        });
    }

    /** Ends the pass. Returns the newest id that may have been shown. */
    long end() {
        ended = true;
        return shownUpTo();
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
}
