package org.hollowmere.core.link;

import org.hollowmere.core.flow.GroupedFairQueue.Group;
import org.hollowmere.core.flow.SharedBuffer;

/** What the links of one subnet have together of the router's memory and uplink, however many they are. */
final class SubnetShare {
    final long key;
    final SharedBuffer.Account frames;
    final SharedBuffer.Account signals;
    final Group<Uplink.Sender> control = new Group<>();
    final Group<Uplink.Sender> ownControl = new Group<>();
    final Group<Uplink.Sender> expedited = new Group<>();
    final Group<Uplink.Sender> own = new Group<>();
    final Group<Uplink.Sender> bestEffort = new Group<>();
    int links;

    /** The expedited bytes that its links have ready, and how many of them {@link Uplink} counts against others. */
    long backlog;

    long contendingBacklog;

    SubnetShare(long key, FrameMemory memory) {
        this.key = key;
        frames = memory.frames.open();
        signals = memory.signals.open();
    }
}
