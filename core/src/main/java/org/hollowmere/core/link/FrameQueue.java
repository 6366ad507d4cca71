package org.hollowmere.core.link;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An intrusive linked list of frames, so that an empty queue is small and a busy one allocates nothing. */
final class FrameQueue implements WaitingFrames {
    private @Nullable OutgoingFrame first;
    private @Nullable OutgoingFrame last;
    private @Nullable OutgoingFrame lastUrgent;
    private int cost;

    @Override
    public @Nullable OutgoingFrame first() {
        return first;
    }

    @Override
    public int cost() {
        return cost;
    }

    void add(OutgoingFrame frame) {
        insertAfter(last, frame);
    }

    @Override
    public void removeFirst() {
        remove(null, Objects.requireNonNull(first));
    }

    @Override
    public void addUrgent(OutgoingFrame frame) {
        insertAfter(lastUrgent, frame);
        lastUrgent = frame;
    }

    /** Takes out {@code frame}, which follows {@code before}, or is the first if that is null. */
    @SuppressWarnings("ReferenceEquality")
    void remove(@Nullable OutgoingFrame before, OutgoingFrame frame) {
        if (before == null) first = frame.next;
        else before.next = frame.next;
        if (last == frame) last = before;
        if (lastUrgent == frame) lastUrgent = before;
        cost -= frame.cost();
    }

    private void insertAfter(@Nullable OutgoingFrame before, OutgoingFrame frame) {
        frame.next = before == null ? first : before.next;
        if (before == null) first = frame;
        else before.next = frame;
        if (frame.next == null) last = frame;
        cost += frame.cost();
    }
}
