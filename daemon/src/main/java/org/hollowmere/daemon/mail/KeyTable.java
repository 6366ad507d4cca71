package org.hollowmere.daemon.mail;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;

/**
 * The keys by which a mailbox knows a message that is sent again. Each digest ends in a checksum of its row. A search of a
 * b-tree that fails ends between two rows, so the key is truly absent if those two are intact.
 */
final class KeyTable implements AutoCloseable {
    private static final int DIGEST_BYTES = 24;
    private static final int ENTRY_BYTES = DIGEST_BYTES + Integer.BYTES;

    /** Earlier versions stored the whole hash, and no checksum. */
    private static final int UNCHECKED_BYTES = 32;

    private static final String IS_INTACT = "is_intact(typeof(digest), digest, stored_at)";

    private final PreparedStatement next;
    private final PreparedStatement previous;
    private final PreparedStatement insert;

    /** For one transaction. */
    KeyTable(Connection database) throws SQLException {
        String select = "SELECT digest, stored_at, " + IS_INTACT + " FROM keys WHERE ";
        next = database.prepareStatement(select + "digest >= ? ORDER BY digest");
        previous = database.prepareStatement(select + "digest < ? ORDER BY digest DESC LIMIT 1");
        insert = database.prepareStatement("REPLACE INTO keys VALUES (?, ?)");
    }

    /** Once for each connection, before any other use. */
    static void register(Connection database) throws SQLException {
        Function.create(database, "is_intact", new Function() {
            @Override
            protected void xFunc() throws SQLException {
                result(value_text(0).equals("blob") && isIntact(value_blob(1), value_long(2)) ? 1 : 0);
            }
        });
    }

    /** A condition in SQL. A date that is damaged expires nothing. */
    static String olderThan(long time) {
        return "stored_at < " + time + " AND " + IS_INTACT;
    }

    /** Hashed, so that what outlives a message does not say who sent it. */
    static byte[] digest(Address sender, byte[] key) {
        try {
            MessageDigest hash = MessageDigest.getInstance("SHA-256");
            hash.update(sender.reveal());
            return Arrays.copyOf(hash.digest(key), DIGEST_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    /** A row from before {@code oldest} does not count, so a key may have several. */
    boolean contains(byte[] digest, long oldest) throws SQLException {
        next.setBytes(1, digest);
        try (ResultSet row = next.executeQuery()) {
            while (advance(row) && Arrays.equals(Arrays.copyOf(row.getBytes(1), DIGEST_BYTES), digest)) {
                if (row.getLong(2) >= oldest) return true;
            }
        }
        previous.setBytes(1, digest);
        try (ResultSet row = previous.executeQuery()) {
            var _ = advance(row);
        }
        return false;
    }

    /** Returns what the column {@code digest} then holds. */
    byte[] add(byte[] digest, long time) throws SQLException {
        byte[] entry = entry(digest, time);
        insert.setBytes(1, entry);
        insert.setLong(2, time);
        insert.executeUpdate();
        return entry;
    }

    @Override
    public void close() throws SQLException {
        try (next;
                previous) {
            insert.close();
        }
    }

    /** Whether there is another row. */
    private static boolean advance(ResultSet row) throws SQLException {
        if (!row.next()) return false;
        if (!row.getBoolean(3)) throw MailFile.damage("a key's checksum is wrong");
        return true;
    }

    private static boolean isIntact(byte @Nullable [] entry, long time) {
        return entry != null
                && (entry.length == UNCHECKED_BYTES
                        || Arrays.equals(entry, entry(Arrays.copyOf(entry, DIGEST_BYTES), time)));
    }

    private static byte[] entry(byte[] digest, long time) {
        var crc = new CRC32C();
        crc.update(digest);
        crc.update(Bytes.of(time));
        return ByteBuffer.allocate(ENTRY_BYTES)
                .put(digest)
                .putInt((int) crc.getValue())
                .array();
    }
}
