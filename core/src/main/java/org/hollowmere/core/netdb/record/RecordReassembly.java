package org.hollowmere.core.netdb.record;

import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Incomplete messages from untrusted senders. When the table is full, the oldest is dropped. */
public final class RecordReassembly {
    private static final int MAX_INCOMPLETE = 1024;

    private final ExpiringMap<Long, Parts> incomplete;

    public RecordReassembly(Timers timers) {
        incomplete = new ExpiringMap<>(timers, 5_000, MAX_INCOMPLETE);
    }

    public byte @Nullable [] add(long name, WireReader in) throws Malformed {
        Parts known = incomplete.get(name);
        Parts parts = known != null ? known : new Parts(Parts.MAX_FOR_A_RECORD);
        byte[] message = parts.add(in);
        if (message == null && known == null) incomplete.put(name, parts);
        if (message != null && known != null) incomplete.remove(name);
        return message;
    }
}
