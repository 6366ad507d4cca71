package org.hollowmere.store.client;

import java.util.Collection;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.hollowmere.store.record.RecordId;

/**
 * The next ids of a box, on the hosts' word alone. It has every confirmed record that a {@link Slice} would, and may have
 * others that are erased or invented.
 *
 * @param versions the lowest that any host has named for each, so that no one host can make a record seem replaced
 * @param next the id to go on after, unless the box has ended
 */
public record Index(SortedMap<RecordId, Long> versions, Optional<RecordId> next, Quorum quorum) {
    static Index merge(Collection<Slice.Part> parts, Quorum quorum) {
        var versions = new TreeMap<RecordId, Long>(RecordId.ORDER);
        for (Slice.Part part : parts) {
            for (Slice.Line line : part.lines()) versions.merge(line.id(), line.version(), Math::min);
        }
        Optional<RecordId> end = Slice.endOf(parts);
        return new Index(end.isEmpty() ? versions : versions.headMap(end.get(), true), end, quorum);
    }
}
