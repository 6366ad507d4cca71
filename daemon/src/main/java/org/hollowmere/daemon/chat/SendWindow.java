package org.hollowmere.daemon.chat;

import java.time.Duration;
import org.hollowmere.client.Client;

/**
 * How much may be without a receipt, for all recipients together. They share one line, and what has not crossed it in 52 s is
 * sent again from nothing. It follows TCP's slow start, with the wait for a receipt as its signal.
 */
final class SendWindow {
    /** Two parts, which take 20 s at 128 kbit/s, since each goes to two hosts. */
    private static final int FIRST_BYTES = 128 << 10;

    /** So that {@link Client#send} never waits, even with texts that pass the window. */
    private static final int MAX_BYTES = Client.MAX_UNANSWERED_BYTES / 2;

    private static final Duration GROWS_BELOW = Duration.ofSeconds(8);
    private static final Duration SHRINKS_ABOVE = Duration.ofSeconds(20);

    private int limit = FIRST_BYTES;
    private int inFlight;

    boolean hasRoomFor(int bytes) {
        return inFlight == 0 || inFlight + bytes <= limit;
    }

    /** For a short text, which should not wait for other people's files. */
    boolean canBeExceededBy(int bytes) {
        return inFlight + bytes <= Client.MAX_UNANSWERED_BYTES;
    }

    void onSent(int bytes) {
        inFlight += bytes;
    }

    void onStored(int bytes, Duration took) {
        // A window that was mostly empty has not been tried.
        if (took.compareTo(GROWS_BELOW) < 0 && 2 * inFlight >= limit) limit = Math.min(limit + bytes, MAX_BYTES);
        if (took.compareTo(SHRINKS_ABOVE) > 0) limit = Math.max(limit - bytes / 2, 0);
        inFlight -= bytes;
    }

    void onFailed(int bytes, boolean suspectsLine) {
        inFlight -= bytes;
        if (suspectsLine) limit = 0;
    }
}
