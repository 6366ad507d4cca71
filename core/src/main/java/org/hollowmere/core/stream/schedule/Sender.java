package org.hollowmere.core.stream.schedule;

import org.hollowmere.core.tunnel.cell.Nack;

/** A stream, as the {@link SendScheduler} sees it. Each method that sends does so once, and only if it may. */
public interface Sender {
    enum Progress {
        SENT,
        /** Nothing to send, or blocked by something that will wake the stream. */
        IDLE,
        /** The tunnels that this stream may use are full. */
        NO_ROOM,
        /** So are the windows of the peer's leases. */
        NO_ROOM_AT_PEER
    }

    PeerKey peer();

    /** Sends a due ACK, probe or END, piggybacked on fragments if any may be sent. */
    Progress sendAnswer();

    /** Sends one datagram of fragments, with any hedged copy, session init and reply leases. */
    Progress sendFragments();

    /** Sends its first datagram or its probe, unless that has gone in its ordinary turn. */
    Progress sendUrgent();

    boolean hasData();

    /** Whether anything has been sent or received on its session. */
    boolean mayBeKnownToPeer();

    /** When its oldest message can no longer be handed over. */
    long deadline();

    long oldestAcceptedAt();

    /** It may try again, after a rest in its peer's {@link RetryQueue}. */
    void onRested();

    void onNack(long target, Nack nack, long waitMillis);
}
