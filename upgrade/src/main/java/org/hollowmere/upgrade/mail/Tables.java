package org.hollowmere.upgrade.mail;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.Scratch;
import org.jspecify.annotations.Nullable;
import org.sqlite.JDBC;

/** SQL tables that last for one upgrade. They are off the heap, but on no disk. They are made at their first use. */
final class Tables implements AutoCloseable {
    @FunctionalInterface
    interface Row<T> {
        T read(ResultSet row) throws SQLException, Malformed;
    }

    @FunctionalInterface
    interface Sink<T> {
        void take(T value) throws StorageFailure;
    }

    private final List<String> schema;
    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private @Nullable Connection connection;

    Tables(String... schema) {
        this.schema = List.of(schema);
    }

    void update(String sql, Object... values) throws StorageFailure {
        try {
            PreparedStatement statement = prepare(sql);
            for (int i = 0; i < values.length; i++)
                statement.setObject(i + 1, values[i] instanceof Position position ? position.toBytes() : values[i]);
            statement.executeUpdate();
        } catch (SQLException e) {
            throw Scratch.failure(e.getMessage());
        }
    }

    <T> void forEach(String sql, Row<T> reader, Sink<T> sink) throws StorageFailure {
        try (ResultSet row = prepare(sql).executeQuery()) {
            while (row.next()) sink.take(reader.read(row));
        } catch (SQLException | Malformed e) {
            throw Scratch.failure(e.getMessage());
        }
    }

    @Override
    public void close() {
        try {
            if (connection != null) connection.close();
        } catch (SQLException _) {
            // Nothing of it is kept.
        }
    }

    private PreparedStatement prepare(String sql) throws SQLException {
        if (connection == null) connection = connect();
        PreparedStatement statement = statements.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            statements.put(sql, statement);
        }
        return statement;
    }

    private Connection connect() throws SQLException {
        Connection opened = JDBC.createConnection("jdbc:sqlite::memory:", new Properties());
        try (var statement = opened.createStatement()) {
            statement.execute("PRAGMA journal_mode = OFF");
            statement.execute("PRAGMA temp_store = MEMORY");
            for (String command : schema) statement.execute(command);
        }
        opened.setAutoCommit(false);
        return opened;
    }
}
