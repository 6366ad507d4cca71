package org.hollowmere.core.stream;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.time.OutcomeDeadline;
import org.jspecify.annotations.Nullable;

/** A two-way message stream with one incarnation of one destination. Each direction numbers its messages from 0. */
public interface Stream {
    /** Every accepted message is delivered or fails within this time. */
    long OUTCOME_WITHIN_MILLIS = OutcomeDeadline.PROMISED_MILLIS;

    Address peer();

    /** The name of the invited reader who opened it, if we are a private site. */
    default @Nullable String reader() {
        return null;
    }

    /** Before its first message: it enters a private site with this authentic invitation, and none other that its destination has. */
    default void useOnly(SiteInvitation invitation) {}

    /** Which of the peer's routers has a stream that we opened. It is known from the first {@link StreamListener#onDelivered}. */
    default Slot slot() {
        return Slot.SOLE;
    }

    /**
     * Whether a message with that much data would be accepted now. False while a new stream waits for admission, the
     * window is full, or a congested network could not carry so much in time. {@link StreamListener#onRoom} then
     * follows, unless the stream closes. Room for one long message says nothing of another, even a shorter one.
     */
    boolean hasRoomFor(int dataBytes);

    /** The same for a short message. */
    default boolean hasRoom() {
        return hasRoomFor(0);
    }

    /** Accepts a message, whose bytes must not change later, and returns its number. A full window is NO_CAPACITY. */
    long send(Message message) throws Refused;

    /**
     * How many bytes of our messages the peer's router has acknowledged so far. It shows that a long message is making
     * progress, and never that one has been delivered.
     */
    long bytesAcknowledged();

    /** How many fragments of the peer's messages have arrived so far. It shows that a long message is making progress. */
    default long fragmentsReceived() {
        return 0;
    }

    /** How much of our messages without an outcome is in memory that was lent for speed, and that no other stream needs. */
    default int borrowedBytes() {
        return 0;
    }

    /** Reports that the application has every message up to and including {@code seq}. Only this produces a receipt. */
    void ack(long seq);

    /** For a mailbox, which gives all the receipts of a stream as one kind. */
    default void ack(long seq, Receipt kind) {
        ack(seq);
    }

    /** What the peer's receipts stand for. It is known from the first {@link StreamListener#onDelivered}. */
    default Receipt deliveredAs() {
        return Receipt.ACKNOWLEDGED;
    }

    /**
     * Says whether the application is waiting for its receipts, as it is taken to be. If not, the receipt for a short reply
     * may wait some seconds for the peer's next message. The reply itself arrives as soon as any message does.
     */
    default void setAwaitingReceipts(boolean awaiting) {}

    /** Says that the peer acknowledges each message as it arrives. Room then does not depend on how fast its receipts have come. */
    default void expectPromptReceipts() {}

    /**
     * For a caller that loses nothing by giving up: the stream ends with NOT_FOUND as soon as floodfills are sure that they
     * have no record of its peer, or with NO_RECORD once they have lacked it for so long. Otherwise it is looked for until the first message runs out of time.
     */
    default void awaitRecordOnlyFor(long millis) {}

    /**
     * Ends the stream with TIMEOUT, unless something comes from its peer within the time of a message. It needs no room, and the
     * peer's application sees nothing of it.
     */
    default void checkPeer() {}

    /** Accepts no more messages, and ends the stream in both directions once each accepted one has an outcome. */
    void close();

    /** Ends the stream at once, and tells the peer why. Messages without an outcome fail. */
    void abort(Reason reason);
}
