package org.hollowmere.core.tunnel;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.wire.Internet;

/**
 * Splits relays by subnet into an inner ring, for guards and middle hops, and an outer one, for far ends. A parcel must
 * avoid a tunnel that has its recipient as a hop, and a peer that names recipients can watch that happen. With rings, no
 * gateway can be one of our inner hops, so there is nothing for the peer to see.
 *
 * <p>A small network has no relays to spare for this. Its size is judged by its floodfills, since all routers know all of
 * them.
 */
final class Rings {
    /** So far below the next that no router insists on rings while another still ignores them. */
    private static final int PREFERRED_FROM = 16;

    private static final int STRICT_FROM = 48;
    /** Less than the chance of a relay that is in use already, so the wrong ring is a last resort. */
    private static final double MISPLACED = 0.001;

    private static final int LEAST_IN_EACH = 3;

    private final Internet internet;
    private int floodfills;

    Rings(Internet internet) {
        this.internet = internet;
    }

    /** Says whether that has just made them strict. */
    boolean onFloodfillsCounted(int count) {
        boolean wasStrict = areStrict();
        floodfills = count;
        return areStrict() && !wasStrict;
    }

    boolean arePreferred() {
        return floodfills >= PREFERRED_FROM;
    }

    boolean areStrict() {
        return floodfills >= STRICT_FROM;
    }

    /** What a relay's chance of being drawn for a position is multiplied by. */
    double weight(Contact relay, boolean farEnd) {
        if (!arePreferred() || isOuter(relay) == farEnd) return 1;
        return areStrict() ? 0 : MISPLACED;
    }

    boolean allow(Contact relay, boolean farEnd) {
        return weight(relay, farEnd) > 0;
    }

    boolean allow(List<Contact> path) {
        for (int hop = 0; hop < path.size(); hop++) {
            if (!allow(path.get(hop), hop == Onion.HOPS - 1)) return false;
        }
        return true;
    }

    /** Whether a list has enough of each ring to draw paths from. */
    boolean areFilledBy(List<RelayList.Entry> relays) {
        if (!areStrict()) return !relays.isEmpty();
        long outer = relays.stream().filter(relay -> isOuter(relay.contact())).count();
        return Math.min(outer, relays.size() - outer) >= LEAST_IN_EACH;
    }

    /**
     * Whether {@code recipient} counts as {@code hop}, once rings are strict. Not by identity, since a peer can write any
     * beside an outer address. And not by subnet, since floodfills are in both rings: one would learn the subnet of a
     * guard by being in it.
     */
    boolean areNeighbours(Contact hop, Contact recipient) {
        return internet.site(hop.endpoint()) == internet.site(recipient.endpoint());
    }

    /** One subnet in four. One hop in three is a far end, but endpoints send parcels, which are shorter than cells. */
    private boolean isOuter(Contact relay) {
        return Long.remainderUnsigned(internet.place(relay.endpoint()), 4) == 0;
    }
}
