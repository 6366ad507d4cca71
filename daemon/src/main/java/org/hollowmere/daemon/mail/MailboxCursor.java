package org.hollowmere.daemon.mail;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.hollowmere.core.time.Timer;
import org.hollowmere.daemon.mail.box.LogRecovery;
import org.hollowmere.daemon.mail.box.MailStore;
import org.hollowmere.daemon.mail.box.MailStore.Shown;
import org.hollowmere.node.RouterLoop;
import org.jspecify.annotations.Nullable;

/** One reader's pass through a mailbox: from the oldest message on, at the reader's own pace. */
public final class MailboxCursor {
    private static final int REMEMBERED_ACKS = 4096;

    /** Told that an acknowledgement is durable, or why it is not. */
    @FunctionalInterface
    public interface Receipt {
        void onSettled(@Nullable Exception failure);
    }

    private record Fetched(List<Shown> messages, boolean hasSpent) {}

    private final Reader reader;
    private final Timer retry;
    private final Timer closeAgain;
    private final StorageJobs jobs;
    private final MailStore.Pass pass;
    private final AckQueue acks;
    /** One fetch, which is a page of the storage or what was kept of new mail. */
    private final Deque<Shown> fetched = new ArrayDeque<>();
    /** A reader may acknowledge what an earlier one was shown, which may be on its way to this one. */
    private final SequencedMap<String, Long> acknowledged = new LinkedHashMap<>();
    /** Earlier readers may have seen the messages up to this number. */
    private final long shownBefore;

    private long shownUpTo;
    private boolean unread = true;
    private boolean fetching;
    private boolean closing;
    private boolean begun;
    private boolean ended;

    MailboxCursor(
            Reader reader, RouterLoop loop, StorageJobs jobs, MailStore.Pass pass, AckQueue acks, long shownBefore) {
        this.reader = reader;
        retry = loop.timer(this::proceed);
        // On a router that sleeps, that would keep each call going. It closes whenever it has looked for mail.
        closeAgain = loop.timer(() -> {
            if (!loop.router().sleep().isEnabled()) closeOtherLogs();
        });
        this.jobs = jobs;
        this.pass = pass;
        this.acks = acks;
        this.shownBefore = shownBefore;
        shownUpTo = shownBefore;
    }

    /** Shows more messages, if there are any and the reader wants them. */
    public void proceed() {
        if (!begun || ended || fetching || !reader.wantsMessages()) return;
        if (!fetched.isEmpty()) show();
        if (!fetched.isEmpty() || !unread || !reader.wantsMessages()) return;
        fetching = true;
        unread = false;
        jobs.run(store -> new Fetched(pass.read(), store.hasSpentParcels()), this::onFetched, _ -> {
            fetching = false;
            unread = true;
            retry.after(StorageJobs.RETRY_MILLIS);
        });
    }

    /** Deletes a stream's messages up to {@code seq}. False, and nothing happens, if too many acks are waiting. */
    public boolean ack(String stream, long seq, Receipt receipt) {
        if (!acks.add(stream, seq, shownUpTo, receipt)) return false;
        acknowledged.merge(stream, seq, Math::max);
        if (acknowledged.size() > REMEMBERED_ACKS) acknowledged.pollFirstEntry();
        return true;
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

    /** Ends the pass. Returns the highest number that may have been shown. */
    long end() {
        ended = true;
        closeAgain.cancel();
        fetched.clear();
        return shownUpTo;
    }

    private void onFetched(Fetched result) {
        fetching = false;
        if (result.hasSpent) acks.eraseSpent();
        if (ended) return;
        unread |= !result.messages.isEmpty();
        fetched.addAll(result.messages);
        if (result.messages.isEmpty() && !closeAgain.isSet()) closeOtherLogs();
        proceed();
    }

    /** A reader that has seen all takes silence for absence. So what may still turn up is shown or made void as it falls due. */
    private void closeOtherLogs() {
        MailStore store = jobs.store();
        if (ended || closing || store == null || !store.hasOpenLogs()) return;
        closing = true;
        jobs.run(MailStore::closeOtherLogs, this::onClosed, _ -> onClosed(!jobs.isStopped()));
    }

    private void onClosed(boolean mayGoOn) {
        closing = !mayGoOn;
        if (mayGoOn && !ended) closeAgain.after(LogRecovery.EVERY_MILLIS);
        onStored();
    }

    private void show() {
        for (; !fetched.isEmpty(); fetched.remove()) {
            Shown next = fetched.element();
            boolean again = next.number() <= shownBefore;
            if (again && next.message().seq() <= acknowledged.getOrDefault(next.message().stream(), -1L)) continue;
            if (!reader.onStoredMessage(next.message(), again, () -> fetched.addFirst(next))) return;
            shownUpTo = Math.max(shownUpTo, next.number());
        }
    }
}
