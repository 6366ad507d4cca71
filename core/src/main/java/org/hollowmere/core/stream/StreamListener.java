package org.hollowmere.core.stream;

/**
 * What happens on a destination's streams. Never called from inside a call on a {@link Stream}, so a listener may call
 * streams freely.
 */
public interface StreamListener {
    /**
     * The next message, in order; for a stream that the peer opened, the first news of it. The message must not be
     * handed over after {@code deadline}, on the driver's monotonic clock: if it cannot be, abort the stream.
     */
    void onMessage(Stream stream, long seq, Message message, long deadline);

    void onDelivered(Stream stream, long seq);

    void onFailed(Stream stream, long seq, Outcome outcome, Reason reason);

    void onRoom(Stream stream);

    /** The last event of a stream, after every outcome. An orderly end has the reason STREAM_CLOSED. */
    void onClosed(Stream stream, Reason reason);
}
