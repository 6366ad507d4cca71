package org.hollowmere.store.sql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.hollowmere.core.wire.Id;
import org.jspecify.annotations.Nullable;

/** The prepared queries that were last used, since SQLite takes longer to compile a lookup than to run it. They end with the connection. */
final class StatementCache {
    private static final int MAX_IDLE = 64;

    @FunctionalInterface
    interface Use<T, E extends Exception> {
        T of(PreparedStatement statement) throws SQLException, E;
    }

    private final Connection connection;
    private final SequencedMap<String, PreparedStatement> idle = new LinkedHashMap<>();

    StatementCache(Connection connection) {
        this.connection = connection;
    }

    /** Only a statement with parameters is kept, since a pragma may act as it is compiled. One that has failed is not. */
    <T, E extends Exception> T run(String sql, @Nullable Object[] values, Use<T, E> use) throws SQLException, E {
        PreparedStatement statement = idle.remove(sql);
        if (statement == null) statement = connection.prepareStatement(sql);
        PreparedStatement unwanted = statement;
        try {
            bind(statement, values);
            T result = use.of(statement);
            if (values.length > 0) {
                statement.clearParameters();
                unwanted = idle.put(sql, statement);
                if (idle.size() > MAX_IDLE) unwanted = idle.pollFirstEntry().getValue();
            }
            return result;
        } finally {
            if (unwanted != null) unwanted.close();
        }
    }

    /** For a change, whose cost is in its pages. */
    void once(String sql, @Nullable Object[] values) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            bind(statement, values);
            statement.execute();
        }
    }

    private static void bind(PreparedStatement statement, @Nullable Object[] values) throws SQLException {
        for (int i = 0; i < values.length; i++) {
            statement.setObject(i + 1, values[i] instanceof Id id ? id.reveal() : values[i]);
        }
    }
}
