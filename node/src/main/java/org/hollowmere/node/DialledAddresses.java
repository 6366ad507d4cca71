package org.hollowmere.node;

import java.util.LinkedHashMap;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Which of this machine's addresses each link was dialled at. A dialler accepts answers only from that one, and a socket
 * that listens on all would send from whichever the routing table prefers. It follows WireGuard's sticky sockets, but by
 * link, so that only someone who sees a link's packets can move it.
 */
final class DialledAddresses {
    /** Past it, a link that has been silent for longest is answered from the first address, until its next packet. */
    static final int MAX_LINKS = 1 << 14;

    private static final int SIZE_WITH_ID = 1 + Long.BYTES;

    /** Most machines are only ever dialled at this one, and then nothing is kept for a link. */
    private @Nullable Endpoint first;

    private final LinkedHashMap<Long, Endpoint> atOthers = new LinkedHashMap<>();

    /** The packet has arrived at the address {@code own}. */
    void onReceived(byte[] packet, int length, Endpoint own) {
        if (length < SIZE_WITH_ID || !Links.isFromDialler(packet)) return;
        if (first == null) first = own;
        if (own.equals(first)) return;
        atOthers.putLast(Links.idIn(packet), own);
        if (atOthers.size() > MAX_LINKS) atOthers.pollFirstEntry();
    }

    /** Null if the kernel may choose, as for a link that this router has dialled. */
    @Nullable
    Endpoint sourceOf(byte[] packet, int length, Endpoint to) {
        if (length < SIZE_WITH_ID || Links.isFromDialler(packet)) return null;
        Endpoint source = atOthers.isEmpty() ? first : atOthers.getOrDefault(Links.idIn(packet), first);
        return source != null && source.isIpv4() == to.isIpv4() ? source : null;
    }
}
