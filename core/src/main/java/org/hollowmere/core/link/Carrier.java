package org.hollowmere.core.link;

import java.util.List;
import org.hollowmere.core.wire.Endpoint;

/** What a driver knows of the way by which its router's packets leave. */
public interface Carrier {
    /** Plain UDP, to anywhere. */
    Carrier UDP = new Carrier() {};

    /** False if a packet could not even leave for there just now, as from a machine that has only IPv6 to IPv4. */
    default boolean hasRouteTo(Endpoint relay) {
        return true;
    }

    /** The addresses, with port 0, of the bridges through which packets may leave. Each sees this machine's address. */
    default List<Endpoint> bridges() {
        return List.of();
    }

    /** If so, packets travel in TCP, whose delays would mislead the router's own estimate of its uplink. */
    default boolean isBridged() {
        return !bridges().isEmpty();
    }

    /** While it {@link #isBridged}: the rate at which packets have lately been delivered, when enough were waiting. */
    default int kbit() {
        return Links.NO_LIMIT;
    }

    /** False while another packet would only wait in a queue outside the router. */
    default boolean hasRoom() {
        return true;
    }

    /**
     * True for a few seconds at most, while its own connection is stuck or being replaced. Nothing is sent meanwhile, so
     * links count no losses and no unanswered probes against their neighbours.
     */
    default boolean isInterrupted() {
        return false;
    }

    /** The router sends nothing more until {@link #onWoken}, and neither must its carrier. */
    default void onAsleep() {}

    default void onWoken() {}

    /** Comes before a link's first packet. */
    default void onDialling(Contact relay) {}
}
