package org.hollowmere.core.tunnel.client;

import org.hollowmere.core.flow.CongestionWindow;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.cell.Lease;

/** One of a destination's own tunnels. */
public interface Tunnel {
    /**
     * Whether {@code router} is the guard or the middle hop, or at an address near one. Neither may be a datagram's
     * recipient. The far end may, because it learns where datagrams go in any case.
     */
    boolean hasInnerHop(Contact router);

    /** The round-trip time to the far end, when the tunnel is idle. */
    long roundTripMillis();

    /** The standing queue that one of its hops has recently reported, or 0. */
    long queueDelayMillis();

    /** Whether a link on its path has stopped answering. It may yet recover. */
    boolean isStalled();

    /** Whether it is being replaced because a hop is congested, stalled or leaving.  */
    boolean isFailing();

    /** Whether another tunnel should be used if there is one. */
    default boolean isImpaired() {
        return isStalled() || isFailing();
    }

    /** False once it has died or been retired. */
    boolean isInService();

    /** Whether nothing is wrong with it but its size. What it has taken then arrives, even after it leaves service. */
    default boolean isOnlyOutgrown() {
        return false;
    }

    /** Says that something sent this way went unanswered, so that the tunnel is tested soon. Cheap to repeat. */
    void suspect();

    interface Outbound extends Tunnel {

        /**
         * Sends to another destination, whose gateway must not be an inner hop. The datagram must not change later.
         */
        void send(Lease to, byte[] datagram, TraceTag tag);

        /** For a caller that has the lease's {@link Lease#nackTarget}, which takes a hash. */
        default void send(Lease to, long nackTarget, byte[] datagram, TraceTag tag) {
            send(to, datagram, tag);
        }

        /** As {@link #send}, but to a floodfill. */
        void post(Contact floodfill, byte[] datagram, TraceTag tag);

        /**
         * Whether the tunnel's queue is short enough to take more. If not, datagrams are still queued, up to a limit,
         * and then dropped.
         */
        boolean hasRoom();

        /** Whether its queue is so long that even datagrams which ignore {@link #hasRoom} should not be sent. */
        boolean isJammed();

        /** Whether a sender has long waited for room. It would never get any if others went on adding to the queue. */
        default boolean isRoomOverdue() {
            return false;
        }

        /** For what the sender expects to be acknowledged. The tunnel shrinks it, and the sender charges it and keeps to it. */
        CongestionWindow window(Lane lane);

        /** Whether {@code router} is the first hop, the one that knows who we are. */
        boolean hasGuard(Contact router);

        Contact endpoint();
    }

    interface Inbound extends Tunnel {
        Lease lease();
    }
}
