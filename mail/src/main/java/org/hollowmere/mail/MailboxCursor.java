package org.hollowmere.mail;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.box.LogRecovery;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.AckResult;
import org.hollowmere.mail.box.MailStore.Shown;
import org.hollowmere.mail.box.StreamMarks;
import org.hollowmere.mail.facts.StreamLabels;
import org.jspecify.annotations.Nullable;

/** One reader's pass through a mailbox: from the oldest message on, at the reader's own pace. */
public final class MailboxCursor {

    /** Told that an acknowledgement is durable, or why it is not. */
    @FunctionalInterface
    public interface Receipt {
        void onSettled(@Nullable Exception failure);
    }

    private static final long NO_ROOM_MILLIS = 20_000;

    /** As often as a drop is polled. */
    private static final long LOOK_FOR_TWIN_MILLIS = 300_000;

    private record Fetched(List<Shown> messages, boolean hasSpent) {}

    /** One of the pass's two kinds of mail, which are fetched side by side. */
    private final class Source {
        final StorageJobs.Job<List<Shown>> read;
        boolean unread = true;
        boolean fetching;

        Source(StorageJobs.Job<List<Shown>> read) {
            this.read = read;
        }

        void fetchIfUnread() {
            if (fetching || !unread) return;
            fetching = true;
            unread = false;
            jobs.run(
                    store -> new Fetched(read.run(store), store.hasSpentParcels()),
                    result -> onFetched(this, result),
                    _ -> {
                        fetching = false;
                        unread = true;
                        retry.after(StorageJobs.RETRY_MILLIS);
                    });
        }
    }

    private final Reader reader;
    private final Source direct;
    private final Source inDrop;
    private final Timer retry;
    private final Timer closeAgain;
    private final Timer nextLook;

    private final StorageJobs jobs;
    private final MailStore.Pass pass;
    private final AckQueue acks;
    /** One fetch of each source, which is a page of the storage or what was kept of new mail. */
    private final Deque<Shown> fetched = new ArrayDeque<>();
    /** A reader may acknowledge what an earlier one was shown, which may be on its way to this one. */
    private final StreamMarks acknowledged = new StreamMarks();
    /**
     * How many acks are on their way for each label, of what it has not been shown. They may yet fail, or mean nothing. And they
     * would come to mean whatever it was shown under that label meanwhile.
     */
    private final Map<String, Integer> unsettled = new HashMap<>();

    /** Earlier readers may have seen the messages up to this number. */
    private final long shownBefore;

    private @Nullable Runnable afterFirstLetters;
    private long shownUpTo;

    private boolean closing;
    private boolean begun;
    private boolean ended;

    MailboxCursor(
            Reader reader, MailLoop loop, StorageJobs jobs, MailStore.Pass pass, AckQueue acks, long shownBefore) {
        this.reader = reader;
        retry = loop.timers().timer(this::proceed);
        // On a router that sleeps, that would keep each call going. It closes whenever it has looked for mail.
        closeAgain = loop.timers().timer(() -> {
            if (!loop.sleep().isEnabled()) closeOpenLogs();
        });

        nextLook = loop.timers().timer(() -> {
            closeOtherLogs();
            keepLookingForTwin();
        });
        this.jobs = jobs;
        this.pass = pass;
        direct = new Source(_ -> pass.read());
        inDrop = new Source(_ -> pass.readDrop());
        this.acks = acks;
        this.shownBefore = shownBefore;
        shownUpTo = shownBefore;
    }

    /** Shows more messages, if there are any and the reader wants them. */
    public void proceed() {
        if (!begun || ended || !reader.wantsMessages()) return;
        if (!fetched.isEmpty()) show();
        if (!fetched.isEmpty() || !reader.wantsMessages()) return;
        direct.fetchIfUnread();
        inDrop.fetchIfUnread();
    }

    /** Deletes a stream's messages up to {@code seq}. False, and nothing happens, if too many acks are waiting. */
    public boolean ack(String stream, long seq, Receipt receipt) {
        boolean mustWait = !pass.hasShown(stream, seq);
        boolean isTaken = acks.add(stream, seq, shownUpTo, (result, failure) -> {
            if (result == AckResult.DONE || (failure == null && StreamLabels.isRouters(stream)))
                acknowledged.raise(stream, seq);
            receipt.onSettled(result == AckResult.AMBIGUOUS ? new AmbiguousLabel() : failure);
        });
        if (isTaken && mustWait) holdBack(stream);
        else if (isTaken) acknowledged.raise(stream, seq);
        return isTaken;
    }

    /** Mail for the drop is pushed, once that has been read. Before, the watch's streams could hold up the one that stores mail. */
    void follow(Executor routersThread) {
        afterFirstLetters = () -> pass.follow(() -> routersThread.execute(this::onNewsOfDrop));
    }

    /** For a mailbox that nothing else would tell of another router's mail. */
    void keepLookingForTwin() {
        if (!jobs.isStopped()) nextLook.after(LOOK_FOR_TWIN_MILLIS);
    }

    void poll() {
        pass.poll();
        onNewsOfDrop();
        closeOtherLogs();
    }

    boolean isHeldUp() {
        return pass.isHeldUp();
    }

    Reader reader() {
        return reader;
    }

    void onStored() {
        direct.unread = true;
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
        nextLook.cancel();
        pass.end();
        fetched.clear();
        return shownUpTo;
    }

    /** Until the pending acks have been carried out, which can be long after their replies. */
    private void holdBack(String label) {
        unsettled.merge(label, 1, Integer::sum);
        acks.afterPending(() -> {
            unsettled.computeIfPresent(label, (_, count) -> count == 1 ? null : count - 1);
            proceed();
        });
    }

    private void onNewsOfDrop() {
        inDrop.unread = true;
        proceed();
    }

    private void onFetched(Source source, Fetched result) {
        source.fetching = false;

        if (result.hasSpent) acks.eraseSpent();
        if (ended) return;
        if (source == inDrop && afterFirstLetters != null) {
            afterFirstLetters.run();
            afterFirstLetters = null;
        }
        source.unread |= !result.messages.isEmpty();
        direct.unread |= pass.mayLackOriginal();
        fetched.addAll(result.messages);
        if (source == direct && result.messages.isEmpty() && !closeAgain.isSet()) closeOpenLogs();
        proceed();
    }

    /** A reader that has seen all takes silence for absence. So what may still turn up is shown or made void as it falls due. */
    private void closeOpenLogs() {
        MailStore store = jobs.store();
        if (store != null && store.hasOpenLogs()) closeOtherLogs();
    }

    private void closeOtherLogs() {
        if (ended || closing) return;
        closing = true;
        jobs.run(MailStore::closeOtherLogs, this::onClosed, _ -> onClosed(true));
    }

    private void onClosed(boolean hadRoom) {
        closing = jobs.isStopped();
        if (!closing && !ended) closeAgain.after(hadRoom ? LogRecovery.EVERY_MILLIS : NO_ROOM_MILLIS);
        onStored();
    }

    private void show() {
        for (; !fetched.isEmpty(); fetched.remove()) {
            Shown next = fetched.element();
            boolean again = next.mayBeKnown() || next.number() <= shownBefore;
            if (unsettled.containsKey(next.message().stream())) return;
            if (again
                    && acknowledged.reaches(
                            next.message().stream(), next.message().seq())) continue;
            if (!reader.onStoredMessage(next.message(), again, () -> fetched.addFirst(next))) return;
            pass.onShown(next.message());
            shownUpTo = Math.max(shownUpTo, next.number());
        }
    }
}
