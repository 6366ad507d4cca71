package org.hollowmere.chat;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.hollowmere.store.sql.Database;
import org.jspecify.annotations.Nullable;

/** Copies the rows of a chat's unencrypted file into an encrypted one of the same schema, one at a time. */
record Encryption(Database plain, Database fresh, Columns columns) {
    void copyAll() throws IOException {
        for (String table : plain.query(
                "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT LIKE 'sqlite%'",
                row -> row.getString(1))) copy(table);
        // The ids of what has been erased must not be given out again.
        fresh.update("DELETE FROM sqlite_sequence");
        copy("sqlite_sequence");
    }

    private void copy(String table) throws IOException {
        List<String> names = plain.query("SELECT name FROM pragma_table_info(?)", row -> row.getString(1), table);
        String all = "rowid, " + String.join(", ", names);
        String select = "SELECT " + all + " FROM " + table + " WHERE rowid > ? ORDER BY rowid LIMIT 1";
        String insert = "INSERT INTO " + table + " (" + all + ") VALUES (?" + ", ?".repeat(names.size()) + ")";
        for (long after = Long.MIN_VALUE; ; ) {
            Optional<Copy> next = plain.first(select, row -> read(table, names, row), after);
            if (next.isEmpty()) return;
            fresh.update(insert, next.get().values);
            after = next.get().rowid;
        }
    }

    private record Copy(long rowid, @Nullable Object[] values) {}

    private Copy read(String table, List<String> names, ResultSet row) throws SQLException {
        @Nullable Object[] values = new Object[names.size() + 1];
        values[0] = row.getLong(1);
        for (int i = 0; i < names.size(); i++) values[i + 1] = seal(table + "." + names.get(i), row, i + 2);
        return new Copy(row.getLong(1), values);
    }

    private @Nullable Object seal(String name, ResultSet row, int column) throws SQLException {
        Object value = row.getObject(column);
        if (value == null) return null;
        return switch (name) {
            case "owner.card",
                    "owner.address",
                    "contact.key",
                    "contact.name",
                    "contact.card",
                    "message.post",
                    "message.group_key",
                    "seen.post" -> columns.name(row.getString(column));
            case "message.text" -> columns.text(row.getString(column));
            case "part.data", "contact.lineage" -> columns.data(requireNonNullElse(row.getBytes(column), new byte[0]));
            default -> value;
        };
    }
}
