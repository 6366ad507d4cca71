package org.hollowmere.daemon.api;

import java.util.Map;
import java.util.function.BooleanSupplier;
import org.hollowmere.client.Client;
import org.hollowmere.client.Json;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.Timer;
import org.hollowmere.daemon.mail.Mailbox;
import org.hollowmere.daemon.mail.MailboxCursor;
import org.hollowmere.daemon.mail.Reader;
import org.hollowmere.daemon.mail.box.StorageFailure;
import org.hollowmere.daemon.mail.box.StoredMessage;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;

/** A connection that reads a mailbox, and may send from it. The mailbox outlives it. */
final class MailboxBinding implements DestinationBinding, Reader {
    private static final long RETRY_MILLIS = 250;

    private final Mailbox mailbox;
    private final PendingOpen pendingOpen;
    private final LabelledStreams labelledStreams;
    private final OutputQueue outputQueue;
    private final Runnable hangUp;
    private final BooleanSupplier hasInputEnded;
    private final MailboxCursor cursor;
    /** Set while the router has no memory for the next message. */
    private final Timer retry;
    /** How many more bytes the reader will take. The last read may overdraw it. */
    private long credit;

    private boolean isReachable;
    private boolean isReadable;

    MailboxBinding(
            Mailbox mailbox,
            long credit,
            Reactor loop,
            PendingOpen pendingOpen,
            LabelledStreams labelledStreams,
            OutputQueue outputQueue,
            Runnable hangUp,
            BooleanSupplier hasInputEnded) {
        this.hasInputEnded = hasInputEnded;
        this.mailbox = mailbox;
        this.pendingOpen = pendingOpen;
        this.labelledStreams = labelledStreams;
        this.outputQueue = outputQueue;
        this.hangUp = hangUp;
        this.credit = credit;
        cursor = mailbox.attach(this);
        retry = loop.timer(cursor::proceed);
        if (mailbox.destination().isReady()) onReady();
    }

    @Override
    public Destination destination() {
        return mailbox.destination();
    }

    @Override
    public @Nullable Stream incoming(String label) {
        return mailbox.liveStream(label);
    }

    @Override
    public void ack(String label, long seq, ApiReply reply) throws Rejection {
        boolean taken = cursor.ack(label, seq, failure -> {
            if (failure == null) reply.ok();
            else reply.reject(Rejection.of(failure));
        });
        if (!taken)
            throw Rejection.of(
                    Reason.NO_CAPACITY, "Too many acknowledgements are waiting to be stored. Send it again.");
    }

    /** The mailbox's storage has answered. */
    void onReadable() {
        isReadable = true;
        if (isReachable) onReady();
    }

    void grant(long bytes) {
        credit = credit > Long.MAX_VALUE - bytes ? Long.MAX_VALUE : credit + bytes;
        cursor.proceed();
    }

    @Override
    public void onFlushed() {
        cursor.proceed();
    }

    @Override
    public void close() {
        retry.cancel();
        mailbox.detach();
    }

    @Override
    public boolean wantsMessages() {
        return pendingOpen.isAnswered() && credit > 0 && !retry.isSet() && outputQueue.isNearlyEmpty();
    }

    @Override
    public boolean onStoredMessage(StoredMessage stored, boolean again, Runnable putBack) {
        Map<String, Object> line = Json.object(
                "event",
                "message",
                "stream",
                stored.label(),
                "from",
                stored.from().revealText(),
                "seq",
                stored.seq(),
                "data",
                stored.data());
        if (again) line.put("again", true);
        int cost = stored.data().length + Client.BYTES_PER_MESSAGE;
        boolean taken = outputQueue.addStoredMessage(line, stored.data(), () -> {
            putBack.run();
            retry.after(RETRY_MILLIS);
            grant(cost);
        });
        if (taken) credit -= cost;
        else retry.after(RETRY_MILLIS);
        return taken;
    }

    @Override
    public void onStopped(StorageFailure why) {
        Rejection rejection = Rejection.of(why);
        if (!pendingOpen.isAnswered()) {
            pendingOpen.fail(rejection);
            return;
        }
        hangUp.run(); // This ends its streams, whose events come first.
        outputQueue.event("stopped", "error", rejection.code(), "hint", rejection.hint(null));
    }

    @Override
    public void leaveIfGone() {
        if (!isReadable && hasInputEnded.getAsBoolean()) pendingOpen.fail(Rejection.taken());
    }

    @Override
    public @Nullable Object labelOf(Stream stream) {
        LabelledStream labelled = labelledStreams.of(stream);
        return labelled == null ? null : labelled.label();
    }

    @Override
    public void onReady() {
        isReachable = true;
        if (!isReadable || pendingOpen.isAnswered()) return;
        pendingOpen.succeedWith(
                "address", mailbox.destination().address().revealText(), "unbroken_since", mailbox.unbrokenSince());
        mailbox.restoredWarning().ifPresent(warning -> outputQueue.event("restored", "hint", warning));
    }

    @Override
    public void onPublished(long version) {
        pendingOpen.onPublished(version);
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        labelledStreams.onDelivered(stream, seq);
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        labelledStreams.onFailed(stream, seq, outcome, reason);
    }

    @Override
    public void onRoom(Stream stream) {
        labelledStreams.onRoom(stream);
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        labelledStreams.onClosed(stream, reason);
    }
}
