package org.hollowmere.core.link;

import org.hollowmere.core.flow.GroupedFairQueue.Group;
import org.hollowmere.core.flow.SharedBuffer;
import org.jspecify.annotations.Nullable;

/** What the links of one subnet have together of the router's memory and uplink, however many they are. */
final class SubnetShare {
    final long key;
    final SharedBuffer.Account frames;
    final SharedBuffer.Account signals;
    final Group<Uplink.Sender> control = new Group<>();

    final Group<Uplink.Sender> expedited = new Group<>();

    // Made on first use, since few subnets need any.
    private @Nullable Group<Uplink.Sender> ownControl;
    private @Nullable Group<Uplink.Sender> own;
    private @Nullable Group<Uplink.Sender> bestEffort;

    int links;

    /** The expedited bytes that its links have ready, and how many of them {@link Uplink} counts against others. */
    long backlog;

    long contendingBacklog;

    SubnetShare(long key, FrameMemory memory) {
        this.key = key;
        frames = memory.frames.open();
        signals = memory.signals.open();
    }

    Group<Uplink.Sender> ownControl() {
        if (ownControl == null) ownControl = new Group<>();
        return ownControl;
    }

    Group<Uplink.Sender> own() {
        if (own == null) own = new Group<>();
        return own;
    }

    Group<Uplink.Sender> bestEffort() {
        if (bestEffort == null) bestEffort = new Group<>();
        return bestEffort;
    }
}
