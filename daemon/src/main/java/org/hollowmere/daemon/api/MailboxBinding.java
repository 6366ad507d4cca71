package org.hollowmere.daemon.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.hollowmere.client.Client;
import org.hollowmere.client.Json;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.Mailbox;
import org.hollowmere.mail.MailboxCursor;
import org.hollowmere.mail.Reader;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.Heading;
import org.hollowmere.mail.facts.Origin;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.hosts.HostedDrop;
import org.hollowmere.mail.send.Outbox;
import org.hollowmere.node.RouterLoop;
import org.jspecify.annotations.Nullable;

/** A connection that reads a mailbox, and may send from it. The mailbox outlives it. */
final class MailboxBinding implements DestinationBinding, Reader {
    private static final long RETRY_MILLIS = 250;

    private static final int CACHED_RETURN_PATHS = 4096;
    private static final int MAX_OVERDRAFT_BYTES = 2 << 20;

    /**
     * What a peer's stream says of answers.
     *
     * @param key as in {@link Origin}
     * @param outlivesStream whether a send on its label opens a new stream, once the peer's has ended
     */
    private record ReturnPath(
            Address from,
            byte[] header,
            byte[] key,
            @Nullable String replyTo,
            byte[] ticket,
            @Nullable Object answers,
            boolean outlivesStream,
            boolean isInSeries) {}

    private final Mailbox mailbox;
    private final Outbox outbox;
    /** Of the streams that were last shown or answered, by their labels. The mailbox has the others. */
    private final SequencedMap<String, ReturnPath> returnPaths = new LinkedHashMap<>();

    private final PendingOpen pendingOpen;
    private final LabelledStreams labelledStreams;
    private final OutputQueue outputQueue;
    private final Runnable hangUp;
    private final BooleanSupplier hasInputEnded;
    private final MailboxCursor cursor;
    private final NetworkTime clock;
    /** Set while the router has no memory for the next message. */
    private final Timer retry;
    /** How many more bytes the reader will take. The last read may overdraw it. */
    private long credit;

    /** The messages that are written or queued. */
    private long shown;

    private boolean isReachable;
    private boolean isReadable;

    MailboxBinding(
            Mailbox mailbox,
            Outbox outbox,
            long credit,
            RouterLoop loop,
            PendingOpen pendingOpen,
            LabelledStreams labelledStreams,
            OutputQueue outputQueue,
            Runnable hangUp,
            BooleanSupplier hasInputEnded) {
        this.hasInputEnded = hasInputEnded;
        this.mailbox = mailbox;
        this.outbox = outbox;
        this.pendingOpen = pendingOpen;
        this.labelledStreams = labelledStreams;
        this.outputQueue = outputQueue;
        this.hangUp = hangUp;
        this.credit = credit;
        clock = loop.router().clock();
        cursor = mailbox.attach(this);
        retry = loop.timer(cursor::proceed);
        if (mailbox.destination().isReady()) onReady();
    }

    @Override
    public Destination destination() {
        return mailbox.destination();
    }

    @Override
    public Outbox outbox() {
        return outbox;
    }

    @Override
    public @Nullable Recipient answerTo(String label) throws Rejection {
        ReturnPath path = returnPaths.get(label);
        if (path == null) return null;

        return path.replyTo == null ? new Recipient.Online(path.from) : Recipient.parse(path.replyTo);
    }

    @Override
    public @Nullable Stream repeatOf(String label) {
        ReturnPath path = returnPaths.get(label);
        return path == null ? null : mailbox.liveRepeat(path.key, label);
    }

    @Override
    public boolean wasRepeated(Stream stream) {
        return mailbox.wasRepeated(stream);
    }

    @Override
    public boolean outlivesItsStream(String label) {
        ReturnPath path = returnPaths.get(label);
        return path != null && path.outlivesStream;
    }

    boolean knowsReturnPathOf(String label) {
        return returnPaths.containsKey(label);
    }

    /** Has {@link #answerTo} know that stream again, if the mailbox does. One of the two callbacks follows. */
    void findReturnPathOf(String label, Runnable then, Consumer<StorageFailure> onFailure) {
        cursor.findOrigin(
                label,
                origin -> {
                    origin.ifPresent(it -> noteOrigin(label, it));
                    then.run();
                },
                onFailure);
    }

    @Override
    public boolean takeLabel(String label) {
        return cursor.takeLabel(label);
    }

    @Override
    public byte[] ticketOf(String label) {
        ReturnPath path = returnPaths.get(label);
        return path == null ? new byte[0] : path.ticket;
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

    void fetch(ApiReply reply) throws Rejection {
        boolean taken = cursor.fetchAll(failure -> {
            if (failure == null) reply.ok("shown", shown);
            else reply.reject(Rejection.of(failure));
        });
        if (!taken) throw Rejection.badRequest("The last fetch has no reply yet.");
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
        outbox.close();
        mailbox.detach();
    }

    @Override
    public boolean wantsMessages() {
        return pendingOpen.isAnswered() && credit > 0 && !retry.isSet() && outputQueue.isNearlyEmpty();
    }

    @Override
    public boolean onStoredMessage(StoredMessage stored, boolean again, Runnable putBack) {
        int cost = stored.data().length + Client.BYTES_PER_MESSAGE;
        if (credit - cost < -MAX_OVERDRAFT_BYTES) return false;
        Map<String, Object> line =
                Json.object("stream", stored.label(), "from", stored.from().revealText(), "seq", stored.seq());
        if (again) line.put("again", true);
        StoredMessage.Posting posting = Objects.requireNonNull(stored.posting());
        line.put("stream_id", posting.streamId());
        ReturnPath path = noteOrigin(stored.stream(), posting.origin());
        Object answers = posting.asked() != null ? posting.asked() : path.answers;
        if (answers != null) line.put("answers", answers);
        if (path.replyTo != null) line.put("reply_to", path.replyTo);
        if (path.isInSeries) line.put("in_series", true);
        if (posting.followsGap()) line.put("gap", true);
        if (posting.sentAt() > 0 && clock.isSynchronised())
            line.put("age", Math.max(0, clock.now() - posting.sentAt()));
        boolean taken = outputQueue.addStoredMessage(line, stored.data(), () -> {
            shown--;
            putBack.run();
            retry.after(RETRY_MILLIS);
            grant(cost);
        });
        if (!taken) {
            retry.after(RETRY_MILLIS);
            return false;
        }
        credit -= cost;
        shown++;
        return true;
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

    /** What comes back on an answer to a drop's stream needs another label, or an ack would name two streams. */
    @Override
    public @Nullable Object labelOf(Stream stream) {
        LabelledStream labelled = labelledStreams.of(stream);
        return labelled == null || StreamLabels.isRouters(labelled.label().toString()) ? null : labelled.label();
    }

    @Override
    public void onReady() {
        isReachable = true;
        if (!isReadable || pendingOpen.isAnswered()) return;
        var fields = new ArrayList<Object>(
                List.of("address", destination().address().revealText(), "unbroken_since", mailbox.unbrokenSince()));
        fields.addAll(List.of("publish", mailbox.publishes()));
        HostedDrop drop = mailbox.drop();
        if (drop != null) fields.addAll(List.of("drop", drop.address().revealText(), "quota", drop.quotaBytes()));
        pendingOpen.succeedWith(fields.toArray());
        mailbox.restoredWarning().ifPresent(warning -> outputQueue.event("restored", "hint", warning));
    }

    @Override
    public void onPublished(long version) {
        pendingOpen.onPublished(version);
    }

    @Override
    public void onRepeated(Stream earlier) {
        labelledStreams.onRepeated(earlier);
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

    private ReturnPath noteOrigin(String label, Origin origin) {
        ReturnPath path = returnPaths.get(label);
        if (path == null || !Arrays.equals(path.header, origin.header())) {
            Stream live = mailbox.liveStream(label);
            LabelledStream sentOn =
                    live == null || labelledStreams.named(label) != null ? null : labelledStreams.of(live);
            Heading heading = Heading.of(origin.header(), origin.from());
            path = new ReturnPath(
                    origin.from(),
                    origin.header(),
                    origin.key(),
                    heading.replyTo().map(DropAddress::revealText).orElse(null),
                    heading.ticket(),
                    outbox.labelAnsweredBy(heading, origin.from()).orElse(sentOn == null ? null : sentOn.label()),
                    origin.isInDrop() || heading.replyTo().isPresent() || sentOn != null,
                    heading.series().isPresent());
        }
        returnPaths.putLast(label, path);
        if (returnPaths.size() > CACHED_RETURN_PATHS) returnPaths.pollFirstEntry();
        return path;
    }
}
