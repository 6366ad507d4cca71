package org.hollowmere.core.link;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Orders frames by self-clocked fair queuing (Golestani), so that a light tunnel does not wait behind the heavy ones on
 * its link. The flows' first frames are the nodes of a skew heap, so queuing allocates nothing.
 */
final class FairFrameQueue implements WaitingFrames {
    /** A flow that has used less than its share may send so many bytes at once. A first contact needs them all. */
    private static final int SAVED_BYTES = 4 * Packets.MAX_SIZE;

    /** One flow's scheduling state in one queue. */
    static final class Flow {
        private static final long NEW = -1;

        /** The virtual time at which its last frame is due. */
        private long finish = NEW;

        private @Nullable OutgoingFrame last;
    }

    /** Made at the first loss. */
    private @Nullable FrameQueue resends;

    /** For the frames that belong to no tunnel. */
    private final Flow others = new Flow();

    private @Nullable OutgoingFrame root;
    /** In bytes: how much a flow that always has frames waiting has been served. */
    private long virtualTime;

    private int heapCost;

    int prefetch() { return heapCost; }
    void add(OutgoingFrame frame, @Nullable Flow of) {
        Flow flow = of == null ? others : of;
        // A new flow has saved nothing, or a series of them could keep the virtual time from advancing.
        long start = flow.finish == Flow.NEW ? virtualTime : Math.max(flow.finish, virtualTime - SAVED_BYTES);
        flow.finish = start + frame.cost();
        frame.finish = flow.finish;
        frame.next = null;
        frame.child = null;
        frame.flow = flow;
        if (flow.last == null) root = merge(root, frame);
        else flow.last.behind = frame;
        flow.last = frame;
        heapCost += frame.cost();
    }

    @Override
    public void addUrgent(OutgoingFrame frame) {
        if (resends == null) resends = new FrameQueue();
        resends.addUrgent(frame);
    }

    @Override
    public @Nullable OutgoingFrame first() {
        return resends != null && resends.first() != null ? resends.first() : root;
    }

    @Override
    public void removeFirst() {
        if (resends != null && resends.first() != null) {
            resends.removeFirst();
            return;
        }
        OutgoingFrame frame = requireNonNull(root);
        root = merge(frame.child, frame.next);
        if (frame.behind == null) requireNonNull(frame.flow).last = null;
        else root = merge(root, frame.behind);
        frame.child = null;
        frame.behind = null;
        virtualTime = Math.max(virtualTime, frame.finish);
        heapCost -= frame.cost();
    }

    @Override
    public int cost() {
        return (resends == null ? 0 : resends.cost()) + heapCost;
    }

    /** Walks down the {@code next} side of both heaps, and swaps the sides of each node that it passes. */
    private static @Nullable OutgoingFrame merge(@Nullable OutgoingFrame one, @Nullable OutgoingFrame other) {
        OutgoingFrame top = null;
        OutgoingFrame parent = null;
        while (one != null && other != null) {
            boolean oneIsEarlier = one.finish <= other.finish;
            OutgoingFrame earlier = oneIsEarlier ? one : other;
            if (oneIsEarlier) one = earlier.next;
            else other = earlier.next;
            earlier.next = earlier.child;
            if (parent == null) top = earlier;
            else parent.child = earlier;
            parent = earlier;
        }
        OutgoingFrame rest = one == null ? other : one;
        if (parent == null) return rest;
        parent.child = rest;
        return top;
    }
}
