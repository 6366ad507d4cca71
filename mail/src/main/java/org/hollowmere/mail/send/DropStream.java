package org.hollowmere.mail.send;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.OutcomeDeadline;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.Letter;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * A stream to a drop, which is one way. Several of its letters may be on their way at once. Outcomes come in order, so a message
 * is called stored only if all before it are, and the owner shows none whose predecessor is missing.
 */
public final class DropStream implements Stream {
    /** Hosts remember an ack for eight days longer than its letter, so a later successor would seem to follow a gap. */
    private static final long LONGEST_IDLE_MILLIS = Duration.ofDays(7).toMillis();
    /** The monotonic clock stops while a machine is suspended, so the network's is read too, this often. */
    private static final long LOOK_MILLIS = 1_000;

    private static final int MESSAGE_OVERHEAD = 64;
    /** More than its bytes, for its proof of work. */
    private static final int LETTER_OVERHEAD = 4096;
    /** Unless it has only one message. */
    private static final int LETTER_BYTES = 128 << 10;

    /** The messages of one letter, from their acceptance to their outcome. */
    final class Draft {
        final Correspondence via;
        final long first = nextSeq;
        final List<Message> messages = new ArrayList<>();
        final long acceptedAt = outbox.host.loop().now();
        private final OutcomeDeadline deadline = new OutcomeDeadline(outbox.host.clock(), acceptedAt);
        int size;
        /** It takes no more messages. */
        boolean isSealed;
        /** Set once a host may have it. */
        long until;

        boolean isStored;

        @Nullable
        Reason failure;

        Draft(Correspondence via) {
            this.via = via;
        }

        DropStream stream() {
            return DropStream.this;
        }

        long millisLeft() {
            long now = outbox.host.loop().now();
            return deadline.failsAt(now) - now;
        }
    }

    private final Outbox outbox;
    private final DropAddress to;
    private final long id = Platform.current().random().nextLong();
    private final Deque<Draft> unsettled = new ArrayDeque<>(0);
    private final Timer timer;

    /** The first message's. Every letter repeats it, since the owner may have erased the first. */
    private byte[] header = {};

    private long nextSeq;
    private Optional<Position> lastSent = Optional.empty();
    private long lastUsedAt;
    private long storedUntil;
    private int wantedBytes;
    private boolean isClosing;
    private boolean hasFailedLetter;
    private @Nullable Reason abortedFor;
    private boolean hasEnded;

    DropStream(Outbox outbox, DropAddress to) {
        this.outbox = outbox;
        this.to = to;
        lastUsedAt = outbox.host.loop().now();
        timer = outbox.host.loop().after(LONGEST_IDLE_MILLIS, this::report);
    }

    public DropAddress drop() {
        return to;
    }

    /** Of the message that was last delivered: until when it waits, in Unix milliseconds. */
    public long storedUntil() {
        return storedUntil;
    }

    @Override
    public Address peer() {
        return to.owner();
    }

    @Override
    public boolean hasRoomFor(int dataBytes) {
        wantedBytes = dataBytes;
        if (!isClosing && hasIdledByNetworkTime()) close();
        if (isClosing) return true; // So that it is refused at once.
        try {
            Correspondence via = outbox.host.sleep().isOnline() ? outbox.correspondenceWith(to) : null;
            if (via != null && via.hasRoomFor(dataBytes)) return true;
        } catch (Refused _) {
            // The router may have tunnels to spare again before the send is given up.
        }
        outbox.onWantsRoom(this);
        return false;
    }

    @Override
    public long send(Message message) throws Refused {
        if (isClosing) throw new Refused(Reason.STREAM_CLOSED);
        if (message.data().length > Message.MAX_DATA) throw new Refused(Reason.TOO_LARGE);
        if (!hasRoomFor(message.data().length)) throw new Refused(Reason.NO_CAPACITY);
        int size = message.data().length + MESSAGE_OVERHEAD;
        Draft draft = unsettled.peekLast();
        if (draft == null
                || draft.isSealed
                || draft.size + size > LETTER_BYTES
                || draft.messages.size() == Letter.MAX_MESSAGES) {
            draft = new Draft(Objects.requireNonNull(outbox.correspondenceWith(to)));
            unsettled.add(draft);
            size += LETTER_OVERHEAD;
        }
        if (nextSeq == 0) header = message.header();
        draft.messages.add(message.withHeader(header));
        draft.via.onGrown(draft, size);
        lastUsedAt = outbox.host.loop().now();
        timer.noLaterThan(lastUsedAt + LOOK_MILLIS);
        return nextSeq++;
    }

    @Override
    public long bytesAcknowledged() {
        return 0;
    }

    @Override
    public void ack(long seq) {
        throw new IllegalStateException("nothing arrives on a stream to a drop");
    }

    @Override
    public Receipt deliveredAs() {
        return Receipt.STORED;
    }

    @Override
    public void close() {
        isClosing = true;
        if (!hasEnded) timer.after(0);
    }

    @Override
    public void abort(Reason reason) {
        if (abortedFor == null) abortedFor = reason;
        close();
    }

    boolean hasWantedRoom() {
        return hasRoomFor(wantedBytes);
    }

    /** Whether another of its letters could still be read. */
    boolean isSending() {
        return !hasEnded && !hasFailedLetter && abortedFor == null;
    }

    /** For its next letter, once the last has been {@linkplain #onSent sent}. It has no address for answers yet. */
    Letter seal(Draft draft) {
        draft.isSealed = true;
        return new Letter(id, draft.first, lastSent, draft == unsettled.peek(), Optional.empty(), draft.messages);
    }

    void onSent(Draft draft, Position position) {
        lastSent = Optional.of(position);
        draft.until = DropFormat.until(position);
    }

    void onResult(Draft draft, Optional<Reason> failure) {
        draft.isStored = failure.isEmpty();
        draft.failure = failure.orElse(null);
        hasFailedLetter |= failure.isPresent();
        if (!hasEnded) timer.after(0);
    }

    /** Ends it without a word to the listener. */
    void discard() {
        hasEnded = isClosing = true;
        timer.cancel();
        while (!unsettled.isEmpty()) settleFirst();
        outbox.onEnded(this);
    }

    private void report() {
        while (!unsettled.isEmpty() && unsettled.element().isStored) {
            Draft stored = settleFirst();
            storedUntil = stored.until;
            for (int i = 0; i < stored.messages.size(); i++) outbox.listener.onDelivered(this, stored.first + i);
        }
        if (hasEnded) return;
        Reason end = whyEnd();
        if (end != null) end(end);
        else if (unsettled.isEmpty()) timer.at(lastUsedAt + LONGEST_IDLE_MILLIS);
        else timer.after(Math.min(LOOK_MILLIS, unsettled.element().millisLeft()));
    }

    /** Its timer does not count a suspend. */
    private boolean hasIdledByNetworkTime() {
        return unsettled.isEmpty()
                && lastSent.isPresent()
                && outbox.host.clock().now() - 1000 * lastSent.get().began() >= LONGEST_IDLE_MILLIS;
    }

    private @Nullable Reason whyEnd() {
        Draft oldest = unsettled.peek();
        if (abortedFor != null) return abortedFor;
        if (oldest != null) return oldest.failure == null && oldest.millisLeft() <= 0 ? Reason.TIMEOUT : oldest.failure;
        return isClosing || outbox.host.loop().now() - lastUsedAt >= LONGEST_IDLE_MILLIS ? Reason.STREAM_CLOSED : null;
    }

    private void end(Reason reason) {
        List<Draft> failed = List.copyOf(unsettled);
        discard();
        for (Draft draft : failed) {
            // Even a host that has refused a letter could show it.
            Outcome outcome = draft.until == 0 ? Outcome.NOT_DELIVERED : Outcome.UNKNOWN;
            for (int i = 0; i < draft.messages.size(); i++)
                outbox.listener.onFailed(this, draft.first + i, outcome, reason);
        }
        outbox.listener.onClosed(this, reason);
    }

    private Draft settleFirst() {
        Draft draft = unsettled.remove();
        draft.via.onSettled(draft);
        return draft;
    }
}
