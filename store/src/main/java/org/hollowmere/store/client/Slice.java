package org.hollowmere.store.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;

/**
 * The next records of a box, in the order of their ids, as unsigned bytes.
 *
 * @param found those above the floor, tombstones among them. It may be empty although there is more.
 * @param floor the record with the box's highest floor
 * @param next the id to go on after, unless the box has ended
 * @param quorum what is known of the ids up to there
 */
public record Slice(List<Found> found, Optional<Found> floor, Optional<RecordId> next, Quorum quorum) {
    /** One host's answer, verified. */
    record Part(List<Entry> entries, boolean more) {
        static Part of(Response.Listing listing, Format format, Tag box, Optional<RecordId> after) throws Malformed {
            var entries = new ArrayList<Entry>();
            RecordId last = after.orElse(null);
            for (Listed line : listing.lines()) {
                Entry entry = format.verify(line.bytes());
                boolean isInPlace = entry.floor().isPresent()
                        ? entries.isEmpty()
                        : last == null || RecordId.ORDER.compare(entry.id(), last) > 0;
                if (!isInPlace || !entry.box().equals(box)) throw new Malformed("a record is out of place");
                if (entry.floor().isEmpty()) last = entry.id();
                entries.add(entry);
            }
            if (listing.more()
                    && entries.stream().allMatch(entry -> entry.floor().isPresent()))
                throw new Malformed("a page is empty");
            return new Part(entries, listing.more());
        }
    }

    static Slice merge(Collection<Part> parts, Quorum quorum) {
        Optional<RecordId> end = parts.stream()
                .filter(Part::more)
                .map(part -> part.entries.getLast().id())
                .min(RecordId.ORDER);
        var highest = new TreeMap<RecordId, Found>(RecordId.ORDER);
        for (Part part : parts) {
            for (Entry entry : part.entries) highest.merge(entry.id(), new Found(entry, 1), Slice::higher);
        }
        Optional<Found> floor = highest.values().stream()
                .filter(it -> it.entry().floor().isPresent())
                .max(Comparator.comparing(it -> it.entry().floor().orElseThrow(), RecordId.ORDER));
        Optional<RecordId> erased = floor.flatMap(it -> it.entry().floor());
        List<Found> found = highest.values().stream()
                .filter(it -> it.entry().floor().isEmpty())
                .filter(it ->
                        erased.isEmpty() || RecordId.ORDER.compare(it.entry().id(), erased.get()) > 0)
                .filter(it -> end.isEmpty() || RecordId.ORDER.compare(it.entry().id(), end.get()) <= 0)
                .toList();
        return new Slice(
                found, floor, end.map(id -> Collections.max(List.of(id, erased.orElse(id)), RecordId.ORDER)), quorum);
    }

    private static Found higher(Found a, Found b) {
        if (a.entry().version() == b.entry().version()) return new Found(a.entry(), a.holders() + b.holders());
        return a.entry().version() > b.entry().version() ? a : b;
    }
}
