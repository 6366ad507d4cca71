package org.hollowmere.core.link;

/**
 * Notices that the router's line drops long packets and passes short ones: a black hole in the sense of RFC 8899. The
 * protocol cannot use such a line, so all that this is for is to tell the user. A neighbour could feign it, so nothing
 * may act on it.
 */
final class BlackHoleDetector {
    /** A line that loses a third of its packets does this to one frame in 60,000, and then delivers it. */
    static final int LOSSES = 10;

    /** Every line carries shorter frames, which are lost with the packets that they share. */
    private static final int LONG_FRAME = 500;

    private int length;
    private int frames;

    /** The frame has been lost {@link #LOSSES} times, while later packets on its link were acknowledged. */
    void onLostAgainAndAgain(int frameLength) {
        if (frameLength < LONG_FRAME) return;
        length = Math.max(length, frameLength);
        frames++;
    }

    void onDelivered(int frameLength) {
        if (frames == 0 || frameLength < length) return;
        length = 0;
        frames = 0;
    }

    boolean isDetected() {
        return frames > 1;
    }
}
