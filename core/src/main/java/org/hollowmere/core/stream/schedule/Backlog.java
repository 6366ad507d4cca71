package org.hollowmere.core.stream.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.jspecify.annotations.Nullable;

/** The sums of what a destination's streams have accepted in one lane, and have yet to get to their peers. */
public final class Backlog {
    /**
     * One stream's part.
     *
     * @param inTransit what has yet to arrive, be it sent or not
     * @param queued what waits for our own tunnels. It is 0 while the stream waits for its peer, and so takes none of their rate
     * @param deadline when the message of its next fragment can no longer be handed over
     * @param since when the oldest message that has yet to arrive was accepted, or {@link Timers#NEVER}
     * @param opening whether its peer has yet to answer
     */
    public record Part(int inTransit, int queued, long deadline, long since, boolean opening) {
        static final Part NONE = new Part(0, 0, 0, Timers.NEVER, false);

        /** Its weight on the path to its peer. Streams share no datagram, and a session init is sent whole, again and again. */
        int cost() {
            return inTransit == 0 ? 0 : inTransit + (opening ? OPENING_COST : CellFormat.MAX_DATAGRAM);
        }

        /** What it has yet to get through our own tunnels, if it waits for them. */
        int competing() {
            return queued == 0 || inTransit == 0 ? 0 : Math.max(queued, inTransit);
        }

        /** Like the cost, but as if nothing were sent twice. A rate is measured by this, or new streams would make their path seem faster. */
        int bytes() {
            return inTransit == 0 ? 0 : inTransit + CellFormat.MAX_DATAGRAM;
        }
    }

    private static final int OPENING_COST = 8 * CellFormat.MAX_DATAGRAM;

    private final Map<PeerKey, Integer> inTransitByPeer = new HashMap<>(2);
    private final Map<PeerKey, Integer> costByPeer = new HashMap<>(2);
    private final Map<PeerKey, Integer> queuedByPeer = new HashMap<>(2);
    private final TreeMap<Long, Integer> deadlines = new TreeMap<>();
    private long inTransit;
    private long queued;
    private long competing;

    void add(PeerKey peer, Part part) {
        count(peer, part, 1);
    }

    void remove(PeerKey peer, Part part) {
        count(peer, part, -1);
        assert inTransit >= 0 && queued >= 0;
    }

    long inTransit() {
        return inTransit;
    }

    int inTransitTo(PeerKey peer) {
        return inTransitByPeer.getOrDefault(peer, 0);
    }

    long costTo(PeerKey peer) {
        return costByPeer.getOrDefault(peer, 0);
    }

    int peersInTransit() {
        return inTransitByPeer.size();
    }

    long queued() {
        return queued;
    }

    /** What is queued, and what the same streams have in flight. Tunnels take seconds of a narrow line at once. */
    long competing() {
        return competing;
    }

    int peersQueued() {
        return queuedByPeer.size();
    }

    /** The first among what is queued, unless {@code other} is sooner. */
    long firstDeadline(long other) {
        return deadlines.isEmpty() ? other : Math.min(other, deadlines.firstKey());
    }

    private void count(PeerKey peer, Part part, int sign) {
        if (part.inTransit == 0) return;
        inTransit += (long) sign * part.inTransit;
        inTransitByPeer.merge(peer, sign * part.inTransit, Backlog::sumUnlessZero);
        costByPeer.merge(peer, sign * part.cost(), Backlog::sumUnlessZero);
        if (part.queued == 0) return;
        queued += (long) sign * part.queued;
        competing += (long) sign * part.competing();
        queuedByPeer.merge(peer, sign * part.queued, Backlog::sumUnlessZero);
        deadlines.merge(part.deadline, sign, Backlog::sumUnlessZero);
    }

    static @Nullable Integer sumUnlessZero(Integer one, Integer other) {
        return one + other == 0 ? null : one + other;
    }
}
