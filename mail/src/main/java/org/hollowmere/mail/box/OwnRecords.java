package org.hollowmere.mail.box;

import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.platform.Platform;

/** The positions of one writer's records. Any thread may use it. */
public final class OwnRecords {
    private final int epochSeconds = Platform.current().bound("epoch", 3600, 5);

    private final long writer = Platform.current().random().nextLong();
    private long epoch;
    private long count;

    /** Whatever the clock says, its first epoch is above the newest that its storage knows, and no later one is below that. */
    public synchronized Position next(long networkTime, long newestEpoch) {
        long now = networkTime / 1000;
        if (count == 0) epoch = Math.max(newestEpoch + 1, now);
        else if (epoch < now - epochSeconds) epoch = now;
        epoch = Math.max(epoch, newestEpoch);
        return new Position(epoch, writer, ++count);
    }

    long writer() {
        return writer;
    }

    /** The {@link org.hollowmere.mail.facts.Asker#connection} of the reader that connected to this run at that time. */
    long connectionAt(long networkTime) {
        return writer + networkTime;
    }

    /** Of its last record so far. */
    synchronized long count() {
        return count;
    }
}
