package org.hollowmere.core.link;

import org.jspecify.annotations.Nullable;

/** A link's frames of one priority that wait to be sent. */
interface WaitingFrames {
    @Nullable
    OutgoingFrame first();

    void removeFirst();

    /** Queues a frame that was lost, ahead of all that were never sent. */
    void addUrgent(OutgoingFrame frame);

    /** The cost of all its frames. */
    int cost();
}
