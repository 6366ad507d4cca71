package org.hollowmere.core.link;

import org.hollowmere.core.flow.SharedBuffer;

/**
 * The memory of all links' frames, in two parts. Frames that can wait at their senders are given to a link only while it
 * {@link Link#hasRoom has room} in the first. Signals cannot wait, and neither could a frame that came without room. They
 * are in the second part, which only a neighbour that does not acknowledge them can fill: see {@link LinkTable#shed}.
 */
final class FrameMemory {
    /** For credit and notices; for small cells and builds; and for the rest. */
    private static final int[] SIZES = {64, 384, Link.MAX_FRAME};

    /** The most that the pools keep for reuse. */
    private static final int POOLED_BYTES =
            FramePool.MAX_SIZE * (64 + 384 + Link.MAX_FRAME + 3 * OutgoingFrame.STATE_BYTES);

    final SharedBuffer frames;
    final SharedBuffer signals;
    private final FramePool[] pools = new FramePool[SIZES.length];

    FrameMemory(long bytes) {
        long shared = bytes - Math.min(POOLED_BYTES, bytes / 2);
        signals = new SharedBuffer(shared / 4);
        frames = new SharedBuffer(shared - signals.capacity());
        for (int i = 0; i < pools.length; i++) pools[i] = new FramePool(SIZES[i]);
    }

    OutgoingFrame take(int length) {
        return poolFor(length).take();
    }

    void give(OutgoingFrame frame, long now) {
        poolFor(frame.length).give(frame, now);
    }

    boolean isShort() {
        return signals.used() > signals.capacity() / 4 * 3;
    }

    boolean isOverdrawn() {
        return signals.used() > signals.capacity();
    }

    private FramePool poolFor(int length) {
        int i = 0;
        while (SIZES[i] < length) i++;
        return pools[i];
    }
}
