package org.hollowmere.daemon.mail;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.daemon.mail.MailStore.Verdict;
import org.hollowmere.node.Budget;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.node.problem.Problem;
import org.jspecify.annotations.Nullable;

/** A destination that stays up without an application, and keeps messages on disk until one acknowledges them. */
public final class Mailbox implements Destination.Listener {
    /** What must be loaded from disk before a mailbox can go online. */
    record Contents(String name, Seed keys, MailStore store, long newestId, boolean isNew) {}

    /** A reader's requests wait for the stored labels, and each must be answered within 55 s. */
    private static final long LONGEST_RETRYING_MILLIS = 40_000;

    private final String name;
    private final RouterLoop loop;
    private final Worker diskWorker;
    private final MailStore store;
    private final Consumer<Exception> onTrouble;
    private final FullMailboxWarning fullWarning;
    private final GroupCommit groupCommit;
    private final AckQueue acks;
    private final Destination destination;
    private long shownUpTo;
    private @Nullable MailboxCursor cursor;

    Mailbox(RouterLoop loop, Worker diskWorker, Contents contents, Budget budget, Consumer<Exception> onTrouble)
            throws Refused {
        this.name = contents.name;
        this.loop = loop;
        this.diskWorker = diskWorker;
        this.store = contents.store;
        this.onTrouble = onTrouble;
        // What an earlier run delivered is not recorded, so that mail can be read from a full disk.
        shownUpTo = contents.newestId;
        fullWarning = new FullMailboxWarning(contents.name, loop::now);
        groupCommit = new GroupCommit(loop, diskWorker, store, budget, this::onStored, onTrouble);
        acks = new AckQueue(diskWorker, store, onTrouble);
        destination = loop.destinations().open(contents.keys, true, this);
    }

    public Destination destination() {
        return destination;
    }

    /** As {@link Continuity#since}. */
    public long unbrokenSince() {
        return store.continuity().since();
    }

    /** Present if it has lately been started from a copy. */
    public Optional<String> restoredWarning() {
        return store.continuity().warning(name);
    }

    public boolean hasReader() {
        return cursor != null;
    }

    public MailboxCursor attach(Reader reader) {
        cursor = new MailboxCursor(reader, loop, diskWorker, store, acks, shownUpTo, onTrouble);
        cursor.begin();
        return cursor;
    }

    public void detach() {
        if (cursor != null) shownUpTo = cursor.end();
        cursor = null;
    }

    /**
     * Finds the labels that earlier readers chose, and that mail still has: at most {@code limit} from the disk, and
     * those of mail on its way there. If the disk keeps failing, the reader is stopped instead.
     */
    public void findReadersLabels(int limit, Consumer<List<String>> found) {
        MailboxCursor asker = Objects.requireNonNull(cursor);
        long giveUpAt = loop.now() + LONGEST_RETRYING_MILLIS;
        acks.afterPending(() -> findLabelsFor(asker, limit, giveUpAt, found));
    }

    /** The stream on which messages with this label arrived, if it is still open. */
    public @Nullable Stream liveStream(String label) {
        return groupCommit.liveStream(label);
    }

    @Override
    public void onMessage(Stream stream, long seq, Message message, long deadline) {
        Object readersLabel = cursor == null ? null : cursor.reader().labelOf(stream);
        groupCommit.onMessage(stream, readersLabel, seq, message, deadline);
        onReady(); // A peer has reached it, so it is ready even if no floodfill has lately confirmed that.
    }

    @Override
    public void onReady() {
        if (cursor != null) cursor.reader().onReady();
    }

    @Override
    public void onStillReady() {
        onReady();
    }

    @Override
    public void onPublished(long version) {
        if (cursor != null) cursor.reader().onPublished(version);
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        if (cursor != null) cursor.reader().onDelivered(stream, seq);
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        if (cursor != null) cursor.reader().onFailed(stream, seq, outcome, reason);
    }

    @Override
    public void onRoom(Stream stream) {
        if (cursor != null) cursor.reader().onRoom(stream);
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        groupCommit.onClosed(stream);
        if (cursor != null) cursor.reader().onClosed(stream, reason);
    }

    /** Goes offline, and sends nothing more to the disk. */
    void close() {
        groupCommit.stop();
        acks.stop();
        destination.close();
    }

    /** Like {@link #close}, and tells the reader why. */
    void stop(Problem problem) {
        close();
        if (cursor == null) return;
        cursor.end();
        cursor.reader().onStopped(problem);
    }

    /** As {@link AckQueue#afterPending}. */
    void afterPendingAcks(Runnable action) {
        acks.afterPending(action);
    }

    FullMailboxWarning fullWarning() {
        return fullWarning;
    }

    MailStore store() {
        return store;
    }

    private void findLabelsFor(MailboxCursor asker, int limit, long giveUpAt, Consumer<List<String>> found) {
        if (asker != cursor) return;
        List<String> queued = groupCommit.queuedReadersLabels();
        diskWorker.run(
                () -> store.readersLabels(limit),
                labels -> {
                    labels.addAll(queued);
                    if (asker == cursor) found.accept(labels);
                },
                failure -> {
                    onTrouble.accept(failure);
                    if (asker != cursor) return;
                    if (loop.now() >= giveUpAt) asker.reader().onStopped(MailFile.explain(failure, store.file()));
                    else loop.after(MailboxCursor.RETRY_MILLIS, () -> findLabelsFor(asker, limit, giveUpAt, found));
                });
    }

    private void onStored(List<Verdict> verdicts) {
        fullWarning.note(verdicts);
        if (cursor != null) cursor.onStored();
    }
}
