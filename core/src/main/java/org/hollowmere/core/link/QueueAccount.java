package org.hollowmere.core.link;

import org.hollowmere.core.flow.SharedBuffer;
import org.hollowmere.core.link.Link.Priority;

/**
 * Charges one link's frames to its subnet's share of the {@link FrameMemory}. Addresses divide that share as subnets
 * divide the whole, so that one cannot spend its neighbours' part.
 */
final class QueueAccount {
    /** About 2,000 notices. An answer to a build waits behind them. */
    private static final int MAX_BYTES_FOR_HINTS = 400_000;

    private SubnetShare share;
    /** Until its address is validated, a link counts as an address by itself. */
    private AddressUse address = new AddressUse(0);

    private int frameBytes;
    private int signalBytes;

    QueueAccount(SubnetShare share) {
        this.share = share;
    }

    SubnetShare share() {
        return share;
    }

    AddressUse address() {
        return address;
    }

    void moveTo(SubnetShare nextShare, AddressUse nextAddress) {
        int frames = frameBytes;
        int signals = signalBytes;
        add(-frames, -signals);
        share = nextShare;
        address = nextAddress;
        add(frames, signals);
    }

    int signalBytes() {
        return signalBytes;
    }

    /** The first frame is part of a link's own memory, so no other link can stop this one. */
    boolean hasRoom() {
        return frameBytes == 0 || mayTake(share.frames, address.frameBytes);
    }

    boolean hasRoomForAnswer() {
        return mayTake(share.signals, address.signalBytes);
    }

    /** Once half of the memory is used a link may have only one, so that hints to a crowd cannot get any link evicted. */
    boolean hasRoomForHint() {
        return (signalBytes == 0 || share.signals.isAmple())
                && signalBytes < MAX_BYTES_FOR_HINTS
                && share.signals.room() > address.signalBytes;
    }

    void charge(OutgoingFrame frame) {
        frame.forced = frame.priority == Priority.SIGNAL || !hasRoom();
        add(frame, frame.heapBytes());
    }

    void refund(OutgoingFrame frame) {
        add(frame, -frame.heapBytes());
    }

    /** One address alone gets two thirds of what its subnet could take. */
    private static boolean mayTake(SharedBuffer.Account ofSubnet, int heldByAddress) {
        return heldByAddress < 2 * ofSubnet.room();
    }

    private void add(OutgoingFrame frame, int bytes) {
        if (frame.forced) add(0, bytes);
        else add(bytes, 0);
    }

    private void add(int frames, int signals) {
        frameBytes += frames;
        address.frameBytes += frames;
        share.frames.add(frames);
        signalBytes += signals;
        address.signalBytes += signals;
        share.signals.add(signals);
    }
}
