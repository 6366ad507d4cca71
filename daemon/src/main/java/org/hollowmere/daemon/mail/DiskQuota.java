package org.hollowmere.daemon.mail;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * How much more a mailbox may take. Even deleting goes through SQLite's journal, so a mailbox that filled its disk to the
 * last byte could never be emptied: it stops short of that.
 *
 * <p>Keys outlive their messages, and no reader can delete them. So they have a quota of their own, of the same size.
 */
final class DiskQuota {
    /** Enough space for the journal to delete the largest message. */
    private static final long KEPT_FREE_BYTES = 3 << 19;

    /** A key's row has 44 bytes, and pages are not full. */
    private static final int KEY_BYTES = 64;

    record Left(long bytes, boolean limitedByDisk, long keys) {}

    private final Connection database;
    private final Path file;
    private final long quotaBytes;
    private long keys;
    private long keyBytes;

    DiskQuota(Connection database, Path file, long quotaBytes) {
        this.database = database;
        this.file = file;
        this.quotaBytes = quotaBytes;
    }

    /** It reads all the keys, so it is for when old ones have been deleted. */
    void measureKeys() throws SQLException {
        try (Statement statement = database.createStatement();
                ResultSet row =
                        statement.executeQuery("SELECT sum(ncell), sum(pgsize) FROM dbstat WHERE name = 'keys'")) {
            row.next();
            keys = row.getLong(1);
            keyBytes = row.getLong(2);
        }
    }

    void onKeysAdded(int count) {
        keys += count;
        keyBytes += (long) count * KEY_BYTES;
    }

    /** Outside a transaction. */
    Left left() throws SQLException {
        long pageSize = number("page_size");
        long reusable = number("freelist_count") * pageSize;
        long withinQuota = quotaBytes - (number("page_count") * pageSize - reusable - keyBytes);
        long usable = usable();
        // A message may reuse a deleted one's pages. Half is left for the journal, and for pages that are not full.
        long onDisk = Math.min(usable, (usable + reusable - KEPT_FREE_BYTES) / 2);
        return new Left(Math.min(withinQuota, onDisk), onDisk < withinQuota, quotaBytes / KEY_BYTES - keys);
    }

    private long number(String pragma) throws SQLException {
        return Long.parseLong(MailFile.ask(database, "PRAGMA " + pragma));
    }

    private long usable() {
        return file.toFile().getUsableSpace();
    }
}
