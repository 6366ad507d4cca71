package org.hollowmere.core.tunnel;

import java.util.ArrayDeque;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Room for cells that wait for credit, used again and again. It holds no more than waited at once in the last moments.
 */
final class SpareFrames {
    private static final long TRIM_MILLIS = 5_000;

    private final ArrayDeque<byte[]> frames = new ArrayDeque<>(1);
    private final Timer trim;
    private int unused;

    SpareFrames(Timers timers) {
        trim = timers.timer(this::trim);
    }

    byte[] take() {
        byte[] frame = frames.pollLast();
        unused = Math.min(unused, frames.size());
        return frame == null ? new byte[CellSender.FRAME] : frame;
    }

    void give(byte[] frame) {
        frames.add(frame);
        if (!trim.isSet()) trim.after(TRIM_MILLIS);
    }

    private void trim() {
        for (; unused > 0; unused--) frames.removeFirst();
        unused = frames.size();
        if (unused > 0) trim.after(TRIM_MILLIS);
    }
}
