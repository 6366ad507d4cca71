package org.hollowmere.core.router;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.stream.RecordWait;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link SleepingDestination}'s stream. It has no room until a call has tunnels, and then stands for one of that call's. */
final class SleepingStream implements Stream {
    private static final int NO_ROOM_WANTED = Integer.MAX_VALUE;

    private final SleepingDestination destination;
    private final Address peer;
    private @Nullable SiteInvitation invitation;
    private @Nullable Stream bound;

    /** The shortest message for which the application awaits room. */
    private int roomWanted = NO_ROOM_WANTED;

    private long accepted;
    private long settled;
    private long lastHandedOver;

    /** Until when the application may yet acknowledge that message. */
    private long ackDueBy = Long.MIN_VALUE;

    private boolean promptReceipts;
    private long patienceMillis = RecordWait.WHOLE_TIME;
    private boolean closing;

    SleepingStream(SleepingDestination destination, Address peer) {
        this.destination = destination;
        this.peer = peer;
    }

    @Override
    public void useOnly(SiteInvitation own) {
        invitation = own;
    }

    @Override
    public Slot slot() {
        return bound == null ? Slot.SOLE : bound.slot();
    }

    @Override
    public Address peer() {
        return peer;
    }

    @Override
    public boolean hasRoomFor(int dataBytes) {
        if (closing) return false;
        try {
            if (destination.takesMessages() && bind().hasRoomFor(dataBytes)) return true;
            roomWanted = Math.min(roomWanted, dataBytes);
        } catch (Refused e) {
            abort(e.reason());
        }
        return false;
    }

    @Override
    public long send(Message message) throws Refused {
        if (closing) throw new Refused(Reason.STREAM_CLOSED);
        if (message.data().length > Message.MAX_DATA) throw new Refused(Reason.TOO_LARGE);
        if (!hasRoomFor(message.data().length)) throw new Refused(Reason.NO_CAPACITY);
        long seq = bind().send(message);
        accepted++;
        return seq;
    }

    @Override
    public long bytesAcknowledged() {
        return bound == null ? 0 : bound.bytesAcknowledged();
    }

    @Override
    public long fragmentsReceived() {
        return bound == null ? 0 : bound.fragmentsReceived();
    }

    @Override
    public int borrowedBytes() {
        return bound == null ? 0 : bound.borrowedBytes();
    }

    @Override
    public void ack(long seq) {
        ack(seq, Receipt.ACKNOWLEDGED);
    }

    @Override
    public void ack(long seq, Receipt kind) {
        if (seq >= lastHandedOver) ackDueBy = Long.MIN_VALUE;
        if (bound != null) bound.ack(seq, kind);
    }

    @Override
    public void expectPromptReceipts() {
        promptReceipts = true;
        if (bound != null) bound.expectPromptReceipts();
    }

    @Override
    public void awaitRecordOnlyFor(long millis) {
        patienceMillis = millis;
        if (bound != null) bound.awaitRecordOnlyFor(millis);
    }

    @Override
    public void checkPeer() {
        if (bound != null) bound.checkPeer();
    }

    @Override
    public Receipt deliveredAs() {
        return bound == null ? Receipt.ACKNOWLEDGED : bound.deliveredAs();
    }

    @Override
    public void close() {
        if (bound == null) abort(Reason.STREAM_CLOSED);
        else bound.close();
        onClosed();
    }

    @Override
    public void abort(Reason reason) {
        if (bound != null) bound.abort(reason);
        else if (!closing) destination.onEndedWhileWaiting(this, reason);
        onClosed();
    }

    boolean wantsRoom() {
        return roomWanted != NO_ROOM_WANTED;
    }

    /** Whether the application has waited for room, and must now be told that there is some. */
    boolean takeRoomWanted() {
        if (!wantsRoom() || !hasRoomFor(roomWanted)) return false;
        roomWanted = NO_ROOM_WANTED;
        return true;
    }

    boolean awaitsOutcome() {
        return settled < accepted;
    }

    boolean isInUse(long now) {
        return wantsRoom() || now < ackDueBy;
    }

    void onHandedOver(long seq, long deadline) {
        lastHandedOver = seq;
        ackDueBy = deadline;
    }

    void onOutcome() {
        settled++;
    }

    void onClosed() {
        closing = true;
        roomWanted = NO_ROOM_WANTED;
    }

    /** Returns whether it can wait for another call, as if this one had not been. */
    boolean unbindIfUnused() {
        if (accepted > 0 || closing) return false;
        bound = null;
        return true;
    }

    private Stream bind() throws Refused {
        if (bound != null) return bound;
        bound = destination.bind(this);
        if (invitation != null) bound.useOnly(invitation);
        if (promptReceipts) bound.expectPromptReceipts();
        bound.awaitRecordOnlyFor(patienceMillis);
        return bound;
    }
}
