package org.hollowmere.daemon.mail;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * How much more a mailbox may take. Even deleting goes through SQLite's log, so a mailbox that filled its disk to the
 * last byte could never be emptied: it stops short of that.
 */
record DiskQuota(Connection database, Path file, long quotaBytes) {
    /** Enough space for the write-ahead log to delete the largest message. */
    private static final long KEPT_FREE_BYTES = 3 << 19;
    /** More than the log and the largest batch can need together. */
    private static final long PLENTY_BYTES = 256 << 20;

    record Left(long bytes, boolean limitedByDisk) {}

    /** Outside a transaction. */
    Left left() throws SQLException {
        long pageSize = number("page_size");
        long reusable = number("freelist_count") * pageSize;
        long withinQuota = quotaBytes - (number("page_count") * pageSize - reusable);
        if (usable() >= PLENTY_BYTES) return new Left(withinQuota, false);

        emptyLog();
        long usable = usable();
        // A message is written to the log, and then again to the file, where it may reuse a deleted one's pages.
        long onDisk = Math.min(usable, (usable + reusable - KEPT_FREE_BYTES) / 2);
        return new Left(Math.min(withinQuota, onDisk), onDisk < withinQuota);
    }

    /** Moves all that is in the log to the file, and syncs that. */
    void emptyLog() throws SQLException {
        boolean blocked = number("wal_checkpoint(TRUNCATE)") != 0;
        if (blocked) throw new SQLException("another program has it open, and is reading it");
    }

    private long number(String pragma) throws SQLException {
        return Long.parseLong(MailFile.ask(database, "PRAGMA " + pragma));
    }

    private long usable() {
        return file.toFile().getUsableSpace();
    }
}
