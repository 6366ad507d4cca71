package org.hollowmere.store.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Range;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.sql.Database;

/** The slow passes over a disk. Each lets requests in between its steps. */
public record Upkeep(Shelf shelf, Bulk bulk) {
    private static final Duration PAUSE = Duration.ofMillis(1);

    /** Erases what has expired by both clocks and the policy does not keep, and the chunks of abandoned uploads. */
    public void expire(Today today) throws IOException {
        expire(today, _ -> true);
        for (List<Holding> page = bulk.list(Optional.empty(), true);
                !page.isEmpty();
                page = bulk.list(Optional.of(page.getLast().id()), true)) {
            for (Holding unfinished : page) bulk.dropIfAbandoned(unfinished.id(), today.earliest());
        }
    }

    /** Only records, and only those. */
    public void expire(Today today, Predicate<Entry> among) throws IOException {
        var due = new Range.Key(today.earliest(), Range.Key.LAST.id());
        for (Optional<Range.Key> at = Optional.of(Range.Key.FIRST); at.isPresent(); Futures.sleep(PAUSE)) {
            Range.Key after = at.get();
            at = shelf.use(table -> expireSome(table, table.range(after, due, Range.SIZE), today, among));
        }
    }

    /** Without tombstones: for {@link Overdue} records that no other host has. */
    public void erase(Collection<RecordId> ids) throws IOException {
        for (Iterator<RecordId> rest = ids.iterator(); rest.hasNext(); Futures.sleep(PAUSE)) {
            var _ = shelf.use(table -> {
                shelf.change(table, () -> {
                    while (rest.hasNext() && !table.isTransactionFull()) {
                        Optional<Row> row = table.row(rest.next()).filter(it -> it.version() != Entry.TOMBSTONE);
                        if (row.isPresent()) table.erase(row.get());
                    }
                });
                return true;
            });
        }
    }

    /** Reads back the database, so that damage is found while another host still has a good copy. */
    public void checkRecords() throws IOException {
        long end = shelf.use(table -> {
            table.checkStructure();
            return table.end().position();
        });
        for (long at = 0; at < end; Futures.sleep(PAUSE)) {
            long after = at;
            List<Row> rows = shelf.use(table -> table.rowsAfter(after));
            at = rows.isEmpty() ? end : rows.getLast().position();
        }
    }

    public void checkChunks() throws IOException {
        for (List<Holding> page = bulk.list(Optional.empty(), false);
                !page.isEmpty();
                page = bulk.list(Optional.of(page.getLast().id()), false)) {
            for (Holding held : page) {
                for (int index = 0;
                        index < held.chunks() && bulk.get(held.id(), index).isPresent();
                        index++) Futures.sleep(PAUSE);
            }
        }
    }

    /** Returns the last that it has dealt with. */
    private Optional<Range.Key> expireSome(
            RecordTable table, List<RecordTable.Keyed> due, Today today, Predicate<Entry> among) throws IOException {
        var done = new ArrayList<Range.Key>();
        if (due.isEmpty()) return Optional.empty();
        shelf.change(table, () -> {
            for (RecordTable.Keyed each : due) {
                if (table.isTransactionFull()) return;
                Row row = table.row(each.line().id())
                        .filter(it -> today.hasExpired(it.expires()))
                        .orElseThrow(() -> new Database.Damaged("an index has a wrong date"));
                Entry entry = table.entry(row);
                if (among.test(entry) && !shelf.policy().keeps(entry, table, today)) table.erase(row);
                done.add(each.key());
            }
        });
        return Optional.of(done.getLast());
    }
}
