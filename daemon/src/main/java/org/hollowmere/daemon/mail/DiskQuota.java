package org.hollowmere.daemon.mail;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * How much more a mailbox may take. Even deleting goes through SQLite's journal, so a mailbox that filled its disk to the
 * last byte could never be emptied: it stops short of that.
 */
record DiskQuota(Connection database, Path file, long quotaBytes) {
    /** Enough space for the journal to delete the largest message. */
    private static final long KEPT_FREE_BYTES = 3 << 19;

    record Left(long bytes, boolean limitedByDisk) {}

    /** Outside a transaction. */
    Left left() throws SQLException {
        long pageSize = number("page_size");
        long reusable = number("freelist_count") * pageSize;
        long withinQuota = quotaBytes - (number("page_count") * pageSize - reusable);
        long usable = usable();
        // A message may reuse a deleted one's pages. Half is left for the journal, and for pages that are not full.
        long onDisk = Math.min(usable, (usable + reusable - KEPT_FREE_BYTES) / 2);
        return new Left(Math.min(withinQuota, onDisk), onDisk < withinQuota);
    }

    private long number(String pragma) throws SQLException {
        return Long.parseLong(MailFile.ask(database, "PRAGMA " + pragma));
    }

    private long usable() {
        return file.toFile().getUsableSpace();
    }
}
