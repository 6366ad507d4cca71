package org.hollowmere.core.link;

import org.hollowmere.core.link.Link.Departure;
import org.hollowmere.core.link.Link.Priority;
import org.jspecify.annotations.Nullable;

/** A frame on its way out. It is always in exactly one queue, or in the pool. */
final class OutgoingFrame {
    /** Roughly what a frame's share of headers and tags adds. */
    private static final int OVERHEAD = 40;

    /** What the heap needs for a frame and its departure, beyond its buffer. */
    static final int STATE_BYTES = 128;

    final byte[] bytes;
    int length;
    Priority priority = Priority.EXPEDITED;
    long number;
    long packet;
    long queuedAt;
    long firstSentAt;
    long sentAt;
    int attempts;

    /** An ack has named a later packet, and not this one. */
    boolean overtaken;

    /** Nobody waits for it. Once it has been sent, that its packet was {@link Deferrable}. */
    boolean unhurried;

    /** It is charged to the memory for signals. */
    boolean forced;

    /** It had a {@link #departure}, and so was sent under a tunnel's credit. */
    boolean credited;

    @Nullable
    Departure departure;

    @Nullable
    OutgoingFrame next;

    // For a FairFrameQueue.
    long finish;

    @Nullable
    OutgoingFrame child;

    /** The next frame of its flow, which enters the heap when this one leaves. */
    @Nullable
    OutgoingFrame behind;

    FairFrameQueue.@Nullable Flow flow;

    OutgoingFrame(int capacity) {
        bytes = new byte[capacity];
    }

    int heapBytes() {
        return bytes.length + STATE_BYTES;
    }

    int cost() {
        return length + OVERHEAD;
    }
}
