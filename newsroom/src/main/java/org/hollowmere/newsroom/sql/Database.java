package org.hollowmere.newsroom.sql;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.platform.Platform;
import org.hollowmere.node.sqlite.RollbackJournal;
import org.hollowmere.node.sqlite.Scrubber;
import org.hollowmere.node.store.PrivateFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An SQLite file in which a commit is synced, and what is deleted is overwritten. It has a rollback journal, since a
 * write-ahead log would keep deleted rows. The journal has copies of them too, so it keeps its blocks, and is
 * overwritten after each commit that deletes, as are the copies in the file itself. For one thread at a time.
 */
public final class Database implements Closeable {
    private static final List<String> SETTINGS = List.of(
            "PRAGMA journal_mode = PERSIST",
            "PRAGMA synchronous = FULL",
            "PRAGMA fullfsync = ON",
            "PRAGMA secure_delete = ON",
            "PRAGMA temp_store = MEMORY");

    @FunctionalInterface
    public interface Row<T> {
        T read(ResultSet row) throws SQLException, Malformed;
    }

    @FunctionalInterface
    public interface Changes {
        void make() throws IOException;
    }

    /** The file is sound, and must not be thrown away. */
    public static final class OtherVersion extends IOException {
        private static final long serialVersionUID = 1;

        OtherVersion() {
            super("another version of Hollowmere made it");
        }
    }

    private static final int ZEROS = 64 << 10;

    private final Connection connection;
    private final Path journal;
    private final Scrubber scrubber;
    private boolean inTransaction;
    private boolean warned;

    /** At first the files may hold what a killed process, or an earlier version, deleted. */
    private boolean hasDeletedRows = true;

    private Database(Path file) throws IOException {
        journal = RollbackJournal.of(file);
        try {
            connection = Platform.current().disk().openSqlite(file);
        } catch (SQLException e) {
            throw failure(e);
        }
        scrubber = new Scrubber(connection, file);
    }

    /** A new file appears whole or not at all, so an empty or foreign one is damage, and is left as it is. */
    public static Database open(Path file, int version, List<String> schema) throws IOException {
        Path journal = RollbackJournal.of(file);
        if (Files.notExists(file)) {
            Files.deleteIfExists(journal);
            create(file, version, schema);
        }
        // What a killed process committed can be read at once, and will be vouched for, so it must be durable.
        if (Files.exists(journal)) Platform.current().disk().settle(journal);
        var database = new Database(file);
        try {
            long found = database.number("PRAGMA user_version");
            if (found == 0) throw new IOException("it is damaged or foreign");
            if (found != version) throw new OtherVersion();
            for (String setting : SETTINGS) database.execute(setting);
            database.eraseDeletedRows();
            return database;
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    /** An {@link Id} is bound as its bytes. */
    public void update(String sql, @Nullable Object... values) throws IOException {
        hasDeletedRows |= sql.startsWith("DELETE");
        if (inTransaction) execute(sql, values);
        else transaction(() -> execute(sql, values));
    }

    public <T> List<T> query(String sql, Row<T> reader, Object... values) throws IOException {
        try (PreparedStatement statement = prepare(sql, values);
                ResultSet row = statement.executeQuery()) {
            var rows = new ArrayList<T>();
            while (row.next()) rows.add(reader.read(row));
            return rows;
        } catch (SQLException | Malformed e) {
            throw failure(e);
        }
    }

    public <T> Optional<T> first(String sql, Row<T> reader, Object... values) throws IOException {
        return query(sql, reader, values).stream().findFirst();
    }

    /** No row, or NULL, is 0. */
    public long number(String sql, Object... values) throws IOException {
        return first(sql, row -> row.getLong(1), values).orElse(0L);
    }

    /** Whether SQLite's own structures are intact. It reads the whole file. */
    public boolean isSound() {
        return passes("integrity_check");
    }

    /** Like {@link #isSound}, but it does not compare the indexes with their tables. */
    public boolean hasSoundPages() {
        return passes("quick_check");
    }

    /** Like {@link #isSound}, for one table with its indexes. A failure to read is not taken for damage. */
    public boolean isSound(String table) throws IOException {
        return query("PRAGMA integrity_check(" + table + ")", row -> row.getString(1))
                .equals(List.of("ok"));
    }

    private boolean passes(String check) {
        try {
            return query("PRAGMA " + check + "(1)", row -> row.getString(1)).equals(List.of("ok"));
        } catch (IOException _) {
            return false;
        }
    }

    public void transaction(Changes changes) throws IOException {
        inTransaction = true;
        try {
            execute("BEGIN IMMEDIATE");
            changes.make();
            scrubber.beforeCommit();
            execute("COMMIT");
        } catch (IOException | RuntimeException e) {
            scrubber.onRollback();
            try {
                execute("ROLLBACK");
            } catch (IOException alreadyRolledBack) {
                e.addSuppressed(alreadyRolledBack);
            }
            throw e;
        } finally {
            inTransaction = false;
        }
        if (hasDeletedRows) eraseDeletedRows();
    }

    @Override
    public void close() throws IOException {
        try {
            connection.close();
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    private static void create(Path file, int version, List<String> schema) throws IOException {
        Path draft = PrivateFiles.newDraft(file);
        try (var database = new Database(draft)) {
            database.execute("PRAGMA journal_mode = OFF");
            for (String command : schema) database.execute(command);
            database.execute("PRAGMA user_version = " + version);
        }
        Platform.current().disk().publish(draft, file);
    }

    /** Only between transactions, when the journal is not needed. */
    private void eraseDeletedRows() {
        try {
            try {
                scrubber.scrub();
            } finally {
                overwriteJournal();
            }
            hasDeletedRows = false;
            warned = false;
        } catch (IOException | SQLException e) {
            // The commit stands, and the next one tries again.
            if (warned) return;
            warned = true;
            LoggerFactory.getLogger("newsroom")
                    .warn("Copies of deleted records may still be on the disk: {}", e.getMessage());
        }
    }

    private void overwriteJournal() throws IOException {
        if (Files.notExists(journal)) return;
        execute("BEGIN IMMEDIATE"); // Without the write lock, it could be the journal of another program's transaction.
        try (var channel = FileChannel.open(journal, StandardOpenOption.WRITE)) {
            long size = channel.size();
            while (channel.position() < size)
                channel.write(ByteBuffer.allocate((int) Math.min(ZEROS, size - channel.position())));
            if (size > 0) Platform.current().disk().force(channel, journal);
            channel.truncate(0);
        } finally {
            execute("ROLLBACK");
        }
    }

    private void execute(String sql, @Nullable Object... values) throws IOException {
        try (PreparedStatement statement = prepare(sql, values)) {
            statement.execute();
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    private PreparedStatement prepare(String sql, @Nullable Object[] values) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int i = 0; i < values.length; i++) {
            statement.setObject(i + 1, values[i] instanceof Id id ? id.reveal() : values[i]);
        }
        return statement;
    }

    private static IOException failure(Exception cause) {
        return new IOException(cause.getMessage(), cause);
    }
}
