package org.hollowmere.mail.send;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.Envelope;
import org.hollowmere.store.wire.Suite;

/**
 * Dates the letters of a router's senders. A drop is read in the order of these times, so one sender's must rise even if it
 * connects again within a second. Any thread may call it.
 */
public final class LetterTimes {
    /** Only those of the present second matter. */
    private static final int MAX_PAIRS = 4096;

    /** By a hash of the sender and the drop, the least recently used first. */
    private final SequencedMap<Long, Long> lastTimes = new LinkedHashMap<>();

    /** The earliest that follows {@code previous}, and the sender's letters of this second to that drop. */
    synchronized long next(Seed sender, DropKey to, long previous, long networkMillis) {
        long pair = Bytes.i64(Suite.hash("letter times", sender.reveal(), to.reveal()), 0);
        long last = lastTimes.getOrDefault(pair, 0L);
        // Hosts would refuse the dates that follow from a clock that has been ahead.
        boolean isAhead = last >= Envelope.timeAfter(0, networkMillis + 1000);
        long time = Envelope.timeAfter(isAhead ? previous : Math.max(previous, last), networkMillis);
        lastTimes.putLast(pair, time);
        if (lastTimes.size() > MAX_PAIRS) lastTimes.pollFirstEntry();
        return time;
    }
}
