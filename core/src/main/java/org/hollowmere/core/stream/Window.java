package org.hollowmere.core.stream;

/**
 * How many parcels one route may have in flight. Links repair their own losses and relays queue, so the first sign of
 * congestion is delay: the window steers toward a small standing queue, which a chat on the same tunnels can bear.
 */
final class Window {
    /** A message of 32 KiB leaves in one flight. */
    private static final int INITIAL = 40;

    private static final int LEAST = 2;
    private static final int MOST = 3000;
    private static final double TARGET_QUEUE_MILLIS = 120;
    private static final double PROBING_GROWTH = 0.125;
    private static final double STEERING_GAIN = 0.5;
    private static final float SHRINK = 0.7f;

    private float size = INITIAL;
    private boolean starting = true;
    private int leastRoundTrip = Integer.MAX_VALUE;
    private int queueMillis;
    private long calmAfter = Long.MIN_VALUE;

    boolean allows(int inFlight) {
        return inFlight < (int) size;
    }

    /** A link's resend delays one parcel, but a queue delays all: so the estimate falls at once and rises slowly. */
    void onRoundTrip(int millis) {
        leastRoundTrip = Math.min(leastRoundTrip, millis);
        int queued = millis - leastRoundTrip;
        queueMillis = queued < queueMillis ? queued : queueMillis + (queued - queueMillis) / 4;
        if (queueMillis > TARGET_QUEUE_MILLIS) starting = false;
    }

    void onArrived(int inFlight) {
        double step;
        if (starting) {
            step = 1;
        } else if (queueMillis < TARGET_QUEUE_MILLIS / 4) {
            step = Math.max(PROBING_GROWTH, 1 / size);
        } else {
            double roundTrip = Math.max(TARGET_QUEUE_MILLIS, (double) leastRoundTrip + queueMillis);
            step = STEERING_GAIN * (TARGET_QUEUE_MILLIS - queueMillis) / roundTrip + 1 / size;
        }
        if (step < 0 || 2 * inFlight >= size) size = (float) Math.clamp(size + step, LEAST, MOST);
    }

    /** Shrinks, once for all the losses among parcels that were in flight together. */
    void onLoss(long sentAt, long now) {
        if (sentAt <= calmAfter) return;
        calmAfter = now;
        starting = false;
        size = Math.max(LEAST, SHRINK * size);
    }

    /** A gateway has said that what is in flight is too much, however little of the window that is. */
    void onBusy(long sentAt, int inFlight, long now) {
        if (sentAt > calmAfter) size = Math.min(size, inFlight);
        onLoss(sentAt, now);
    }
}
