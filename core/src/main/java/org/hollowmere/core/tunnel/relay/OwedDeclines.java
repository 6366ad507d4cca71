package org.hollowmere.core.tunnel.relay;

import com.carrotsearch.hppc.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.tunnel.cell.TunnelFrame;

/**
 * Declines the builds whose link has no room for another signal. Others at the neighbour's address may have spent that
 * room, so the answer goes as an ordinary frame, of which a link may always have one.
 */
final class OwedDeclines {
    /** Their ids are part of a link's own memory. */
    private static final int MAX_PER_LINK = 32;

    private final Map<Link, LongArrayList> byLink = new HashMap<>();

    /** Past the limit, one answer stands for all. */
    void add(Link near, long nearId) {
        LongArrayList owed = byLink.get(near);
        if (owed == null) {
            byLink.put(near, LongArrayList.from(nearId));
            send(near);
        } else if (owed.size() < MAX_PER_LINK) {
            owed.add(nearId);
        } else {
            owed.clear();
            owed.add(TunnelFrame.ALL_BUILDS);
        }
    }

    /** A link that closes has room, and drops what it is given. */
    private void send(Link near) {
        LongArrayList owed = Objects.requireNonNull(byLink.get(near));
        while (!owed.isEmpty() && near.hasRoom()) {
            byte[] frame = TunnelFrame.bare(TunnelFrame.DECLINE, owed.removeAt(0));
            // Anyone can ask for these, and a backlog of expedited frames would make us refuse everyone.
            near.send(frame, 0, frame.length, Link.Priority.BEST_EFFORT, null);
        }
        if (owed.isEmpty()) byLink.remove(near);
        else near.awaitRoom(() -> send(near));
    }
}
