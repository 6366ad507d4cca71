package org.hollowmere.core.tunnel.relay;

import org.hollowmere.core.link.Link;

/** A cell that an endpoint has admitted. It holds its credit until the last of its parts is done. */
final class OpenedCell {
    final long arrivedAt;
    final Link.Priority priority;
    final boolean reserved;

    /** Its datagrams that have not left, and one more until all of them are unpacked. */
    int parts = 1;

    /** Whether its wait says anything of the endpoint's own queues. */
    boolean measured;

    OpenedCell(long arrivedAt, Link.Priority priority, boolean reserved) {
        this.arrivedAt = arrivedAt;
        this.priority = priority;
        this.reserved = reserved;
    }
}
