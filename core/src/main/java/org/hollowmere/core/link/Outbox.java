package org.hollowmere.core.link;

import java.util.List;
import java.util.Objects;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Link.Departure;
import org.hollowmere.core.link.Link.Priority;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A link's frames from {@link Link#send} until they are acknowledged: waiting, in flight, and waiting again if lost.
 */
final class Outbox {
    private static final int MAX_RTT_MILLIS = 5_000;
    private static final int MAX_ATTEMPTS = 32;

    final LineGauge.Voter voter = new LineGauge.Voter();

    private final Station station;
    private final FrameQueue prompt = new FrameQueue();
    private final FrameQueue spare = new FrameQueue();
    private final FrameQueue inFlight = new FrameQueue();
    private final RoundTrip roundTrip = new RoundTrip();
    private final CongestionWindow window = new CongestionWindow();
    private int count;
    private boolean futile;
    private long nextFrame;
    private long nextPacket;
    private long firstMissing;
    private long newestAcked = -1;
    private long newestAckedAt = Long.MIN_VALUE;

    Outbox(Station station) {
        this.station = station;
    }

    int count() {
        return count;
    }

    /**
     * Whether some frame never gets through, though other packets do: the path drops big ones, or the neighbour lies.
     */
    boolean isFutile() {
        return futile;
    }

    /** How long its oldest frame has been waiting to be acknowledged. */
    long longestWait(long now) {
        long oldest = now;
        for (FrameQueue queue : List.of(prompt, spare, inFlight)) {
            for (Frame frame = queue.first(); frame != null; frame = frame.next)
                oldest = Math.min(oldest, frame.queuedAt);
        }
        return now - oldest;
    }

    RoundTrip roundTrip() {
        return roundTrip;
    }

    void add(byte[] bytes, int offset, int length, Priority priority, @Nullable Departure departure) {
        Frame frame = station.pool().take();
        System.arraycopy(bytes, offset, frame.bytes, 0, length);
        frame.length = length;
        frame.priority = priority;
        frame.departure = departure;
        frame.attempts = 0;
        frame.queuedAt = station.timers().now();
        waiting(priority).add(frame);
        count++;
    }

    /** The frame that goes next, if the windows let one of at least this priority go. */
    @Nullable
    Frame next(Priority least) {
        Frame frame = prompt.first();
        if (frame != null && mayGo(frame)) return frame;
        frame = least == Priority.SPARE ? spare.first() : null;
        return frame != null && mayGo(frame) ? frame : null;
    }

    /** The cost of the frames of this class that wait for nothing but the uplink. */
    int backlog(Priority priority) {
        return Math.clamp(
                window.size(priority) - (long) inFlight.cost(),
                0,
                waiting(priority).cost());
    }

    long sojournMillis(Priority priority, long now) {
        Frame oldest = waiting(priority).first();
        while (oldest != null && oldest.attempts > 0) oldest = oldest.next;
        return oldest == null ? 0 : now - oldest.queuedAt;
    }

    long takePacketNumber() {
        return nextPacket++;
    }

    /** Packs as many frames as fit into packet {@code number}, and says where they end. */
    int fill(byte[] packet, int start, long number, Priority least, long now) {
        int at = start;
        for (Frame frame = next(least); frame != null; frame = next(least)) {
            int end = at + Packets.FRAME_HEADER_SIZE + frame.length;
            if (end + Crypto.TAG > Packets.MAX_SIZE) break;
            waiting(frame.priority).remove(null, frame);
            if (frame.attempts++ == 0) {
                frame.number = nextFrame++;
                frame.firstPacket = number;
                frame.firstSentAt = now;
            } else {
                station.counters().resends++;
            }
            frame.packet = number;
            frame.sentAt = now;
            inFlight.add(frame);
            depart(frame);
            Bytes.putI32(packet, at, (int) frame.number);
            Bytes.putU16(packet, at + Integer.BYTES, frame.length);
            System.arraycopy(frame.bytes, 0, packet, at + Packets.FRAME_HEADER_SIZE, frame.length);
            at = end;
        }
        return at;
    }

    /** Takes in the ack at {@code at}, and says whether it names a newer packet than any before. */
    boolean onAck(byte[] packet, int at, long now) {
        long newest = Packets.number(packet, at + Packets.ACK_PACKET_AT, nextPacket);
        long missing = Packets.number(packet, at + Packets.ACK_FRAME_AT, nextFrame);
        if (newest >= nextPacket || missing > nextFrame) return false;
        firstMissing = Math.max(firstMissing, missing);
        boolean fresh = newest > newestAcked;
        if (fresh) {
            newestAcked = newest;
            newestAckedAt = now;
            int rtt = (short) (now - Bytes.u16(packet, at));
            if (rtt >= 0 && rtt <= MAX_RTT_MILLIS) {
                roundTrip.sample(rtt);
                window.onRtt(rtt, now);
            }
        }
        int flying = inFlight.cost();
        Frame before = null;
        Frame frame = inFlight.first();
        while (frame != null && (frame.packet <= newest || frame.number < firstMissing)) {
            Frame after = frame.next;
            if (frame.number < firstMissing || ReplayWindow.acknowledges(packet, at, newest - frame.packet)) {
                inFlight.remove(before, frame);
                window.onAcked(frame.cost(), flying);
                boolean lost = frame.attempts > 1 && !ReplayWindow.acknowledges(packet, at, newest - frame.firstPacket);
                station.uplink().gauge().onArrived(this, frame, lost);
                release(frame, now);
            } else {
                before = frame;
            }
            frame = after;
        }
        resendOvertaken(now);
        if (fresh) window.onNewestAcked(newest, nextPacket);
        return fresh;
    }

    /** When the oldest frame in flight counts as lost because a later one was acknowledged. */
    long overtakenAt() {
        Frame oldest = inFlight.first();
        return oldest == null || oldest.packet >= newestAcked
                ? Timers.NEVER
                : oldest.sentAt + roundTrip.overtakenTimeout();
    }

    void resendOvertaken(long now) {
        while (overtakenAt() <= now) {
            station.uplink().gauge().onFate(this, Objects.requireNonNull(inFlight.first()), true);
            window.onLost(resendOldest());
        }
    }

    /** When the oldest frame in flight has waited too long, unless acks are still coming in. */
    long overdueAt() {
        Frame oldest = inFlight.first();
        return oldest == null
                ? Timers.NEVER
                : Math.max(oldest.sentAt + roundTrip.timeout(), newestAckedAt + RoundTrip.MARGIN_MILLIS);
    }

    /** Queues the oldest frame in flight again, and says what it costs. */
    int resendOldest() {
        Frame oldest = inFlight.first();
        if (oldest == null) return 0;
        futile |= oldest.attempts >= MAX_ATTEMPTS;
        inFlight.remove(null, oldest);
        waiting(oldest.priority).addUrgent(oldest);
        return oldest.cost();
    }

    void resendAll() {
        while (inFlight.first() != null) resendOldest();
    }

    void discard(long now) {
        resendAll();
        for (Priority priority : Priority.values()) {
            FrameQueue queue = waiting(priority);
            for (Frame frame = queue.first(); frame != null; frame = queue.first()) {
                queue.remove(null, frame);
                depart(frame);
                release(frame, now);
            }
        }
    }

    private boolean mayGo(Frame frame) {
        return inFlight.cost() < window.size(frame.priority)
                && (frame.attempts > 0 || nextFrame - firstMissing < FrameFilter.WINDOW);
    }

    private FrameQueue waiting(Priority priority) {
        return priority == Priority.PROMPT ? prompt : spare;
    }

    private void depart(Frame frame) {
        if (frame.departure != null) station.uplink().announce(frame.departure);
        frame.departure = null;
    }

    private void release(Frame frame, long now) {
        station.pool().give(frame, now);
        count--;
    }
}
