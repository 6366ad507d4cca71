package org.hollowmere.mail.box;

import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.platform.Platform;

/** The positions of one writer's records. Any thread may use it. */
public final class OwnRecords {
    private static final long EPOCH_SECONDS = 3600;

    private final long writer = Platform.current().random().nextLong();
    private long epoch;
    private long count;

    /** Its first epoch is at least the earliest, whatever the clock says */
    public synchronized Position next(long networkTime, long earliestEpoch) {
        long now = networkTime / 1000;
        if (count == 0) epoch = Math.max(earliestEpoch, now);
        else if (epoch < now - EPOCH_SECONDS) epoch = now;
        return new Position(epoch, writer, ++count);
    }

    long writer() {
        return writer;
    }

    /** Of its last record so far. */
    synchronized long count() {
        return count;
    }
}
