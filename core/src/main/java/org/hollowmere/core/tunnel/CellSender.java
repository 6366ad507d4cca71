package org.hollowmere.core.tunnel;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.Allowance;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/**
 * Sends one tunnel's cells over one link, no faster than the receiver gives credit, and never drops one. Cells within
 * the reservation go ahead of all that borrow.
 */
final class CellSender implements Link.Departure {
    static final int MAX_FRAME = TunnelFrame.HEADER + CellFormat.MAX_SIZE;
    /** A receiver that gives no credit for this long is not keeping its reservation. */
    private static final long STALL_MILLIS = 20_000;
    /** Enough to keep the link busy; the rest wait where they can still be packed or refused. */
    private static final int MOST_ON_LINK = 24;

    interface Listener {
        /** A cell has left this router. */
        void onDeparted();

        void onCredit();

        void onStalled();

        /** Room for a cell that must wait for credit. */
        default ByteBuffer lendFrame() {
            return ByteBuffer.allocate(MAX_FRAME);
        }

        default void takeBack(ByteBuffer frame) {}
    }

    private final Link link;
    private final long hopId;
    private final Allowance reservation;
    private final Listener listener;
    private final Timer stall;
    private final ArrayDeque<ByteBuffer> waiting = new ArrayDeque<>(1);
    private long sent;
    private long limit;
    private long lastCredit;
    private int onLink;

    CellSender(Timers timers, Link link, long hopId, RateClass rateClass, Listener listener) {
        this(timers, link, hopId, rateClass, rateClass.reservation(timers), listener);
    }

    CellSender(Timers timers, Link link, long hopId, RateClass rateClass, Allowance reservation, Listener listener) {
        this.link = link;
        this.hopId = hopId;
        this.reservation = reservation;
        this.listener = listener;
        this.stall = timers.timer(listener::onStalled);
        this.limit = rateClass.burst;
    }

    boolean hasRoom() {
        return sent < limit && onLink < MOST_ON_LINK;
    }

    long sent() {
        return sent;
    }

    int queued() {
        return waiting.size();
    }

    boolean isIdle() {
        return onLink == 0;
    }

    /** Takes a lent frame, and writes its header. What waits here is bounded by the credit that we gave for it. */
    void send(byte[] frame, int at, int length) {
        if (sent < limit) {
            transmit(frame, at, length);
        } else {
            waiting.add(listener.lendFrame().clear().put(frame, at, length));
        }
    }

    void onCredit(WireReader in) throws Malformed {
        long number = in.u32();
        long newLimit = in.u32();
        if (number <= lastCredit) return;
        lastCredit = number;
        limit = newLimit;
        if (sent < limit) stall.cancel();
        while (sent < limit && !waiting.isEmpty()) {
            transmit(waiting.element().array(), 0, waiting.element().position());
            listener.takeBack(waiting.remove());
        }
        watchForStall();
        listener.onCredit();
    }

    @Override
    public void onDeparture() {
        onLink--;
        listener.onDeparted();
    }

    void close() {
        stall.cancel();
        waiting.clear();
    }

    private void transmit(byte[] frame, int at, int length) {
        frame[at] = TunnelFrame.CELL;
        Bytes.putI64(frame, at + 1, hopId);
        sent++;
        onLink++;
        link.send(frame, at, length, reservation.take() ? Link.Priority.PROMPT : Link.Priority.SPARE, this);
        watchForStall();
    }

    private void watchForStall() {
        if (sent >= limit && !stall.isSet()) stall.after(STALL_MILLIS);
    }
}
