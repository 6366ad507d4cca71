package org.hollowmere.chat;

import java.io.IOException;
import java.util.List;
import org.hollowmere.chat.Columns.Direction;
import org.hollowmere.store.sql.Database;

/**
 * Disguises the numbers, ids and hashes that an encrypted file has in common with other people's, by which two locked files would
 * show who wrote to whom. {@link Columns} does so for new rows. This does it once, for those that were written without it.
 */
record SharedValues(Database database, Columns columns, AddressBook book) {
    private static final List<String> IDS = List.of(
            "contact.invitation", "member.invitation", "contact.last_tag", "delivery.previous", "seen.previous");

    private record Cell<T>(long rowid, T value) {}

    void disguiseIfDue() throws IOException {
        if (columns.key() == null || database.number("SELECT count(*) FROM disguised") > 0) return;
        database.transaction(() -> {
            shiftErasedNumbers();
            for (Contact person : book.all()) shiftNumbers(person);
            for (String column : IDS) sealIds(column);
            for (Cell<byte[]> hash : database.query(
                    "SELECT rowid, hash FROM tombstone", row -> new Cell<>(row.getLong(1), row.getBytes(2))))
                database.update("UPDATE tombstone SET hash = ? WHERE rowid = ?", columns.hash(hash.value), hash.rowid);
            database.update("INSERT INTO disguised VALUES (1)");
        });
    }

    /** Such a row does not say whose its number is, but sequences begin far apart. That of someone forgotten is of no use. */
    private void shiftErasedNumbers() throws IOException {
        for (Cell<Long> erased : database.query(
                "SELECT rowid, number FROM tombstone WHERE number != 0",
                row -> new Cell<>(row.getLong(1), row.getLong(2)))) {
            long person = database.number(
                    "SELECT id FROM contact WHERE last_number BETWEEN ?1 AND ?1 + ?2",
                    erased.value,
                    Post.SEQUENCE_SPAN);
            long number = person == 0
                    ? Post.NO_NUMBER
                    : columns.storedNumber(
                            erased.value, Direction.SENT, book.get(person).key());
            database.update("UPDATE tombstone SET number = ? WHERE rowid = ?", number, erased.rowid);
        }
    }

    private void shiftNumbers(Contact person) throws IOException {
        shift(person, Direction.SENT, "contact", "id", "last_number", "stored_number");
        shift(person, Direction.SENT, "delivery", "person", "number");
        shift(person, Direction.RECEIVED, "message", "sender", "number");
        shift(person, Direction.RECEIVED, "seen", "person", "first", "last");
        shift(person, Direction.RECEIVED, "heard", "person", "first", "last");
    }

    private void shift(Contact person, Direction direction, String table, String owner, String... names)
            throws IOException {
        long offset = columns.storedNumber(1, direction, person.key()) - 1;
        for (String name : names)
            database.update(
                    "UPDATE %1$s SET %2$s = %2$s + ? WHERE %3$s = ? AND %2$s != 0".formatted(table, name, owner),
                    offset,
                    person.id());
    }

    private void sealIds(String column) throws IOException {
        String table = column.substring(0, column.indexOf('.'));
        String name = column.substring(table.length() + 1);
        for (Cell<Long> id : database.query(
                "SELECT rowid, %1$s FROM %2$s WHERE %1$s != 0".formatted(name, table),
                row -> new Cell<>(row.getLong(1), row.getLong(2))))
            database.update(
                    "UPDATE %s SET %s = ? WHERE rowid = ?".formatted(table, name), columns.id(id.value), id.rowid);
    }
}
