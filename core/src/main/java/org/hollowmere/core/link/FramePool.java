package org.hollowmere.core.link;

import org.jspecify.annotations.Nullable;

/** A pool of reusable frames of one size, so that forwarding allocates nothing. Frames that stay unused are released to the GC. */
final class FramePool {
    static final int MAX_SIZE = 1_024;
    private static final long TRIM_MILLIS = 2_000;

    private final int frameCapacity;
    private @Nullable OutgoingFrame top;
    private int size;
    private int leastSize;
    private long trimAt = Long.MIN_VALUE;

    FramePool(int frameCapacity) {
        this.frameCapacity = frameCapacity;
    }

    OutgoingFrame take() {
        OutgoingFrame frame = top;
        if (frame == null) return new OutgoingFrame(frameCapacity);
        top = frame.next;
        leastSize = Math.min(leastSize, --size);
        return frame;
    }

    void give(OutgoingFrame frame, long now) {
        if (now >= trimAt) {
            for (int unused = leastSize / 2; unused > 0; unused--) take();
            leastSize = size;
            trimAt = now + TRIM_MILLIS;
        }
        if (size == MAX_SIZE) return;
        frame.next = top;
        top = frame;
        size++;
    }
}
