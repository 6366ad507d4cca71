package org.hollowmere.store.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;

/**
 * The next records of a box, in the order of their ids, as unsigned bytes.
 *
 * @param found those above the floor, tombstones among them. It may be empty although there is more.
 * @param floor the record with the box's highest floor
 * @param next the id to go on after, unless the box has ended
 * @param quorum what is known of the ids up to there
 */
public record Slice(List<Found> found, Optional<Found> floor, Optional<RecordId> next, Quorum quorum) {
    /** What a host says that it holds. */
    record Line(RecordId id, long version) {}

    /** One host's answer. The records are verified, and the lines are in order, without the floor. */
    record Part(List<Line> lines, List<Entry> entries, boolean more) {
        static Part of(Response.Listing listing, Format format, Request.Scan request) throws Malformed {
            var lines = new ArrayList<Line>();
            var entries = new ArrayList<Entry>();
            for (Listed listed : listing.lines()) {
                var line = new Line(listed.id(), listed.version());
                if (request.bodies() || listed.bytes().length > 0) {
                    Entry entry = format.verify(listed.bytes());
                    boolean isFirst = entries.isEmpty() && lines.isEmpty();
                    if (!entry.box().equals(request.box()) || (entry.floor().isPresent() && !isFirst))
                        throw new Malformed("a record is out of place");
                    entries.add(entry);
                    if (entry.floor().isPresent()) continue;
                    line = lineOf(entry);
                }
                Optional<RecordId> last = lines.isEmpty() ? request.after() : Optional.of(lines.getLast().id);
                if (!isAbove(line.id, last)) throw new Malformed("a record is out of order");
                lines.add(line);
            }
            if (listing.more() && lines.isEmpty()) throw new Malformed("a page is empty");
            return new Part(lines, entries, listing.more());
        }
    }

    /** It ends before the first record whose highest version no host has given. Empty if that is the very first. */
    static Optional<Slice> merge(Collection<Part> parts, Quorum quorum) {
        var bodies = new LinkedHashMap<Line, Entry>();
        var holders = new HashMap<Line, Integer>();
        var highest = new TreeMap<RecordId, Line>(RecordId.ORDER);
        for (Part part : parts) {
            for (Entry entry : part.entries) {
                bodies.putIfAbsent(lineOf(entry), entry);
                if (entry.floor().isPresent()) holders.merge(lineOf(entry), 1, Integer::sum);
            }
            for (Line line : part.lines) {
                holders.merge(line, 1, Integer::sum);
                highest.merge(line.id, line, (a, b) -> a.version >= b.version ? a : b);
            }
        }
        Optional<Found> floor = bodies.values().stream()
                .filter(it -> it.floor().isPresent())
                .max(Comparator.comparing((Entry it) -> it.floor().orElseThrow(), RecordId.ORDER)
                        .thenComparingLong(Entry::version))
                .map(it -> new Found(it, holders.getOrDefault(lineOf(it), 1)));
        Optional<RecordId> erased = floor.flatMap(it -> it.entry().floor());
        Optional<RecordId> end = endOf(parts);
        var found = new ArrayList<Found>();
        for (Line line : highest.values()) {
            if (!isAbove(line.id, erased)) continue;
            if (end.isPresent() && isAbove(line.id, end)) break;
            Entry entry = bodies.get(line);
            if (entry == null && found.isEmpty()) return Optional.empty();
            if (entry == null) end = Optional.of(found.getLast().entry().id());
            else found.add(new Found(entry, holders.getOrDefault(line, 1)));
        }
        return Optional.of(
                new Slice(found, floor, end.map(id -> isAbove(id, erased) ? id : erased.orElseThrow()), quorum));
    }

    /** The id up to which every host has listed, unless all have reached the end. */
    static Optional<RecordId> endOf(Collection<Part> parts) {
        return parts.stream()
                .filter(Part::more)
                .map(part -> part.lines.getLast().id)
                .min(RecordId.ORDER);
    }

    private static Line lineOf(Entry entry) {
        return new Line(entry.id(), entry.version());
    }

    private static boolean isAbove(RecordId id, Optional<RecordId> other) {
        return other.isEmpty() || RecordId.ORDER.compare(id, other.get()) > 0;
    }
}
