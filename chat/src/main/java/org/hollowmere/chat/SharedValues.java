package org.hollowmere.chat;

import java.io.IOException;
import java.util.List;
import org.hollowmere.chat.Columns.Direction;
import org.hollowmere.store.sql.Database;

/**
 * Disguises the numbers, ids and hashes that an encrypted file has in common with other people's, by which two locked files would
 * show who wrote to whom. {@link Columns} does so for new rows. This does it once, for those that were written without it, in
 * steps that a full disk has room for. The next opening finishes what a kill has left.
 */
record SharedValues(Database database, Columns columns, AddressBook book, DiskRoom room) {
    /** What one row may add to a transaction's journal: a page of its own. */
    private static final int ROW_BYTES = 4 << 10;

    private static final int MAX_ROWS = 4096;

    private record Cell<T>(long rowid, T value) {}

    @FunctionalInterface
    private interface Change {
        void apply(Rows rows) throws IOException;
    }

    private record Pass(String table, Change change) {}

    private record Rows(String table, long after, long last) {}

    void disguiseIfDue() throws IOException {
        if (columns.key() == null || database.number("SELECT count(*) FROM disguised") > 0) return;
        List<Pass> passes = passes();
        for (int pass = 0; pass < passes.size(); pass++) run(pass, passes.get(pass));
        database.transaction(() -> {
            database.update("DELETE FROM disguising");
            database.update("INSERT INTO disguised VALUES (1)");
        });
    }

    /** A file stores their places in this list. Tombstones come first, since they are matched with contacts' numbers. */
    private List<Pass> passes() {
        return List.of(
                new Pass("tombstone", this::disguiseTombstones),
                new Pass("contact", rows -> {
                    shift(rows, Direction.SENT, "id", "last_number", "stored_number");
                    seal(rows, "invitation", "last_tag");
                }),
                new Pass("member", rows -> seal(rows, "invitation")),
                new Pass("delivery", rows -> {
                    shift(rows, Direction.SENT, "person", "number");
                    maskTags(rows);
                }),
                new Pass("message", rows -> shift(rows, Direction.RECEIVED, "sender", "number")),
                new Pass("seen", rows -> {
                    shift(rows, Direction.RECEIVED, "person", "first", "last");
                    seal(rows, "previous");
                }),
                new Pass("heard", rows -> shift(rows, Direction.RECEIVED, "person", "first", "last")));
    }

    private void run(int number, Pass pass) throws IOException {
        while (true) {
            long after = database.number("SELECT done_up_to FROM disguising WHERE pass = ?", number);
            long last = database.number(
                    "SELECT max(rowid) FROM (SELECT rowid FROM %s WHERE rowid > ? ORDER BY rowid LIMIT ?)"
                            .formatted(pass.table),
                    after,
                    Math.min(MAX_ROWS, room.step() / ROW_BYTES));
            if (last == 0) return;
            database.transaction(() -> {
                pass.change.apply(new Rows(pass.table, after, last));
                database.update("REPLACE INTO disguising VALUES (?, ?)", number, last);
            });
        }
    }

    private void disguiseTombstones(Rows rows) throws IOException {
        for (Cell<byte[]> hash : cells(rows, "hash", row -> row.getBytes(1)))
            set(rows, "hash", columns.hash(hash.value), hash);
        // Such a row does not say whose its number is, but sequences begin far apart. That of someone forgotten is of
        // no use.
        for (Cell<Long> erased : cells(rows, "number", row -> row.getLong(1))) {
            long person = database.number(
                    "SELECT id FROM contact WHERE last_number BETWEEN ?1 AND ?1 + ?2",
                    erased.value,
                    Post.SEQUENCE_SPAN);
            long number = person == 0
                    ? Post.NO_NUMBER
                    : columns.storedNumber(
                            erased.value, Direction.SENT, book.get(person).key());
            set(rows, "number", number, erased);
        }
    }

    private void shift(Rows rows, Direction direction, String owner, String... names) throws IOException {
        for (long person : database.query(
                "SELECT id FROM contact WHERE id IN (SELECT %s FROM %s WHERE rowid > ? AND rowid <= ?)"
                        .formatted(owner, rows.table),
                row -> row.getLong(1),
                rows.after,
                rows.last)) {
            long offset = columns.storedNumber(1, direction, book.get(person).key()) - 1;
            for (String name : names)
                database.update(
                        "UPDATE %1$s SET %2$s = %2$s + ?1".formatted(rows.table, name)
                                + " WHERE rowid > ?2 AND rowid <= ?3 AND +%s = ?4 AND %s != 0".formatted(owner, name),
                        offset,
                        rows.after,
                        rows.last,
                        person);
        }
    }

    private void maskTags(Rows rows) throws IOException {
        for (Cell<Long> tag :
                cells(rows, "previous", "previous, number", row -> columns.previousTag(row.getLong(1), row.getLong(2))))
            set(rows, "previous", tag.value, tag);
    }

    private void seal(Rows rows, String... names) throws IOException {
        for (String name : names) {
            for (Cell<Long> id : cells(rows, name, row -> row.getLong(1))) set(rows, name, columns.id(id.value), id);
        }
    }

    private <T> List<Cell<T>> cells(Rows rows, String name, Database.Row<T> value) throws IOException {
        return cells(rows, name, name, value);
    }

    /** Of the rows whose column of that name is neither null nor 0. */
    private <T> List<Cell<T>> cells(Rows rows, String name, String selected, Database.Row<T> value) throws IOException {
        return database.query(
                "SELECT %s, rowid AS place FROM %s WHERE rowid > ? AND rowid <= ? AND %s != 0"
                        .formatted(selected, rows.table, name),
                row -> new Cell<>(row.getLong("place"), value.read(row)),
                rows.after,
                rows.last);
    }

    private void set(Rows rows, String name, Object value, Cell<?> cell) throws IOException {
        database.update("UPDATE %s SET %s = ? WHERE rowid = ?".formatted(rows.table, name), value, cell.rowid);
    }
}
