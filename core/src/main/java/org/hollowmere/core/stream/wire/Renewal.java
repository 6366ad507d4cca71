package org.hollowmere.core.stream.wire;

/** The cloves by which a stream keeps its place at a crowded destination. */
public sealed interface Renewal {
    /** From the responder: the stream will lose its place, unless a stamp with this effort arrives for this nonce. */
    record Notice(long nonce, int effort) implements Renewal {}

    /** From the initiator. */
    record Stamp(long stamp) implements Renewal {}
}
