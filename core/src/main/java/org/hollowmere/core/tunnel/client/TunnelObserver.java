package org.hollowmere.core.tunnel.client;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.cell.Notice;

/** What happens to one destination's tunnels. Tunnels are numbered by their owner, from 0. */
public interface TunnelObserver {
    enum BuildResult {
        BUILT,
        REFUSED,
        UNREACHABLE,
        TIMED_OUT
    }

    enum Ending {
        /** Replaced, as planned. */
        RETIRED,
        LOST,
        /** No longer wanted, and not replaced. */
        CLOSED
    }

    /** The destination wants one more tunnel than before: it has just opened, or its load has grown. */
    default void onNeeded() {}

    /** {@code hops} runs from the guard to the far end. */
    default void onBuildStarted(int tunnel, boolean inbound, List<Contact> hops) {}

    default void onBuildEnded(int tunnel, BuildResult result) {}

    /** {@code leaseId} is 0 for an outbound tunnel. */
    default void onInService(int tunnel, long leaseId) {}

    default void onOutOfService(int tunnel, Ending ending) {}

    /** A datagram went out through {@code tunnel}, to a gateway or a floodfill. */
    default void onSent(int tunnel, Contact to, boolean toGateway, int length, TraceTag tag) {}

    /** The hop {@code from} has reported something. */
    default void onNotice(int tunnel, Notice notice, Contact from) {}

    /** An empty cell was sent or asked for, to see whether a tunnel works. */
    default void onEmptyCell() {}
}
