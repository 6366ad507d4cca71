package org.hollowmere.daemon.api;

import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.mail.send.Outbox;
import org.jspecify.annotations.Nullable;

/** Binds a connection to its destination. The two kinds differ in how they receive messages, but send alike. */
interface DestinationBinding {
    Destination destination();

    Outbox outbox();

    /** A live stream that a peer opened, and that the connection has not yet had a {@link LabelledStream} for. */
    @Nullable
    Stream incoming(String label);

    /** Where a new stream goes that answers the messages with this label. */
    default @Nullable Recipient answerTo(String label) throws Rejection {
        return null;
    }

    /** An open stream on which a sender who cannot be called has repeated the keyed message that began that one. */
    default @Nullable Stream repeatOf(String label) {
        return null;
    }

    default boolean wasRepeated(Stream stream) {
        return false;
    }

    /** Whether a send on that label of the router's opens such a stream, when the peer's own has ended. */
    default boolean outlivesItsStream(String label) {
        return false;
    }

    /** What such a stream brings back, so that the peer knows which of its own is answered. */
    default byte[] ticketOf(String label) {
        return new byte[0];
    }

    void ack(String label, long seq, ApiReply reply) throws Rejection;

    /** Called after output was written, when the application may have room for more. */
    default void onFlushed() {}

    void close();

    /** Before a stream is opened under a label of the application's. False if stored mail has come under it. */
    default boolean takeLabel(String label) {
        return true;
    }
}
