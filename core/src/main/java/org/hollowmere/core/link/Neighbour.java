package org.hollowmere.core.link;

import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The router and address that a link was dialled to. Comparable, so that a hash table stays fast when a peer chooses
 * the keys.
 */
record Neighbour(RouterId id, Endpoint endpoint) implements Comparable<Neighbour> {
    // Written by hand for speed, as in Endpoint.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Neighbour that && id.equals(that.id) && endpoint.equals(that.endpoint);
    }

    @Override
    public int hashCode() {
        return 31 * id.hashCode() + endpoint.hashCode();
    }

    @Override
    public int compareTo(Neighbour other) {
        int order = id.compareTo(other.id);
        return order == 0 ? endpoint.compareTo(other.endpoint) : order;
    }
}
