package org.hollowmere.core.link;

import org.hollowmere.core.flow.ReplayWindow;
import org.hollowmere.core.wire.Bytes;

/**
 * The receiving half of a link's loss recovery: it records what has arrived, decides when an ack is due, and writes it.
 * An out-of-order packet is acknowledged at once (RFC 9000, section 13.2.1), but only until the path has been seen to
 * reorder packets.
 */
final class AckTracker {
    /** How many of the newest packets are remembered, and so can be acknowledged. */
    static final int WINDOW = 256;

    /**
     * How long an ack may be delayed, to be piggybacked or to cover more packets. The sender's timeouts allow for it.
     */
    static final int MAX_ACK_DELAY_MILLIS = 20;

    /** At a high rate, acks sent by the timer alone would make the sender bursty. */
    private static final int PACKETS_PER_ACK = 16;

    /** In case acks are lost, each is repeated in this many packets, and also covers {@link #OVERLAP} older packets. */
    private static final int COPIES = 3;

    private static final int OVERLAP = 32;

    /** Half of the smallest window. A sender with more in flight may be waiting for room. */
    private static final int MAX_DEFERRABLE_PACKETS = 2;

    /** So many packets on a link that was idle are about one message. They fill no window. */
    private static final int SHORT_BURST = 4;

    /** Packets that are closer together than this are of one burst. */
    private static final int IDLE_MILLIS = 100;

    private final ReplayWindow packets = new ReplayWindow(WINDOW);
    private final FrameFilter frames = new FrameFilter();

    /** The newest ack-eliciting packet, and its sender's clock minus ours when it arrived. */
    private long newest = -1;

    private short clockOffset;
    private long arrivedAt = Long.MIN_VALUE;
    private long oldestUnreported;
    private int unreported;
    /** The packets since the link was last idle, counted to one beyond {@link #SHORT_BURST}. */
    private int inBurst;

    private int copiesLeft; String last="", keep=null; int unrep(){return unreported;} int burst(){return inBurst;}
    private boolean pinged;
    private boolean outOfOrder;

    /** The most packets by which one has been overtaken. */
    private long reordering;

    ReplayWindow packets() {
        return packets;
    }

    FrameFilter frames() {
        return frames;
    }

    boolean hasUnreported() {
        return unreported > 0;
    }

    boolean isUrgent() {
        return pinged || (outOfOrder && (org.hollowmere.core.time.K.sw("gap",0)==0 || inBurst > SHORT_BURST)) || unreported >= PACKETS_PER_ACK;
    }

    /** Whether the next ack may be marked {@link Deferrable}, because its receiver need not act on it at once. */
    boolean isDeferrable() {
        if (pinged || frames.hasGap()) return false;
        return unreported <= MAX_DEFERRABLE_PACKETS || inBurst <= SHORT_BURST;
    }

    String why() { return pinged?"pinged":frames.hasGap()?"gap":"long"; }
    /** Whether it has yet to acknowledge a packet that closely followed another. Their sender may be waiting for credit. */
    boolean isInBurst() {
        return unreported > 0 && inBurst > 1;
    }

    /** Whether so many packets are unacknowledged that some could leave the window before the turn ends. */
    boolean isNearlyFull() {
        return unreported > 0 && newest - oldestUnreported >= WINDOW / 2;
    }

    /** An ack-eliciting packet has arrived. {@code clockOffset} is its clock minus ours. */
    void onAckEliciting(long number, int clockOffset, boolean ping) {
        pinged |= ping;
        boolean late = number < packets.newest();
        outOfOrder |= reordering == 0 && (late || (number > 0 && !packets.has(number - 1)));
        reordering = Math.max(reordering, packets.newest() - number);
        if (number > newest) {
            newest = number;
            this.clockOffset = (short) clockOffset;
        }
        oldestUnreported = unreported++ == 0 ? number : Math.min(oldestUnreported, number);
        copiesLeft = COPIES;
    }

    /**
     * Records the arrival of an ack-eliciting packet, and returns whether it is one of the first on a link that was idle.
     * Their acks are not delayed, since a timer's wake-up costs more than a packet (like Linux TCP's quick acks). One that has
     * overtaken another waits for it.
     */
    boolean beginsBurst(long number, long now) {
        inBurst = now > arrivedAt + IDLE_MILLIS ? 1 : Math.min(inBurst, SHORT_BURST) + 1;
        arrivedAt = now;
        return inBurst <= SHORT_BURST && (number == 0 || packets.has(number - 1));
    }

    boolean hasAck() {
        return copiesLeft > 0;
    }

    /** Writes an ack, and returns its end offset. The bitmap is omitted while there is no gap in the frame numbers. */
    int writeAck(byte[] packet, int at, int clock) {
        long span = unreported == 0 ? 0 : newest - oldestUnreported;
        // An ack that is overtaken is ignored, so on such a path the next must also cover the late packets that it did.
        int length = frames.hasGap() ? (int) Math.min(span + OVERLAP + 2 * reordering, WINDOW) / Byte.SIZE : 0;
        Bytes.putU16(packet, at, (int) newest);
        Bytes.putU16(packet, at + Packets.ACK_ECHO_AT, clock + clockOffset);
        Bytes.putU16(packet, at + Packets.ACK_TRANSIT_AT, -clockOffset);
        Bytes.putU16(packet, at + Packets.ACK_FRAME_AT, (int) frames.firstMissing());
        packet[at + Packets.ACK_LENGTH_AT] = (byte) length;
        for (int i = 0; i < length; i++) {
            int bits = 0;
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                if (packets.has(newest - (long) i * Byte.SIZE - bit)) bits |= 1 << bit;
            }
            packet[at + Packets.ACK_BITMAP_AT + i] = (byte) bits;
        }
        unreported = 0;
        pinged = false;
        outOfOrder = false;
        copiesLeft--;
        return at + Packets.ACK_BITMAP_AT + length;
    }

    /** Whether the ack at {@code at} acknowledges the packet that is {@code age} numbers before its newest. */
    static boolean acknowledges(byte[] packet, int at, long age) {
        if (age < 0 || age / Byte.SIZE >= Byte.toUnsignedInt(packet[at + Packets.ACK_LENGTH_AT])) return false;
        return (packet[at + Packets.ACK_BITMAP_AT + (int) age / Byte.SIZE] >> age % Byte.SIZE & 1) != 0;
    }
}
