package org.hollowmere.core.link;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/** One end of a link: it reads and writes the link's packets, and keeps its one alarm set. */
final class LinkEnd implements Link {
    /** Or a neighbour that was chosen once could keep its link, and in time outnumber those that let theirs lapse. */
    private static final long CHOSEN_FOR_MILLIS = 300_000;

    /** Later probes are bare, since a neighbour that has missed this many is probably gone. */
    private static final int PROBES_WITH_A_FRAME = 4;

    /** An alarm this far off is not put off further: one idle wake-up is cheaper than moving it for every packet. */
    private static final long LAZY_MILLIS = 10_000;

    private final Station station;
    private final long id;
    private final Endpoint endpoint;
    private final @Nullable RouterId dialled;
    private final Wrapping wrapping;
    private final ReplayWindow packets = new ReplayWindow();
    private final FrameFilter frames = new FrameFilter();
    private final Outbox outbox;
    private final Liveness liveness;
    private final Timer timer;
    private long alarmAt = Timers.NEVER;
    private boolean alive = true;
    private boolean suspected;
    private int holds;
    private boolean heldByDialler;
    private boolean apart;
    private long chosenUntil = Long.MIN_VALUE;

    /** A packet must go even if it has no frames: an ack, a keepalive, a probe or a handshake message. */
    private boolean packetDue;

    private boolean probeDue;
    private int lanes;
    private int backlog;
    private int spareBacklog;

    /** Its place in the {@link LinkTable}. */
    int slot;

    LinkEnd(Station station, long id, Endpoint endpoint, @Nullable RouterId dialled, Wrapping wrapping) {
        this.station = station;
        this.id = id;
        this.endpoint = endpoint;
        this.dialled = dialled;
        this.wrapping = wrapping;
        outbox = new Outbox(station);
        liveness = new Liveness(dialled != null, station.timers().now());
        timer = station.timers().timer(this::onAlarm);
    }

    @Override
    public void send(byte[] frame, int offset, int length, Priority priority, @Nullable Departure departure) {
        if (length > MAX_FRAME) throw new IllegalArgumentException("a frame holds " + MAX_FRAME + " bytes at most");
        if (alive) {
            outbox.add(frame, offset, length, priority, departure);
            settle();
        } else if (departure != null) {
            station.uplink().announce(departure);
        }
    }

    @Override
    public int queued() {
        return outbox.count();
    }

    @Override
    public long sojournMillis(Priority priority) {
        return outbox.sojournMillis(priority, now());
    }

    @Override
    public int roundTripMillis() {
        return outbox.roundTrip().smoothed();
    }

    @Override
    public boolean isSuspected() {
        return suspected;
    }

    @Override
    public void hold() {
        if (holds++ == 0) settle();
    }

    @Override
    public void release() {
        if (--holds == 0) settle();
    }

    @Override
    public boolean isAlive() {
        return alive;
    }

    @Override
    public boolean isProven() {
        return wrapping.isProven();
    }

    @Override
    public Endpoint endpoint() {
        return endpoint;
    }

    @Override
    public @Nullable RouterId dialled() {
        return dialled;
    }

    long id() {
        return id;
    }

    boolean isChosen() {
        return apart || now() < chosenUntil;
    }

    Outbox outbox() {
        return outbox;
    }

    void markApart() {
        apart = true;
    }

    /** Whether it carries only this router's own tunnels. */
    boolean isApart() {
        return apart;
    }

    boolean isDialler() {
        return dialled != null;
    }

    long heardAt() {
        return liveness.heardAt();
    }

    long longestWait() {
        return outbox.longestWait(now());
    }

    boolean isWanted() {
        return isHeld() || outbox.count() > 0;
    }

    /** Whether its time is up, though its alarm may not have rung yet. */
    boolean isExpired() {
        return expiresAt() <= now();
    }

    void addPostage(int bytes) {
        wrapping.addPostage(bytes);
    }

    /** We would have dialled it anyway, whatever any stranger asked for. */
    void markChosen() {
        chosenUntil = now() + CHOSEN_FOR_MILLIS;
    }

    void waivePostage() {
        wrapping.waivePostage();
    }

    void sendSoon() {
        packetDue = true;
        settle();
    }

    // Each of the next four says whether the packet was genuine and new.

    boolean onInitiation(byte[] packet, int length) {
        if (!wrapping.recogniseInitiation(packet, length)) return false;
        sendSoon();
        onTransport(packet, Packets.INITIATION_SIZE, length);
        return true;
    }

    boolean onCookie(byte[] packet) {
        if (!wrapping.takeCookie(packet)) return false;
        outbox.resendAll();
        sendSoon();
        return true;
    }

    boolean onResponse(byte[] packet, int length) throws Malformed {
        if (!wrapping.isDialling()) return onTransport(packet, Packets.RESPONSE_SIZE, length);
        if (isExpired()) return false;
        long now = now();
        long waited = now - liveness.heardAt();
        if (!wrapping.takeResponse(packet, now)) outbox.resendAll();
        liveness.onHeard(now);
        liveness.onAcked();
        sendSoon(); // Our proof.
        onTransport(packet, Packets.RESPONSE_SIZE, length);
        // With nothing acknowledged we cannot tell which initiation was answered, so we assume the first.
        if (!outbox.roundTrip().isKnown()) outbox.roundTrip().sample((int) Math.min(waited, 1_000));
        return true;
    }

    boolean onTransport(byte[] packet, int start, int length) {
        if (length - start < Packets.MIN_TRANSPORT_SIZE) return false;
        long number = Packets.number(packet, start + Packets.AFTER_ID, packets.newest());
        int end = length - Crypto.TAG;
        boolean wasProven = isProven();
        if (!packets.isNew(number) || !wrapping.open(station.crypto(), number, packet, start, end)) return false;
        if (!wasProven && isProven()) station.table().onDiallerProven(this);

        long now = now();
        int at = start + Packets.CLEAR_SIZE;
        int flags = packet[at];
        if (number > packets.newest()) onHeldFlag((flags & Packets.HELD) != 0);
        packets.add(number, Bytes.u16(packet, at + 1), now);
        liveness.onHeard(now);
        at += Packets.PREAMBLE_SIZE;
        if ((flags & Packets.ACK) != 0) {
            int ackAt = at;
            at += Packets.ackSize(packet, ackAt); // If the ack is cut short, this reads the tag, and ends past it.
            if (at <= end && outbox.onAck(packet, ackAt, now)) liveness.onAcked();
        }
        if ((flags & Packets.CLOSE) != 0) close(isWanted());
        packetDue |= at < end || (flags & Packets.PING) != 0;
        settle();
        deliver(packet, at, end);
        if (packetDue && packets.isCrowded() && station.uplink().hasRoom(Uplink.Lane.CONTROL)) takeTurn(null);
        return true;
    }

    /** Notes that the link has joined or left a lane's queue, and says whether that is a change. */
    boolean markWaiting(Uplink.Lane lane, boolean waiting) {
        int before = lanes;
        lanes = waiting ? lanes | 1 << lane.ordinal() : lanes & ~(1 << lane.ordinal());
        return lanes != before;
    }

    /** Sends at most one packet, with frames of at least the given priority, or with none if that is null. */
    void takeTurn(@Nullable Priority least) {
        if (!alive) return;
        boolean carrying = least != null && wrapping.mayCarryFrames() && outbox.next(least) != null;
        if (carrying || packetDue) {
            if (wrapping.maySend()) transmit(probeDue ? Packets.PING : 0, carrying ? least : null);
            liveness.onSent(probeDue, now());
            packetDue = false;
            probeDue = false;
        }
        settle();
    }

    /** Closes to make room, and tells the neighbour, which would otherwise send its next frame into the void. */
    void evict() {
        if (isProven() && station.uplink().hasRoom(Uplink.Lane.CONTROL)) transmit(Packets.CLOSE, null);
        station.counters().evictions++;
        close(isWanted());
    }

    private void onHeldFlag(boolean held) {
        if (!isDialler()) heldByDialler = held && isProven();
        else if (held && holds == 0) packetDue = true; // It still sends keepalives; our next packet stops them.
    }

    private void deliver(byte[] packet, int start, int end) {
        int at = start;
        while (alive && at + Packets.FRAME_HEADER_SIZE <= end) {
            long number = Packets.number(packet, at, frames.firstMissing());
            int length = Bytes.u16(packet, at + Integer.BYTES);
            int offset = at + Packets.FRAME_HEADER_SIZE;
            at = offset + length;
            try {
                if (at > end || length > MAX_FRAME) throw new Malformed("an overlong frame");
                if (frames.admit(number)) station.listener().onFrame(this, packet, offset, length);
            } catch (Malformed _) {
                station.counters().framesMalformed++;
            }
        }
    }

    private void transmit(int extraFlags, @Nullable Priority least) {
        long now = now();
        long number = outbox.takePacketNumber();
        byte[] packet = station.uplink().packet();
        int start = wrapping.writeHandshake(packet);
        packet[start] = (byte) (Packets.TRANSPORT | (isDialler() ? Packets.FROM_DIALLER : 0));
        Bytes.putI64(packet, start + Packets.ID_AT, id);
        Bytes.putI32(packet, start + Packets.AFTER_ID, (int) number);

        boolean acking = packets.newest() >= 0;
        int at = start + Packets.CLEAR_SIZE;
        packet[at] = (byte) (extraFlags | (acking ? Packets.ACK : 0) | (isHeld() ? Packets.HELD : 0));
        Bytes.putU16(packet, at + 1, (int) now);
        at += Packets.PREAMBLE_SIZE;
        if (acking) at = packets.writeAck(packet, at, frames.firstMissing(), now);
        if (least != null) at = outbox.fill(packet, at, number, least, now);
        station.uplink().emit(endpoint, packet, wrapping.seal(station.crypto(), number, packet, start, at, now));
    }

    /** After any change: asks the uplink for the turns that are needed, and sets the alarm. */
    private void settle() {
        if (alive && outbox.isFutile()) close(true);
        if (!alive) return;
        if (suspected != liveness.probes() > 2) {
            suspected = !suspected;
            LinkListener listener = station.listener();
            station.timers().defer(suspected ? () -> listener.onSuspected(this) : () -> listener.onRecovered(this));
        }
        Frame next = nextFrame();
        Uplink uplink = station.uplink();
        reportBacklog(
                next == null ? 0 : outbox.backlog(Priority.PROMPT), next == null ? 0 : outbox.backlog(Priority.SPARE));
        if (packetDue) uplink.enter(this, Uplink.Lane.CONTROL);
        if (next != null) uplink.enter(this, next.priority == Priority.PROMPT ? Uplink.Lane.PROMPT : Uplink.Lane.SPARE);
        if (packetDue) return; // That turn comes soon, and moves the deadlines.

        long deadline = Math.min(Math.min(outbox.overtakenAt(), probeAt()), Math.min(keepaliveAt(), expiresAt()));
        if (deadline == alarmAt || (deadline > alarmAt && alarmAt - now() > LAZY_MILLIS)) return;
        alarmAt = deadline;
        timer.at(deadline);
    }

    private void onAlarm() {
        alarmAt = Timers.NEVER;
        long now = now();
        outbox.resendOvertaken(now);
        if (isExpired()) {
            close(wrapping.isDialling());
        } else if (!probeDue && probeAt() <= now) {
            probe();
        } else if (!packetDue && keepaliveAt() <= now) {
            station.counters().keepalives++;
            packetDue = true;
        }
        settle();
    }

    private void probe() {
        if (liveness.isHopeless()) {
            close(true);
            return;
        }
        if (liveness.probes() < PROBES_WITH_A_FRAME) outbox.resendOldest();
        station.counters().probes++;
        probeDue = true;
        packetDue = true;
    }

    private long probeAt() {
        int timeout = outbox.roundTrip().timeout();
        if (liveness.probes() > 0) return liveness.nextProbeAt(timeout);
        long overdueAt = outbox.overdueAt();
        if (overdueAt != Timers.NEVER) return overdueAt;
        boolean stuck = wrapping.isDialling() || (outbox.count() > 0 && nextFrame() == null);
        if (stuck) return liveness.sentAt() + timeout;
        return isWanted() ? liveness.suspectAt(isHeld()) : Timers.NEVER;
    }

    private long keepaliveAt() {
        return isHeld() ? liveness.keepaliveAt() : Timers.NEVER;
    }

    private long expiresAt() {
        if (wrapping.isDialling()) return liveness.heardAt() + Dialling.MAX_AGE_MILLIS;
        return isWanted() ? Timers.NEVER : liveness.forgetAt();
    }

    private void close(boolean failed) {
        alive = false;
        timer.cancel();
        station.table().remove(this);
        wrapping.erase();
        outbox.discard(now());
        reportBacklog(0, 0);
        if (failed) station.counters().failures++;
        station.timers().defer(() -> station.listener().onClosed(this, failed));
    }

    private @Nullable Frame nextFrame() {
        return outbox.count() > 0 && wrapping.mayCarryFrames() ? outbox.next(Priority.SPARE) : null;
    }

    private void reportBacklog(int prompt, int spare) {
        station.uplink().addBacklog(prompt - backlog, spare - spareBacklog);
        backlog = prompt;
        spareBacklog = spare;
    }

    private boolean isHeld() {
        return holds > 0 || heldByDialler;
    }

    private long now() {
        return station.timers().now();
    }
}
