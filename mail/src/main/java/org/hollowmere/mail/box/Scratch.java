package org.hollowmere.mail.box;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.jspecify.annotations.Nullable;
import org.sqlite.JDBC;

/**
 * Tables that last for one run of a mailbox. SQLite keeps them in memory, and beyond 2 MB in a temporary file without a
 * name. If that fails they may be wrong, so every later use fails too, and the mailbox must be loaded again.
 */
final class Scratch implements AutoCloseable {
    @FunctionalInterface
    interface Row<T> {
        T read(ResultSet row) throws SQLException, Malformed;
    }

    private final List<String> schema;
    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private @Nullable Connection connection;
    private volatile @Nullable StorageFailure failure;

    Scratch(String... schema) {
        this.schema = List.of(schema);
    }

    /** The driver gives null for an empty blob. */
    static byte[] bytes(ResultSet row, int column) throws SQLException {
        byte[] bytes = row.getBytes(column);
        return bytes == null ? new byte[0] : bytes;
    }

    boolean hasFailed() {
        return failure != null;
    }

    synchronized void update(String sql, Object... values) throws StorageFailure {
        try {
            prepare(sql, values).executeUpdate();
        } catch (SQLException e) {
            throw fail(e.getMessage());
        }
    }

    synchronized <T> List<T> query(String sql, Row<T> reader, Object... values) throws StorageFailure {
        try (ResultSet row = prepare(sql, values).executeQuery()) {
            var rows = new ArrayList<T>();
            while (row.next()) rows.add(reader.read(row));
            return rows;
        } catch (SQLException | Malformed e) {
            throw fail(e.getMessage());
        }
    }

    /** Of a query that gives one row. */
    long number(String sql, Object... values) throws StorageFailure {
        return query(sql, row -> row.getLong(1), values).getFirst();
    }

    @Override
    public synchronized void close() {
        var _ = fail("the mailbox has been closed");
        try {
            if (connection != null) connection.close();
        } catch (SQLException _) {
            // Nothing of it is kept.
        }
    }

    private PreparedStatement prepare(String sql, Object[] values) throws SQLException, StorageFailure {
        if (failure != null) throw failure;
        if (connection == null) connection = connect();
        PreparedStatement statement = statements.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            statements.put(sql, statement);
        }
        for (int i = 0; i < values.length; i++) {
            statement.setObject(i + 1, values[i] instanceof Position position ? position.toBytes() : values[i]);
        }
        return statement;
    }

    private Connection connect() throws SQLException {
        Connection opened = JDBC.createConnection("jdbc:sqlite:file:", new Properties());
        try (var statement = opened.createStatement()) {
            statement.execute("PRAGMA journal_mode = OFF");
            statement.execute("PRAGMA secure_delete = ON");
            for (String command : schema) statement.execute(command);
        }
        opened.setAutoCommit(false);
        return opened;
    }

    private StorageFailure fail(@Nullable String why) {
        var failed = new StorageFailure(
                StorageFailure.Kind.DISK_FULL,
                "Cannot keep a mailbox's index: " + why + ".",
                "Check that /var/tmp, or the folder that TMPDIR names, has free space.");
        failure = failed;
        return failed;
    }
}
