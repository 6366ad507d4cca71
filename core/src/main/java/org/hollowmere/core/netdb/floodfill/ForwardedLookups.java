package org.hollowmere.core.netdb.floodfill;

import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.ReturnAddress;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The lookups that a cache node has just forwarded. A replica whose line is full cannot afford even a link to the
 * reader's gateway, so it declines on the link that the lookup came by, and the cache node tells the reader.
 */
final class ForwardedLookups {
    /** By then the reader has asked another. */
    private static final long REMEMBER_MILLIS = 3_000;

    /** Beyond this the oldest is forgotten, and its reader is left to its timeout. */
    private static final int MAX_REMEMBERED = 1_024;

    private record Reference(long link, long lookup) {}

    private final ExpiringMap<Reference, ReturnAddress> readers;

    ForwardedLookups(Timers timers) {
        readers = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_REMEMBERED);
    }

    /** What a replica sends for a lookup that it will not answer. */
    static byte[] declining(NetDbRequest.Lookup lookup) {
        return NetDbFrame.of(NetDbFrame.DECLINED, Bytes.of(nameOf(lookup)));
    }

    void remember(Link replica, NetDbRequest.Lookup lookup) {
        readers.put(new Reference(replica.id(), nameOf(lookup)), lookup.replyTo());
    }

    /** Null unless such a lookup went out on that link, and has not been declined before. */
    @Nullable
    ReturnAddress onDeclined(Link replica, long name) {
        var reference = new Reference(replica.id(), name);
        ReturnAddress reader = readers.get(reference);
        readers.remove(reference);
        return reader;
    }

    private static long nameOf(NetDbRequest.Lookup lookup) {
        return Bytes.i64(lookup.replyTo().key(), 0);
    }
}
