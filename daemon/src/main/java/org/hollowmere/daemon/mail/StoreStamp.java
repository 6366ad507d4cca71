package org.hollowmere.daemon.mail;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The network's time when mail was last stored. It is written twice: its low bits to the file's header, which a copy reads
 * first, and all of it beside the count of changes. Earlier programs write neither, so the two differ only in a copy that
 * was made while mail came.
 */
record StoreStamp(long ofHeader, long ofCount) {
    private static final long HEADER_BITS = Integer.MAX_VALUE;

    /** Null if no mail has been stamped. */
    static @Nullable StoreStamp read(Connection database) throws SQLException {
        String stamp = hasColumn(database)
                ? MailFile.ask(database, "SELECT CAST(max(stored_at) AS INTEGER) FROM continuity")
                : null;
        if (stamp == null) return null;
        long ofCount = Long.parseLong(stamp);
        long lowBits = Long.parseLong(MailFile.ask(database, "PRAGMA application_id"));
        return new StoreStamp(ofCount - ((ofCount - lowBits) & HEADER_BITS), ofCount);
    }

    static void write(Connection database, long time) throws SQLException {
        addColumn(database);
        MailFile.execute(
                database,
                "UPDATE continuity SET stored_at = " + time,
                "PRAGMA application_id = " + (time & HEADER_BITS));
    }

    /** Earlier programs made the table without it. */
    static void addColumn(Connection database) throws SQLException {
        if (!hasColumn(database)) MailFile.execute(database, "ALTER TABLE continuity ADD COLUMN stored_at INTEGER");
    }

    boolean isTorn() {
        return ofHeader != ofCount;
    }

    /** A copy can have such a key without its message, and would confirm that message without storing it. */
    void forgetNewerKeys(Connection database) throws SQLException {
        MailFile.execute(database, "DELETE FROM keys WHERE stored_at > " + ofHeader);
    }

    private static boolean hasColumn(Connection database) throws SQLException {
        return !MailFile.ask(database, "SELECT count(*) FROM pragma_table_info('continuity') WHERE name = 'stored_at'")
                .equals("0");
    }
}
