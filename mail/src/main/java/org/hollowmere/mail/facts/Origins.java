package org.hollowmere.mail.facts;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongUnaryOperator;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/** Of the streams that one connection has been shown. Each is kept until it is acknowledged, and for a while after that. */
final class Origins {
    /** An application may acknowledge a message first, and then answer it. */
    private final int keptAcknowledged = Platform.current().bound("origins", 4096, 2);

    /** Without its key, which the picks have. */
    private record Kept(long stream, Origin origin) {}

    private final Table<Kept> origins;
    /** How far each of the streams that were last acknowledged is, the oldest first. */
    private final SequencedMap<Long, Long> acknowledged = new LinkedHashMap<>();

    private final LongUnaryOperator shownUpTo;

    Origins(Table.Space space, LongUnaryOperator shownUpTo) {
        this.shownUpTo = shownUpTo;
        origins = space.table(
                it -> List.of(it.stream, it.origin.from().reveal(), it.origin.header(), it.origin.isInDrop()),
                in -> new Kept(in.number(), new Origin(new Address(in.bytes()), in.bytes(), in.flag(), new byte[0])));
    }

    void onShown(long stream, StoredLetter letter) {
        if (!origins.has(stream)) origins.add(new Kept(stream, Origin.of(letter)));
    }

    void onAcknowledged(MessageName upTo) {
        acknowledged.putLast(upTo.stream(), Math.max(upTo.seq(), acknowledged.getOrDefault(upTo.stream(), -1L)));
        if (acknowledged.size() <= keptAcknowledged) return;

        Map.Entry<Long, Long> oldest = acknowledged.pollFirstEntry();
        if (oldest.getValue() >= shownUpTo.applyAsLong(oldest.getKey())) origins.clear(oldest.getKey());
    }

    @Nullable
    Origin of(long stream) {
        Kept kept = origins.first(stream);
        return kept == null ? null : kept.origin;
    }
}
