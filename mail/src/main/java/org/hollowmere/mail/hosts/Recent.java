package org.hollowmere.mail.hosts;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;

/** The highest version of each record that has lately been met, so that it is not fetched from a second host. Any thread may use it. */
final class Recent {
    /** Beyond this a record may be fetched again, which does no harm. */
    private final int maxRecords = Platform.current().bound("recent records", 1 << 15, 2);

    private final SequencedMap<RecordId, Long> versions = new LinkedHashMap<>();

    synchronized boolean has(RecordId id, long version) {
        return versions.getOrDefault(id, Holding.ABSENT) >= version;
    }

    /** False if it had it. */
    synchronized boolean add(RecordId id, long version) {
        if (has(id, version)) return false;
        versions.put(id, version);
        if (versions.size() > maxRecords) versions.pollFirstEntry();
        return true;
    }

    synchronized void remove(RecordId id) {
        versions.remove(id);
    }
}
