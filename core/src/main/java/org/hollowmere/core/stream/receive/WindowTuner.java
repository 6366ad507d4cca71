package org.hollowmere.core.stream.receive;

import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.stream.memory.Loans;

/**
 * Sizes the loan that a receiver offers by how fast its application reads, as Linux's receive-buffer auto-tuning does.
 * Messages have deadlines, so the loan must never be more than a few seconds of reading.
 */
final class WindowTuner {
    private static final long SPAN_MILLIS = 1_500;

    /** For each byte read in about that time. It lets a window open in two round trips. */
    private static final int GROWTH = Integer.getInteger("G",6);

    private final RateMeter read = new RateMeter(SPAN_MILLIS);

    /** It counts only when the next follows, since an application may acknowledge a message and then take long over it. */
    private int lastRead;

    private long lastReadAt;

    /** An offer cannot be taken back, since messages may be on their way. */
    private int mostOffered;

    void onRead(int bytes, long now) {
        read.add(lastRead, lastReadAt);
        lastRead = bytes;
        lastReadAt = now;
    }

    /** In {@link Loans#UNIT}s. One is kept back, since the last message on loan may pass the offer. */
    int offer(int availableBytes, long now) {
        int units =
                (int) (Math.min(Math.max(0, availableBytes - Loans.UNIT), GROWTH * read.recentTotal(now)) / Loans.UNIT);
        mostOffered = Math.max(mostOffered, units * Loans.UNIT);
        return units;
    }

    int mostOfferedBytes() {
        return mostOffered;
    }
}
