package org.hollowmere.core.link;

import org.hollowmere.core.wire.Endpoint;

/** Whom a link was dialled to. Comparable, so that a hash table stays fast when a stranger chooses the keys. */
record Neighbour(RouterId id, Endpoint endpoint) implements Comparable<Neighbour> {
    @Override
    public int compareTo(Neighbour other) {
        int order = id.compareTo(other.id);
        if (order == 0) order = Long.compare(endpoint.low(), other.endpoint.low());
        if (order == 0) order = Long.compare(endpoint.high(), other.endpoint.high());
        return order == 0 ? Integer.compare(endpoint.port(), other.endpoint.port()) : order;
    }
}
