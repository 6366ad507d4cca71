package org.hollowmere.core.link;

import java.util.ArrayDeque;
import org.hollowmere.core.link.Link.Departure;
import org.hollowmere.core.link.Link.Priority;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;

/**
 * Paces all that a router sends to just under its line's rate, so that queues form here, where acks can pass prompt
 * frames and prompt frames spare ones, and not in a modem. Within a lane, links take turns by the packet.
 */
final class Uplink {
    private static final int USED_PERCENT = 95;
    private static final int CROWD = 6;
    private static final long CROWDED_AFTER_MILLIS = 500;
    private static final double LASTING_USAGE = 0.8;
    private static final long LASTING_BACKLOG_MILLIS = 500;
    private static final int IPV4_HEADERS = 28;
    private static final int IPV6_HEADERS = 48;

    enum Lane {
        CONTROL(60),
        PROMPT(20),
        SPARE(10);

        /** How much may be waiting in the line's own queue for this lane still to add to it. */
        private final long leadNanos;

        Lane(int leadMillis) {
            leadNanos = leadMillis * 1_000_000L;
        }
    }

    private final Timers timers;
    private final PacketSink network;
    private final Counters counters;
    private final LineGauge gauge;
    private final ArrayDeque<LinkEnd> control = new ArrayDeque<>();
    private final ArrayDeque<LinkEnd> prompt = new ArrayDeque<>();
    private final ArrayDeque<LinkEnd> spare = new ArrayDeque<>();
    private final ArrayDeque<Departure> departures = new ArrayDeque<>();
    private final byte[] packet = new byte[Packets.MAX_SIZE];
    private final Runnable flush = this::flush;
    private final Timer timer;
    private final Usage usage;
    private final long origin;
    private boolean flushDue;
    private boolean behind;
    private boolean ownWentLast;
    private long caughtUpAt;
    private long busyUntilNanos;
    private long promptBacklog;
    private long spareBacklog;

    Uplink(Timers timers, LineGauge gauge, PacketSink network, Counters counters) {
        this.timers = timers;
        this.network = network;
        this.counters = counters;
        this.gauge = gauge;
        origin = timers.now();
        usage = new Usage(origin);
        timer = timers.timer(this::flushSoon);
    }

    LineGauge gauge() {
        return gauge;
    }

    /** Where a link assembles its packet. */
    byte[] packet() {
        return packet;
    }

    /** Gives the link a turn in this lane, unless it is waiting for one already. */
    void enter(LinkEnd link, Lane lane) {
        if (!link.markWaiting(lane, true)) return;
        queue(lane).add(link);
        flushSoon();
    }

    /** Calls back between packets, when the caller is free to send more. */
    void announce(Departure departure) {
        departures.add(departure);
        flushSoon();
    }

    void addBacklog(int promptBytes, int spareBytes) {
        promptBacklog += promptBytes;
        spareBacklog += spareBytes;
    }

    long queueDelayMillis(Priority priority) {
        return backlogMillis() + (priority == Priority.SPARE ? (long) (spareBacklog * nanosPerByte()) / 1_000_000 : 0);
    }

    long busyMillis() {
        return behind ? timers.now() - caughtUpAt : 0;
    }

    long backlogMillis() {
        return (leadNanos() + (long) (promptBacklog * nanosPerByte())) / 1_000_000;
    }

    Crowding crowding() {
        if (!behind || prompt.size() + spare.size() < CROWD || timers.now() - caughtUpAt < CROWDED_AFTER_MILLIS) {
            return Crowding.NONE;
        }
        boolean lasting = usage.share(timers.now()) >= LASTING_USAGE || backlogMillis() >= LASTING_BACKLOG_MILLIS;
        return lasting ? Crowding.LASTING : Crowding.BRIEF;
    }

    boolean hasRoom(Lane lane) {
        return leadNanos() <= lane.leadNanos;
    }

    void emit(Endpoint to, byte[] bytes, int length) {
        int size = length + (to.isIpv4() ? IPV4_HEADERS : IPV6_HEADERS);
        long nanos = (long) (size * nanosPerByte());
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos()) + nanos;
        usage.onSent(nanos, timers.now());
        gauge.onSent(size);
        counters.packetsSent++;
        counters.bytesSent += size;
        network.send(to, bytes, length);
    }

    private void flushSoon() {
        if (flushDue) return;
        flushDue = true;
        timers.defer(flush);
    }

    private void flush() {
        try {
            do {
                while (!departures.isEmpty()) departures.remove().onDeparture();
            } while (serveOne());
        } finally {
            flushDue = false;
        }
    }

    private boolean serveOne() {
        Lane lane = !control.isEmpty() ? Lane.CONTROL : !prompt.isEmpty() ? Lane.PROMPT : Lane.SPARE;
        if (queue(lane).isEmpty()) {
            behind = false;
            return false;
        }
        if (!behind) caughtUpAt = timers.now();
        behind = true;
        if (!hasRoom(lane)) { // Sleeps until half the lead is used up, so that one wake-up sends several packets.
            timer.noLaterThan(timers.now() + Math.ceilDiv(leadNanos() - lane.leadNanos / 2, 1_000_000));
            return false;
        }
        LinkEnd link = lane == Lane.PROMPT && gauge.isNarrowed()
                ? nextOnANarrowedLine()
                : queue(lane).remove();
        link.markWaiting(lane, false);
        link.takeTurn(
                prompt.isEmpty() && hasRoom(Lane.SPARE)
                        ? Priority.SPARE
                        : hasRoom(Lane.PROMPT) ? Priority.PROMPT : null);
        return true;
    }

    /** Every other turn goes to our own tunnels. Others' can move to another relay, and ours cannot. */
    private LinkEnd nextOnANarrowedLine() {
        LinkEnd first = prompt.element();
        LinkEnd next = ownWentLast
                ? first
                : prompt.stream().filter(LinkEnd::isApart).findFirst().orElse(first);
        prompt.remove(next);
        ownWentLast = next.isApart();
        return next;
    }

    private ArrayDeque<LinkEnd> queue(Lane lane) {
        return lane == Lane.CONTROL ? control : lane == Lane.PROMPT ? prompt : spare;
    }

    private double nanosPerByte() {
        return 8e6 * 100 / USED_PERCENT / gauge.kbit();
    }

    private long leadNanos() {
        return Math.max(0, busyUntilNanos - nowNanos());
    }

    private long nowNanos() {
        return (timers.now() - origin) * 1_000_000;
    }
}
