package org.hollowmere.chat;

import java.time.Duration;
import org.hollowmere.client.Client;

/**
 * How much may be without a receipt. What has none after 52 s is sent again from nothing, so offering too much stops all
 * progress. It follows TCP's slow start, with the wait for a receipt as its signal.
 */
final class SendWindow {
    /** A post with a whole part. */
    private static final int POST_BYTES = Post.PART_BYTES + (2 << 10);

    private static final Duration DOUBLES_BELOW = Duration.ofSeconds(5);

    private final int most;
    private final Duration target;
    private int limit;
    private int inFlight;
    private boolean wasFilled;

    private SendWindow(int first, int most, Duration target) {
        limit = first;
        this.most = most;
        this.target = target;
    }

    /** For all recipients together. Its size is such that {@link Client#send} never waits, even with the texts that pass it. */
    static SendWindow ofLine() {
        return new SendWindow(4 * POST_BYTES, Client.MAX_UNANSWERED_BYTES / 2, Duration.ofSeconds(25));
    }

    /** Each has tunnels of their own, whose rate can fall suddenly. The router takes no more than 1 MiB for one drop. */
    static SendWindow ofRecipient() {
        return new SendWindow(POST_BYTES, 1 << 20, Duration.ofSeconds(10));
    }

    int inFlight() {
        return inFlight;
    }

    boolean hasRoomFor(int bytes) {
        return inFlight == 0 || inFlight + bytes <= limit;
    }

    void onSent(int bytes) {
        inFlight += bytes;
        wasFilled = 2 * inFlight >= limit;
    }

    /** In a round trip it doubles, grows by a post, or halves. One that was mostly empty has not been tried, and does not grow. */
    void onStored(int bytes, Duration took) {
        if (took.compareTo(target) > 0) limit -= bytes / 2;
        else if (wasFilled)
            limit += took.compareTo(DOUBLES_BELOW) < 0
                    ? bytes
                    : (int) ((long) bytes * POST_BYTES / Math.max(limit, bytes));
        limit = Math.clamp(limit, POST_BYTES, most);
        inFlight -= bytes;
    }

    void onFailed(int bytes, boolean suspectsLine) {
        inFlight -= bytes;
        if (suspectsLine) limit = POST_BYTES;
    }
}
