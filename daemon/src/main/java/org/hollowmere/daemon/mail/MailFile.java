package org.hollowmere.daemon.mail;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.sqlite.RollbackJournal;
import org.hollowmere.node.store.PrivateFiles;
import org.sqlite.JDBC;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Makes and opens a mailbox's database, and tells damage from other trouble. */
final class MailFile {
    private static final String NEEDS_ROOM = "Check that the disk has free space.";
    private static final long FIRST_VERSION = 1;
    private static final long CHECKED_KEYS_VERSION = 2;
    /** Added to the version. An earlier program would confirm such a batch by its keys, and this one would then delete it. */
    private static final long UNCONFIRMED_BATCH = 1 << 8;

    private static final String[] SCHEMA = {
        // AUTOINCREMENT, because a reader's cursor is an id, and it would skip a message with a reused id.
        """
        CREATE TABLE letters (
            id INTEGER PRIMARY KEY AUTOINCREMENT, stream TEXT NOT NULL, seq INTEGER NOT NULL,
            sender BLOB NOT NULL, checksum INTEGER NOT NULL, data BLOB NOT NULL)""",
        "CREATE INDEX letters_by_stream ON letters (stream, seq)",
        "CREATE TABLE keys (digest BLOB PRIMARY KEY, stored_at INTEGER NOT NULL) WITHOUT ROWID",
        "PRAGMA user_version = " + FIRST_VERSION
    };
    private static final String[] SETTINGS = {
        // Not a write-ahead log, which would hold confirmed mail: SQLite takes damage there for a torn write, and drops
        // the rest in silence. Truncating the journal also leaves no deleted mail in it.
        "PRAGMA journal_mode = TRUNCATE",
        "PRAGMA synchronous = FULL",
        "PRAGMA fullfsync = ON",
        "PRAGMA secure_delete = ON",
        "PRAGMA temp_store = MEMORY"
    };

    private MailFile() {}

    /** A new file appears whole or not at all, so an empty or foreign one is damage, not a fresh start. */
    static Connection open(Path file) throws Problem {
        try {
            if (Files.notExists(file)) create(file);
            if (Files.size(file) == 0) throw damage("it is empty");
            // A key found here confirms a message without a new write, so everything readable must be durable.
            PrivateFiles.settle(file);
            for (Path companion : List.of(RollbackJournal.of(file), logOf(file))) {
                if (Files.exists(companion)) PrivateFiles.settle(companion);
            }
            prefetch(file);
            check(file);
            Connection database = connect(file, "");
            try {
                execute(database, SETTINGS);
            } catch (SQLException e) {
                database.close();
                throw e;
            }
            return database;
        } catch (IOException e) {
            throw Problem.cannot("use the mail in " + file, e, NEEDS_ROOM);
        } catch (SQLException e) {
            throw explain(e, file);
        }
    }

    /** With each new key. An earlier program would not know it, and would store its message again, so it must keep out. */
    static void markCheckedKeys(Connection database) throws SQLException {
        execute(database, "PRAGMA user_version = " + CHECKED_KEYS_VERSION);
    }

    static boolean hasUnconfirmedBatch(Connection database) throws SQLException {
        return Long.parseLong(ask(database, "PRAGMA user_version")) != version(database);
    }

    static void markUnconfirmedBatch(Connection database, boolean hasOne) throws SQLException {
        execute(database, "PRAGMA user_version = " + (version(database) + (hasOne ? UNCONFIRMED_BATCH : 0)));
    }

    static SQLException damage(String what) {
        return new SQLException(what, null, SQLiteErrorCode.SQLITE_CORRUPT.code);
    }

    /** SQLite refuses to write to a file that has lost its name, in words that would pass for trouble with the disk. */
    static boolean hasMoved(Exception failure) {
        return failure instanceof SQLiteException e && e.getResultCode() == SQLiteErrorCode.SQLITE_READONLY_DBMOVED;
    }

    static boolean isDamage(Exception failure) {
        return failure instanceof SQLException e
                && (e.getErrorCode() == SQLiteErrorCode.SQLITE_CORRUPT.code
                        || e.getErrorCode() == SQLiteErrorCode.SQLITE_NOTADB.code);
    }

    /** Whether trying again later is safe and may help. A damaged file is left for its owner to deal with. */
    static boolean isTransient(Problem problem) {
        return problem.hint().equals(NEEDS_ROOM);
    }

    static Problem explain(Exception failure, Path file) {
        if (!isDamage(failure)) {
            return new Problem("Cannot use the mail in " + file + ": " + failure.getMessage() + ".", NEEDS_ROOM);
        }
        return new Problem(
                "The mail in " + file + " is damaged: " + failure.getMessage() + ".",
                "The mailbox is offline, and the file has been left as it is. Move it away, with any -journal or -wal file"
                        + " beside it. Then put a backup in its place, or start empty. If one message is named, first see"
                        + " docs/application-socket.md for how to keep the others.");
    }

    static void execute(Connection database, String... commands) throws SQLException {
        try (Statement statement = database.createStatement()) {
            for (String command : commands) statement.execute(command);
        }
    }

    static String ask(Connection database, String query) throws SQLException {
        try (Statement statement = database.createStatement();
                ResultSet row = statement.executeQuery(query)) {
            row.next();
            return row.getString(1);
        }
    }

    private static void create(Path file) throws IOException, SQLException {
        if (Files.exists(logOf(file))) throw damage("only its -wal file is left");
        if (RollbackJournal.of(file).toFile().length() > 0) throw damage("only its -journal file is left");
        Path draft = PrivateFiles.newDraft(file);
        try (Connection database = connect(draft, "")) {
            execute(database, "PRAGMA journal_mode = OFF", "PRAGMA synchronous = OFF");
            execute(database, SCHEMA);
        }
        PrivateFiles.publish(draft, file);
    }

    /**
     * A connection that can write undoes what a crash left half done. But as it closes, it would checkpoint a log into a
     * damaged file.
     */
    private static void check(Path file) throws SQLException, Problem {
        try (Connection database = connect(file, Files.exists(logOf(file)) ? "?mode=ro" : "")) {
            long version = version(database);
            if (version < FIRST_VERSION) throw damage("it is not a mailbox");
            if (version > CHECKED_KEYS_VERSION) {
                throw new Problem(
                        "A later version of Hollowmere has written to the mail in " + file + ".",
                        "It has been left as it is. Run that version. If there has been none, the file is damaged.");
            }
            if (!ask(database, "PRAGMA quick_check(1)").equals("ok")) throw damage("it fails SQLite's check");
        }
    }

    private static long version(Connection database) throws SQLException {
        return Long.parseLong(ask(database, "PRAGMA user_version")) & ~UNCONFIRMED_BATCH;
    }

    /** The check visits the keys' pages in random order, which takes many times as long if each comes from the disk. */
    private static void prefetch(Path file) throws IOException {
        try (var in = Files.newInputStream(file)) {
            in.transferTo(OutputStream.nullOutputStream());
        }
    }

    /** Earlier versions kept a write-ahead log. It is moved into the file at the first opening. */
    private static Path logOf(Path file) {
        return file.resolveSibling(file.getFileName() + "-wal");
    }

    private static Connection connect(Path file, String options) throws SQLException {
        return JDBC.createConnection("jdbc:sqlite:" + file.toUri().toASCIIString() + options, new Properties());
    }
}
