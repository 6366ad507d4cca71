package org.hollowmere.store.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.protocol.Range;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Suite;

/** Answers the requests that change nothing. Any thread may use it. */
public record Reads(Shelf shelf) {
    /** A response ends with the record that passes this, since strangers share little memory for responses. */
    private static final int RESPONSE_BYTES = 256 << 10;

    /** A scan's caller sizes its pages to its line. With the lines that name its records, this is less than the longest record. */
    private static final int SCANNED_BYTES = 960 << 10;

    /** With a view and some dozens of lines, it is a short response. The rest are named, so that a watch keeps up. */
    private static final int PUSHED_BYTES = 12 << 10;

    private static final int PUSHED_LINES = 512;

    public List<Holding> check(List<RecordId> ids) throws IOException {
        return check(ids, Policy.Hidden.NOTHING);
    }

    public List<Holding> check(List<RecordId> ids, Policy.Hidden hidden) throws IOException {
        return shelf.use(table -> {
            var holdings = new ArrayList<Holding>();
            for (RecordId id : ids) {
                Optional<Row> row = shown(table, id, hidden);
                holdings.add(row.isPresent() ? table.holdingOf(row.get()) : Holding.absent(id));
            }
            return holdings;
        });
    }

    public Response.Records get(List<RecordId> ids) throws IOException {
        return get(ids, Policy.Hidden.NOTHING);
    }

    public Response.Records get(List<RecordId> ids, Policy.Hidden hidden) throws IOException {
        return shelf.use(table -> {
            var records = new ArrayList<byte[]>();
            long bytes = 0;
            for (RecordId id : ids) {
                byte[] record = shown(table, id, hidden).map(Row::bytes).orElse(new byte[0]);
                if (!fits(bytes, record, RESPONSE_BYTES)) break;
                records.add(record);
                bytes += record.length;
            }
            return new Response.Records(records);
        });
    }

    public Response.Listing list(Selection selection, Place after, int limit, long salt) throws IOException {
        return list(selection, Overdue.NONE, after, limit, salt);
    }

    /** A place is honoured only with the salt that it was given out with. */
    public Response.Listing list(Selection selection, Overdue hidden, Place after, int limit, long salt)
            throws IOException {
        return shelf.use(table -> {
            var end = new Place(table.end().log() ^ salt, table.end().position());
            List<Listed> found = table.list(selection, hidden, after.log() == end.log() ? after.position() : 0, limit);
            List<Listed> lines = selection.inline()
                    ? inline(table, found.stream().map(Listed::id).toList(), 0, RESPONSE_BYTES)
                    : found;
            boolean more = lines.size() < found.size() || found.size() == limit;
            return new Response.Listing(
                    lines, more ? new Place(end.log(), lines.getLast().position()) : end, more);
        });
    }

    /** A record that is too long is only named. */
    public Response.Listing newer(Selection selection, Place after) throws IOException {
        return shelf.use(table -> {
            Place end = table.end();
            if (after.log() != end.log()) return new Response.Listing(List.of(), end, false);
            List<Listed> found = table.list(selection, after.position(), PUSHED_LINES);
            List<Listed> lines = inline(table, found.stream().map(Listed::id).toList(), 0, PUSHED_BYTES);
            lines.replaceAll(it -> it.bytes().length > PUSHED_BYTES ? it.withoutBytes() : it);
            lines.addAll(found.subList(lines.size(), found.size()));
            boolean more = found.size() == PUSHED_LINES;
            return new Response.Listing(
                    lines, more ? new Place(end.log(), lines.getLast().position()) : end, more);
        });
    }

    /** It completes once {@link #newer} has something. Empty if it has already, or too many are waiting. */
    public Optional<CompletableFuture<Void>> awaitNewer(Selection selection, Place after, Policy policy)
            throws IOException {
        return shelf.use(table -> after.log() == table.end().log()
                        && table.list(selection, after.position(), 1).isEmpty()
                ? shelf.watchers()
                        .add(selection, policy.accountOfWatch(selection.boxes().getFirst(), table))
                : Optional.empty());
    }

    /** The box's floor, if it has one, and then the records above both that and {@code after}. */
    public Response.Listing scan(Request.Scan scan) throws IOException {
        Tag box = scan.box();
        return shelf.use(table -> {
            var ids = new ArrayList<RecordId>();
            byte[] from = scan.after().map(RecordId::reveal).orElse(new byte[0]);
            Row floor = table.floorOf(box).orElse(null);
            if (floor != null) {
                ids.add(floor.id());
                if (Arrays.compareUnsigned(floor.floor(), from) > 0) from = floor.floor();
            }
            int floors = ids.size();
            ids.addAll(table.idsIn(box, from, Range.Key.LAST.id(), Entry.MAX_BATCH));
            List<Listed> lines = inline(table, ids, floors, Math.min(scan.bytes(), SCANNED_BYTES));
            if (!scan.bodies()) lines.subList(floors, lines.size()).replaceAll(Listed::withoutBytes);
            return new Response.Listing(lines, table.end(), lines.size() < ids.size() || ids.size() >= Entry.MAX_BATCH);
        });
    }

    public Optional<Tag> accountOf(RecordId id) throws IOException {
        return shelf.use(table -> shown(table, id, Policy.Hidden.NOTHING).map(Row::account));
    }

    /** Those of the lines that this disk has in no version so high. */
    public List<Listed> lacking(List<Listed> lines) throws IOException {
        return shelf.use(table -> {
            var lacking = new ArrayList<Listed>();
            for (Listed line : lines) {
                if (table.version(line.id()) < line.version()) lacking.add(line);
            }
            return lacking;
        });
    }

    /** This disk's next range, which ends at {@link Range.Key#LAST} if it is the last. */
    public Range rangeAfter(Range.Key after) throws IOException {
        List<RecordTable.Keyed> rows = shelf.use(table -> table.range(after, Range.Key.LAST, Range.SIZE));
        return new Range(
                after,
                rows.size() < Range.SIZE ? Range.Key.LAST : rows.getLast().key(),
                hash(rows));
    }

    public Response.Differences compare(List<Range> ranges) throws IOException {
        Place end = shelf.use(RecordTable::end);
        var differences = new ArrayList<Boolean>();
        for (Range range : ranges) {
            List<RecordTable.Keyed> rows = shelf.use(table -> table.range(range.after(), range.upTo(), Range.SIZE + 1));
            differences.add(!rows.isEmpty() && !Arrays.equals(hash(rows), range.hash()));
        }
        return new Response.Differences(differences, end);
    }

    public Response.RangeListing listRange(Range.Key after, Range.Key upTo) throws IOException {
        List<RecordTable.Keyed> rows = shelf.use(table -> table.range(after, upTo, Response.MAX_LINES));
        Optional<Range.Key> next = rows.size() < Response.MAX_LINES
                ? Optional.empty()
                : Optional.of(rows.getLast().key());
        return new Response.RangeListing(
                rows.stream().map(RecordTable.Keyed::line).toList(), next);
    }

    /** The next of this disk's. */
    public List<Range.Key> overdueAfter(Range.Key after, Overdue overdue) throws IOException {
        if (overdue.kinds().isEmpty()) return List.of();
        return shelf.use(table -> table.range(after, overdue, Range.SIZE)).stream()
                .map(RecordTable.Keyed::key)
                .toList();
    }

    /** For each, whether it has expired by that day, and this disk has nothing under its id. A disk that may be old must also have served since it came. */
    public Response.Differences findGone(List<Range.Key> keys, int day, boolean mayBeOld) throws IOException {
        return shelf.use(table -> {
            var gone = new ArrayList<Boolean>();
            for (Range.Key key : keys) {
                gone.add(key.expires() <= day
                        && key.id().length == Id.SIZE
                        && table.holding(new RecordId(key.id())).isAbsent()
                        && (!mayBeOld || shelf.hasServedSince(new RecordId(key.id()))));
            }
            return new Response.Differences(gone, table.end());
        });
    }

    private static Optional<Row> shown(RecordTable table, RecordId id, Policy.Hidden hidden) throws IOException {
        Optional<Row> row = table.row(id);
        return row.isPresent() && hidden.includes(id, row.get().kind(), table) ? Optional.empty() : row;
    }

    /** @param free how many of the first ids do not count toward the size */
    private static List<Listed> inline(RecordTable table, List<RecordId> ids, int free, int wanted) throws IOException {
        var lines = new ArrayList<Listed>();
        long bytes = 0;
        for (RecordId id : ids) {
            Row row = table.row(id).orElseThrow(() -> new Database.Damaged("an index names no row"));
            if (!fits(bytes, row.bytes(), wanted)) break;
            if (lines.size() >= free) bytes += row.bytes().length;
            lines.add(new Listed(row.position(), id, row.version(), row.bytes()));
        }
        return lines;
    }

    private static boolean fits(long bytes, byte[] record, int wanted) {
        return bytes == 0 || bytes + record.length <= wanted;
    }

    private static byte[] hash(List<RecordTable.Keyed> rows) {
        var out = new WireWriter();
        for (RecordTable.Keyed row : rows)
            out.bytes(row.key().id()).i64(row.line().version());
        return Suite.hash("store range", out.toBytes());
    }
}
