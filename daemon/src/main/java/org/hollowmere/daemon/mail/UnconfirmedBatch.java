package org.hollowmere.daemon.mail;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest messages, between the two phases of their commit. The first stores them with this record, and the second
 * deletes the record, if the first ended in time. Receipts follow the second, so a batch that has a record had none.
 *
 * <p>Their ids are consecutive. Each has an entry in {@code keys}, which is empty if it came without a key.
 */
record UnconfirmedBatch(long firstId, List<byte[]> keys) {

    /** What an earlier run left, if anything. */
    static @Nullable UnconfirmedBatch read(Connection database, long newestId) throws SQLException {
        if (!MailFile.hasUnconfirmedBatch(database)) return null;
        var keys = new ArrayList<byte[]>();
        if (!hasTable(database)) return new UnconfirmedBatch(newestId + 1, keys);
        try (PreparedStatement select = database.prepareStatement("SELECT id, key FROM unconfirmed ORDER BY id DESC");
                ResultSet row = select.executeQuery()) {
            // A record that is damaged, or from a torn copy, may name other mail than the newest. That is kept.
            while (row.next() && row.getLong(1) == newestId - keys.size()) keys.add(row.getBytes(2));
        }
        return new UnconfirmedBatch(newestId + 1 - keys.size(), keys.reversed());
    }

    /** Within the transaction that stores the messages. */
    void write(Connection database) throws SQLException {
        MailFile.execute(
                database,
                "CREATE TABLE IF NOT EXISTS unconfirmed (id INTEGER PRIMARY KEY, key BLOB NOT NULL)",
                "DELETE FROM unconfirmed"); // A torn copy may have rows, though its header denies it.
        try (PreparedStatement insert = database.prepareStatement("INSERT INTO unconfirmed VALUES (?, ?)")) {
            for (int i = 0; i < keys.size(); i++) {
                insert.setLong(1, firstId + i);
                insert.setBytes(2, keys.get(i));
                insert.executeUpdate();
            }
        }
        MailFile.markUnconfirmedBatch(database, true);
    }

    boolean isOnDisk(Connection database) throws SQLException {
        return MailFile.hasUnconfirmedBatch(database)
                || !MailFile.ask(database, "SELECT count(*) FROM letters WHERE id >= " + firstId)
                        .equals("0");
    }

    /** The second phase. */
    void confirm(Connection database) throws SQLException {
        shortenRecord(database, 0);
    }

    /** Deletes all but the oldest {@code kept}, each with its key. */
    void retract(Connection database, int kept) throws SQLException {
        MailFile.execute(database, "DELETE FROM letters WHERE id >= " + (firstId + kept));
        try (PreparedStatement delete = database.prepareStatement("DELETE FROM keys WHERE digest = ?")) {
            for (byte[] key : keys.subList(kept, keys.size())) {
                delete.setBytes(1, key);
                delete.executeUpdate();
            }
        }
        shortenRecord(database, kept);
    }

    UnconfirmedBatch oldest(int count) {
        return new UnconfirmedBatch(firstId, List.copyOf(keys.subList(0, count)));
    }

    private void shortenRecord(Connection database, int kept) throws SQLException {
        if (hasTable(database)) MailFile.execute(database, "DELETE FROM unconfirmed WHERE id >= " + (firstId + kept));
        if (kept == 0) MailFile.markUnconfirmedBatch(database, false);
    }

    /** The first batch makes it, so only damage sets the header's mark without it. */
    private static boolean hasTable(Connection database) throws SQLException {
        return !MailFile.ask(database, "SELECT count(*) FROM sqlite_schema WHERE name = 'unconfirmed'")
                .equals("0");
    }
}
