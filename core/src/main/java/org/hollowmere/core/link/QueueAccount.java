package org.hollowmere.core.link;

import org.hollowmere.core.link.Link.Priority;

/** Charges one link's frames to its subnet's share of the {@link FrameMemory}. */
final class QueueAccount {
    /** About 2,000 notices. An answer to a build waits behind them. */
    private static final int MAX_BYTES_FOR_HINTS = 400_000;

    private SubnetShare share;
    private int frameBytes;
    private int signalBytes;

    QueueAccount(SubnetShare share) {
        this.share = share;
    }

    SubnetShare share() {
        return share;
    }

    void moveTo(SubnetShare next) {
        share.frames.add(-frameBytes);
        share.signals.add(-signalBytes);
        share = next;
        share.frames.add(frameBytes);
        share.signals.add(signalBytes);
    }

    int signalBytes() {
        return signalBytes;
    }

    /** The first frame is part of a link's own memory, so no other link can stop this one. */
    boolean hasRoom() {
        return frameBytes == 0 || share.frames.room() > 0;
    }

    boolean hasRoomForAnswer() {
        return share.signals.room() > 0;
    }

    boolean hasRoomForHint() {
        return signalBytes < MAX_BYTES_FOR_HINTS && share.signals.room() > share.signals.held();
    }

    void charge(OutgoingFrame frame) {
        frame.forced = frame.priority == Priority.SIGNAL || !hasRoom();
        add(frame, frame.heapBytes());
    }

    void refund(OutgoingFrame frame) {
        add(frame, -frame.heapBytes());
    }

    private void add(OutgoingFrame frame, int bytes) {
        if (frame.forced) signalBytes += bytes;
        else frameBytes += bytes;
        (frame.forced ? share.signals : share.frames).add(bytes);
    }
}
