package org.hollowmere.core.tunnel.relay;

import java.util.ArrayDeque;
import java.util.Iterator;
import org.hollowmere.core.link.FairShare;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellSender;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.jspecify.annotations.Nullable;

/**
 * One endpoint's datagrams of one priority for one link. Only a few are on the link at a time, so tunnels take turns
 * there.
 *
 * <p>A datagram holds its cell's credit until it leaves. But a recipient that takes too little must not stop a tunnel
 * which serves others too. Its outlet is then <i>parked</i>: its datagrams hold no credit, their sender is told of the
 * delay, and those beyond the reservation are refused once they take much memory.
 */
final class Outlet {
    private static final int MAX_ON_LINK = 12;
    private static final long PARK_AFTER_MILLIS = 700;
    private static final long CHECK_EVERY_MILLIS = 100;
    private static final int MAX_PARKED_BYTES = 32 << 10;

    /** What the heap needs for a waiting frame, beyond its bytes. */
    private static final int FRAME_OVERHEAD = 56;

    record Key(Link link, Link.Priority priority) {}

    private record Datagram(byte[] frame, long target, OpenedCell cell) {
        int heapBytes() {
            return frame.length + FRAME_OVERHEAD;
        }
    }

    /** A frame can wait for ever, so it must not keep a closed tunnel in memory. */
    private static final class Departures implements Link.Departure {
        @Nullable
        Outlet outlet;

        @Override
        public void onDeparture() {
            if (outlet != null) outlet.onDeparture();
        }

        @Override
        public @Nullable FairShare share() {
            return outlet == null ? null : outlet.share;
        }
    }

    final Key key;
    private final EndpointHop hop;
    private final Timers timers;
    private final Timer check;
    private final ArrayDeque<Datagram> waiting = new ArrayDeque<>(1);
    private final ArrayDeque<OpenedCell> onLink = new ArrayDeque<>(1);
    private final FairShare share = new FairShare();
    private final Departures departures = new Departures();
    private final Runnable resume = this::resume;
    private boolean parked;
    private boolean linkWorks = true;
    private long judgedAt;
    private long framesSentThen;

    Outlet(EndpointHop hop, Timers timers, Key key) {
        this.hop = hop;
        this.timers = timers;
        this.key = key;
        check = timers.after(PARK_AFTER_MILLIS, this::check);
        departures.outlet = this;
        parked = !key.link.isProven(); // An unanswered dial must not hold up the tunnel's credit.
        judgedAt = timers.now();
        framesSentThen = key.link.framesSent();
    }

    void add(byte[] frame, long target, OpenedCell cell) {
        var datagram = new Datagram(frame, target, cell);
        hop.onWaiting(1, datagram.heapBytes());
        if (!parked) cell.parts++;
        if (parked && !mayPark(datagram)) return;
        waiting.add(datagram);
        fillLink();
    }

    /** Whether it can be closed without losing a datagram within the reservation. */
    boolean isDispensable() {
        return parked && waiting.stream().noneMatch(datagram -> datagram.cell.reserved);
    }

    /** Refuses what waits, and closes. */
    void dispense() {
        while (!waiting.isEmpty()) refuse(waiting.remove());
        close();
    }

    void close() {
        check.cancel();
        key.link.stopAwaiting(resume);
        departures.outlet = null;
        hop.onClosed(this);
    }

    private void onDeparture() {
        OpenedCell cell = onLink.remove();
        if (!parked) {
            cell.measured = true;
            hop.onPartDone(cell);
        }
        resume();
    }

    private void resume() {
        fillLink();
        if (waiting.isEmpty() && onLink.isEmpty()) close();
        hop.unpack();
    }

    private void fillLink() {
        while (!waiting.isEmpty() && onLink.size() < MAX_ON_LINK) {
            if (!key.link.hasRoom()) {
                key.link.awaitRoom(resume);
                return;
            }
            Datagram next = waiting.remove();
            onLink.add(next.cell);
            if (TunnelFrame.expectsNoReply(next.frame)) key.link.sendUnhurried(next.frame, key.priority, departures);
            else key.link.send(next.frame, 0, next.frame.length, key.priority, departures);
            hop.onSent();
            hop.onWaiting(-1, -next.heapBytes());
        }
    }

    private void check() {
        check.after(CHECK_EVERY_MILLIS);
        if (timers.now() - judgedAt >= CellSender.STALL_MILLIS) judgeLink();
        if (!key.link.isBlocked()) return;
        if (!parked && waitMillis() >= PARK_AFTER_MILLIS) park();
        while (!linkWorks
                && !waiting.isEmpty()
                && timers.now() - waiting.element().cell.arrivedAt >= CellSender.STALL_MILLIS) {
            Datagram stale = waiting.remove();
            hop.onWaiting(-1, -stale.heapBytes());
            hop.ledger.onUndeliverable();
            hop.nack(Nack.BUSY, stale.target, waitMillis());
        }
        if (parked && waiting.isEmpty() && waitMillis() >= CellSender.STALL_MILLIS) close();
        hop.unpack();
    }

    /**
     * A link that is busy with other tunnels' frames works, and nothing may be dropped for it. But a recipient that
     * takes only a trickle must not be able to fill the tunnel's memory.
     */
    private void judgeLink() {
        linkWorks = key.link.framesSent() - framesSentThen > waiting.size();
        judgedAt = timers.now();
        framesSentThen = key.link.framesSent();
    }

    private void park() {
        parked = true;
        onLink.forEach(hop::onPartDone);
        for (Iterator<Datagram> newestFirst = waiting.descendingIterator(); newestFirst.hasNext(); ) {
            Datagram datagram = newestFirst.next();
            if (!mayPark(datagram)) newestFirst.remove();
            hop.onPartDone(datagram.cell);
        }
    }

    /** Tells the sender that the datagram is delayed, or refuses it. */
    private boolean mayPark(Datagram datagram) {
        boolean kept = datagram.cell.reserved || hop.waitingBytes() <= MAX_PARKED_BYTES;
        if (!kept) refuse(datagram);
        else if (!key.link.isSuspected()) hop.nack(Nack.DELAYED, datagram.target, waitMillis());
        return kept;
    }

    private void refuse(Datagram datagram) {
        hop.onWaiting(-1, -datagram.heapBytes());
        hop.ledger.onOverReservation();
        hop.nack(Nack.BUSY, datagram.target, waitMillis());
    }

    /** How long its oldest datagram has waited. */
    private long waitMillis() {
        if (!onLink.isEmpty()) return timers.now() - onLink.element().arrivedAt;
        return waiting.isEmpty() ? 0 : timers.now() - waiting.element().cell.arrivedAt;
    }
}
