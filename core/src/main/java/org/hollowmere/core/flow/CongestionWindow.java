package org.hollowmere.core.flow;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Limits the bytes in flight through one place that can have a queue: an outbound tunnel, or a peer's gateway.
 * Acknowledgements clock it, so a real queue slows the sender and an invented one hardly does.
 *
 * <p>Only a report shrinks it, as with ECN (RFC 3168), since links retransmit and add jitter. It then keeps what the path
 * holds without the queue, and an allowance in the queue, as in FAST TCP. The allowance falls as the queue grows, so all
 * senders settle at one rate, and a thousand of them need a queue only 30 times as long as one does. A window that is
 * smaller than what is sent at once becomes a pause, as in Swift.
 */
public final class CongestionWindow {
    /** The bytes that a sender may keep in a queue, times that queue's milliseconds. */
    private static final double ALLOWANCE = Double.parseDouble(System.getProperty("x.c", "1000")) * 1000;

    /** A gateway holds a burst of this size, so a smaller flight is no measure of what it can take. */
    private static final int LEAST_BEFORE_A_DROP = 4_000;

    private static final double DECREASE_AFTER_A_DROP = 0.6;

    /** Soon after a report, the growth in each round trip, as a share of the window (Scalable TCP). Later it doubles. */
    private static final double GROWTH = 0.2;

    /** Without reports, an unused window doubles in this time, up to its first size. */
    private static final long RECOVERY_MILLIS = 3_000;

    /** Whatever the window, something may be sent this often. It is the longest wait for a resend. */
    private static final long MAX_PAUSE_MILLIS = 5_000;

    /** Until a round trip has been measured. */
    private static final int USUAL_ROUND_TRIP_MILLIS = 800;

    /** What was sent at one time. It counts until it is acknowledged, is given up, or has been away too long. */
    public final class Flight {
        private final long sentAt = timers.now();
        private int bytes;

        private Flight(int bytes) {
            this.bytes = bytes;
        }

        /** One that comes late still shows how long the round trip is. */
        public void onAcknowledged() {
            roundTrip.add((float) Math.min(timers.now() - sentAt, patienceMillis.getAsLong()));
            recover();
            if (2 * inFlight >= size) size += bytes * (timers.now() >= quietAt || size < allowance ? 1 : GROWTH);
            release();
        }

        public void release() {
            inFlight -= bytes;
            bytes = 0;
            if (awaited) wake.after(0);
        }
    }

    private final Timers timers;
    private final int firstSize;
    private final double reservedPerSecond;
    private final LongSupplier patienceMillis;
    private final Timer wake;
    private final ArrayDeque<Flight> oldestFirst = new ArrayDeque<>(2);
    private final RttEstimator roundTrip = new RttEstimator(1 / 4f, 1 / 4f);
    private double size;
    private long inFlight;
    private double allowance;
    private boolean awaited;

    /** What was in use at this round trip's first report. Later ones start from it too, so that they do not add up. */
    private double beforeReports;

    private long roundEndsAt = Long.MIN_VALUE;
    private long quietAt = Long.MIN_VALUE;
    private long recoveredAt;
    private long sentAt;
    private int lastSent;

    /**
     * @param reservedPerSecond the bytes that may be sent whatever is reported
     * @param patienceMillis how long a flight counts, so that no silent peer can fill the window
     * @param onRoom runs once after {@link #hasRoom} was false, when it no longer is
     */
    public CongestionWindow(
            Timers timers, int firstSize, double reservedPerSecond, LongSupplier patienceMillis, Runnable onRoom) {
        this.timers = timers;
        this.firstSize = firstSize;
        this.reservedPerSecond = reservedPerSecond;
        this.patienceMillis = patienceMillis;
        this.size = firstSize;
        this.wake = timers.timer(() -> {
            if (!hasRoom()) return;
            awaited = false;
            onRoom.run();
        });
    }

    public boolean hasRoom() {
        long roomAt = roomAt();
        if (roomAt <= timers.now()) return true;
        awaited = true;
        wake.noLaterThan(roomAt);
        return false;
    }

    public Flight onSent(int bytes) {
        expire();
        lastSent = bytes + (sentAt == timers.now() && size < lastSent + bytes ? lastSent : 0);
        sentAt = timers.now();
        var flight = new Flight(bytes);
        oldestFirst.add(flight);
        inFlight += bytes;
        return flight;
    }

    /**
     * A relay has reported a queue. It is believed only as far as round trips are longer than {@code idleMillis}, which
     * they would take at least without it.
     */
    public void onQueue(long reportedMillis, long idleMillis) {
        expire();
        Flight oldest = oldestFirst.peek();
        double measured = Math.max(roundTripMillis(), oldest == null ? 0 : (double) (timers.now() - oldest.sentAt));
        double queue = Math.max(CoDel.TARGET_MILLIS, Math.min((double) reportedMillis, measured - idleMillis));
        allowance = ALLOWANCE / queue;
        shrinkTo(inUse(0) * Math.max(0, 1 - queue / measured) + allowance);
    }

    /** A gateway had no room for a datagram. */
    public void onDropped() {
        allowance = 0;
        shrinkTo(inUse(LEAST_BEFORE_A_DROP) * DECREASE_AFTER_A_DROP);
    }

    /** Takes over what another has learnt, since a new path through the same network is probably no better. */
    public void startLike(CongestionWindow other) {
        other.recover();
        size = Math.min(size, other.size);
        quietAt = other.quietAt;
        recoveredAt = other.recoveredAt;
    }

    /** Whether reports keep it below its first size. */
    public boolean isReduced() {
        recover();
        return size < firstSize;
    }

    /** What it would carry if it were always full. */
    public double bytesPerSecond() {
        recover();
        return Math.max(reservedPerSecond, 1000 * size / roundTripMillis());
    }

    public void close() {
        awaited = false;
        wake.cancel();
    }

    /** When there will be room, if nothing is acknowledged meanwhile. */
    private long roomAt() {
        expire();
        recover();
        long at = lastSent > size ? sentAt + (long) (roundTripMillis() * lastSent / size) : Long.MIN_VALUE;
        if (inFlight >= size) at = Math.max(at, oldestFirst.element().sentAt + patienceMillis.getAsLong());
        return Math.min(at, sentAt + Math.min((long) (1000 * lastSent / reservedPerSecond), MAX_PAUSE_MILLIS));
    }

    private double inUse(int least) {
        recover();
        if (timers.now() >= roundEndsAt) {
            roundEndsAt = timers.now() + (long) roundTripMillis();
            beforeReports = Math.min(size, (double) Math.max(inFlight, least));
        }
        return beforeReports;
    }

    private void shrinkTo(double bytes) {
        size = Math.min(size, Math.max(bytes, reservedPerSecond * roundTripMillis() / 1000));
        quietAt = timers.now() + 2 * (long) roundTripMillis();
        recoveredAt = quietAt;
    }

    private void recover() {
        long now = timers.now();
        if (size >= firstSize || now <= recoveredAt) return;
        size = Math.min(firstSize, size * StrictMath.pow(2, (now - recoveredAt) / (double) RECOVERY_MILLIS));
        recoveredAt = now;
    }

    private void expire() {
        long sentBefore = timers.now() - patienceMillis.getAsLong();
        for (Flight oldest; (oldest = oldestFirst.peek()) != null; oldestFirst.remove()) {
            if (oldest.bytes > 0 && oldest.sentAt > sentBefore) return;
            inFlight -= oldest.bytes;
            oldest.bytes = 0;
        }
        assert inFlight == 0;
    }

    private double roundTripMillis() {
        return roundTrip.isKnown() ? Math.max(1, roundTrip.mean()) : USUAL_ROUND_TRIP_MILLIS;
    }
}
