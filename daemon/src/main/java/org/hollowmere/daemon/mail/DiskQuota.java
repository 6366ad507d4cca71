package org.hollowmere.daemon.mail;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.hollowmere.core.crypto.Address;
import org.jspecify.annotations.Nullable;

/**
 * How much more a mailbox may take. Even deleting goes through SQLite's journal, so a mailbox that filled its disk to the
 * last byte could never be emptied: it stops short of that.
 *
 * <p>Keys outlive their messages, and no reader can delete them. So they have a quota of their own, of the same size, and
 * then a {@link KeyReserve}.
 */
final class DiskQuota {
    /** Enough space for the journal to delete the largest message. */
    private static final long KEPT_FREE_BYTES = 3 << 19;

    /** A key's row has 40 bytes, and pages are not full. */
    private static final int KEY_BYTES = 64;

    /** The reserve is a quarter of the keys' quota. */
    private static final int QUOTA_PER_RESERVE = 4;

    record Left(long bytes, boolean limitedByDisk, long keys) {}

    private final Connection database;
    private final Path file;
    private final long quotaBytes;
    private long keys;
    private long keyBytes;
    private boolean hasHadRoomForKeys;
    private @Nullable KeyReserve reserve;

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

    /** For a key beyond {@link Left#keys}. */
    boolean takeFromReserve(Address sender, long networkTime) throws SQLException {
        if (reserve == null) reserve = newReserve(networkTime);
        return reserve.take(sender, networkTime);
    }

    /** Outside a transaction. */
    Left left() throws SQLException {
        long pageSize = number("page_size");
        long reusable = number("freelist_count") * pageSize;
        long withinQuota = quotaBytes - (number("page_count") * pageSize - reusable - keyBytes);
        long usable = usable();
        // A message may reuse a deleted one's pages. Half is left for the journal, and for pages that are not full.
        long onDisk = Math.min(usable, (usable + reusable - KEPT_FREE_BYTES) / 2);
        long roomForKeys = quotaBytes / KEY_BYTES - keys;
        hasHadRoomForKeys |= roomForKeys > 0;
        return new Left(Math.min(withinQuota, onDisk), onDisk < withinQuota, roomForKeys);
    }

    /** So that restarts do not refill it, the newest key of an earlier run counts as having emptied it. */
    private KeyReserve newReserve(long networkTime) throws SQLException {
        long size = quotaBytes / KEY_BYTES / QUOTA_PER_RESERVE;
        if (hasHadRoomForKeys) return new KeyReserve(size, MailStore.KEY_LIFE_MILLIS, networkTime);
        long newest = Long.parseLong(MailFile.ask(database, "SELECT max(stored_at) FROM keys"));
        var used = new KeyReserve(size, MailStore.KEY_LIFE_MILLIS, newest);
        used.empty();
        return used;
    }

    private long number(String pragma) throws SQLException {
        return Long.parseLong(MailFile.ask(database, "PRAGMA " + pragma));
    }

    private long usable() {
        return file.toFile().getUsableSpace();
    }
}
