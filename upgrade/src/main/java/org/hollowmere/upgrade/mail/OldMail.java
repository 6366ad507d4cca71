package org.hollowmere.upgrade.mail;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.Continuity;
import org.hollowmere.mail.box.MessageKey;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.Import;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.Stamp;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.sqlite.JDBC;
import org.sqlite.SQLiteErrorCode;

/**
 * Turns a mail file with the tables {@code letters} and {@code keys}, as releases up to 179b17f6 wrote it, into one of the
 * store's. The new file is made beside the old one and then takes its name, so a kill leaves one of the two whole.
 */
final class OldMail {
    private static final long LAST_VERSION = 2;

    /** Added to the version between the two commits of a batch. Such a batch had no receipt. */
    private static final long UNCONFIRMED_BATCH = 1 << 8;

    private static final int UNCHECKED_KEY_BYTES = 32;
    private static final int CHECKED_DIGEST_BYTES = 24;

    /** @param header the time of the last mail by the file's header, which a copy reads first. Newer keys may lack their mail. */
    private record StoredAt(long header, boolean isTorn) {}

    private final Connection database;
    private final Path file;

    private OldMail(Connection database, Path file) {
        this.database = database;
        this.file = file;
    }

    /** Does nothing to a file that is missing, or of another kind. One that is damaged is left as it is. */
    static void upgrade(Path file) throws StorageFailure {
        Path log = file.resolveSibling(file.getFileName() + "-wal");
        if (Files.notExists(file) && Files.exists(log))
            throw OneCopyStorage.damaged(file, "only its -wal file is left", "");
        if (file.toFile().length() == 0) return;
        try {
            // One that can write undoes what a crash left half done, but would also move a log into a damaged file.
            try (Connection database = connect(file, Files.exists(log) ? "?mode=ro" : "")) {
                if (!isOld(database, file, Files.exists(log))) return;
            }
            LoggerFactory.getLogger("mail").info("Converting the mail in {} to this version's format", file);
            try (var draft = new Import(file)) {
                Stamp stamp;
                try (Connection database = connect(file, "")) {
                    stamp = new OldMail(database, file).copyTo(draft);
                }
                draft.replaceFile(stamp);
            }
        } catch (SQLException e) {
            throw isDamage(e)
                    ? OneCopyStorage.damaged(file, String.valueOf(e.getMessage()), OneCopyStorage.SALVAGE)
                    : cannotConvert(file, e);
        } catch (IOException e) {
            throw cannotConvert(file, e);
        }
    }

    /** If not even that can be read, opening it as the store's says why. Only an old one has a log. */
    private static boolean isOld(Connection database, Path file, boolean hasLog) throws SQLException, StorageFailure {
        var old = new OldMail(database, file);
        boolean hasOldVersion = false;
        try {
            long version = old.number("PRAGMA user_version") & ~UNCONFIRMED_BATCH;
            hasOldVersion = version >= 1 && version <= LAST_VERSION;
            if (!old.hasTable("letters") && (!hasOldVersion || old.hasTable("records"))) return false;
        } catch (SQLException e) {
            if (hasLog || hasOldVersion || !isDamage(e)) throw e;
            return false;
        }
        old.check();
        return true;
    }

    private static boolean isDamage(SQLException failure) {
        return Stream.of(SQLiteErrorCode.SQLITE_CORRUPT, SQLiteErrorCode.SQLITE_NOTADB, SQLiteErrorCode.SQLITE_ERROR)
                .anyMatch(it -> it.code == failure.getErrorCode());
    }

    private void check() throws SQLException, StorageFailure {
        if ((number("PRAGMA user_version") & ~UNCONFIRMED_BATCH) > LAST_VERSION)
            throw OneCopyStorage.ofLaterVersion(file);
        try (var statement = database.createStatement();
                ResultSet row = statement.executeQuery("PRAGMA quick_check(1)")) {
            if (!row.next() || !"ok".equals(row.getString(1)))
                throw OneCopyStorage.damaged(file, "it fails SQLite's check", OneCopyStorage.SALVAGE);
        }
    }

    private Stamp copyTo(Import draft) throws SQLException, IOException, StorageFailure {
        var unconfirmedKeys = new ArrayList<byte[]>();
        long lastId = lastConfirmedId(unconfirmedKeys);
        try (var select = database.createStatement();
                ResultSet row =
                        select.executeQuery("SELECT id, stream, seq, sender, data, checksum FROM letters WHERE id <= "
                                + lastId + " ORDER BY id")) {
            while (row.next()) draft.add(message(row));
        }
        StoredAt storedAt = storedAt();
        try (var select = database.createStatement();
                ResultSet row = select.executeQuery("SELECT digest, stored_at FROM keys")) {
            while (row.next()) {
                byte[] entry = row.getBytes(1);
                long time = row.getLong(2);
                if (entry == null || !isIntact(entry, time))
                    throw giveUp("a key's checksum is wrong", "DELETE FROM keys");
                if (time > storedAt.header || unconfirmedKeys.stream().anyMatch(key -> Arrays.equals(key, entry)))
                    continue;
                draft.addKey(Arrays.copyOf(entry, MessageKey.DIGEST_BYTES), time);
            }
        }
        Stamp stamp = stamp(storedAt.isTorn);
        // A log or a journal that is left would be taken for the new file's.
        try (var statement = database.createStatement();
                ResultSet mode = statement.executeQuery("PRAGMA journal_mode = DELETE")) {
            if (!mode.next() || !"delete".equals(mode.getString(1)))
                throw new IOException("another program has it open");
        }
        return stamp;
    }

    /** A record that is damaged, or from a torn copy, may name other mail than the newest. That is kept. */
    private long lastConfirmedId(List<byte[]> unconfirmedKeys) throws SQLException {
        long lastId = number("SELECT max(id) FROM letters");
        if ((number("PRAGMA user_version") & UNCONFIRMED_BATCH) == 0 || !hasTable("unconfirmed")) return lastId;
        try (var select = database.createStatement();
                ResultSet row = select.executeQuery("SELECT id, key FROM unconfirmed ORDER BY id DESC")) {
            for (; row.next() && row.getLong(1) == lastId; lastId--) unconfirmedKeys.add(row.getBytes(2));
        }
        return lastId;
    }

    private StoredMessage message(ResultSet row) throws SQLException, StorageFailure {
        StoredMessage message = verified(
                row.getObject("stream"),
                row.getLong("seq"),
                row.getBytes("sender"),
                row.getLong("checksum"),
                row.getBytes("data"));
        if (message != null) return message;
        long id = row.getLong("id");
        throw giveUp(
                "the checksum of the message with id " + id + " is wrong",
                "REINDEX; DELETE FROM letters WHERE id = " + id);
    }

    /** From the columns of a letter. Null unless its checksum is right. */
    static @Nullable StoredMessage verified(
            @Nullable Object stream, long seq, byte @Nullable [] sender, long checksum, byte @Nullable [] data) {
        Object label = label(stream);
        if (label == null || data == null || sender == null || sender.length != Address.SIZE) return null;
        return crc(label.toString().getBytes(StandardCharsets.UTF_8), Bytes.of(seq), sender, data) == checksum
                ? new StoredMessage(label, seq, new Address(sender), data)
                : null;
    }

    private StoredAt storedAt() throws SQLException {
        boolean isStamped = number("SELECT count(*) FROM pragma_table_info('continuity') WHERE name = 'stored_at'") > 0
                && number("SELECT count(stored_at) FROM continuity") > 0;
        if (!isStamped) return new StoredAt(Long.MAX_VALUE, false);
        long besideTheCount = number("SELECT max(stored_at) FROM continuity");
        long behind = (besideTheCount - number("PRAGMA application_id")) & Integer.MAX_VALUE;
        return new StoredAt(besideTheCount - behind, behind != 0);
    }

    /** The witness beside the file stays, so a copy is noticed as it was before. */
    private Stamp stamp(boolean isTorn) throws SQLException {
        if (!hasTable("continuity")) return Stamp.NONE;
        try (var select = database.createStatement();
                ResultSet row = select.executeQuery("SELECT changes, witness, since, restored FROM continuity")) {
            if (!row.next()) return Stamp.NONE;
            var continuity =
                    new Continuity(row.getLong(3), row.getLong(4) != 0, Math.max(row.getLong(4), Continuity.UNDATED));
            return new Stamp(row.getLong(1), isTorn ? "torn" : row.getString(2), continuity, 0, List.of());
        }
    }

    private boolean hasTable(String name) throws SQLException {
        return number("SELECT count(*) FROM sqlite_schema WHERE name = '" + name + "'") > 0;
    }

    private long number(String query) throws SQLException {
        try (var statement = database.createStatement();
                ResultSet row = statement.executeQuery(query)) {
            return row.next() ? row.getLong(1) : 0;
        }
    }

    private StorageFailure giveUp(String what, String command) {
        return OneCopyStorage.damaged(
                file,
                what,
                " Or give up only that, with: sqlite3 " + file + " 'PRAGMA secure_delete = ON; " + command + "'."
                        + OneCopyStorage.SALVAGE);
    }

    /** A number is stored as a BLOB of its digits. */
    private static @Nullable Object label(@Nullable Object column) {
        try {
            return column instanceof byte[] digits
                    ? Long.valueOf(new String(digits, StandardCharsets.US_ASCII))
                    : column;
        } catch (NumberFormatException _) {
            return null;
        }
    }

    private static boolean isIntact(byte[] entry, long time) {
        if (entry.length == UNCHECKED_KEY_BYTES) return true;
        return entry.length == CHECKED_DIGEST_BYTES + Integer.BYTES
                && ByteBuffer.wrap(entry).getInt(CHECKED_DIGEST_BYTES)
                        == (int) crc(Arrays.copyOf(entry, CHECKED_DIGEST_BYTES), Bytes.of(time));
    }

    private static long crc(byte[]... parts) {
        var crc = new CRC32C();
        for (byte[] part : parts) crc.update(part);
        return crc.getValue();
    }

    private static StorageFailure cannotConvert(Path file, Exception cause) {
        return new StorageFailure(
                StorageFailure.Kind.DISK_FULL,
                "Cannot convert the mail in " + file + " to this version's format: " + cause.getMessage() + ".",
                "It has been left as it is. Its disk needs free space for a second copy.");
    }

    static Connection connect(Path file, String options) throws SQLException {
        var settings = new Properties();
        settings.setProperty("temp_store", "MEMORY");
        return JDBC.createConnection("jdbc:sqlite:" + file.toUri().toASCIIString() + options, settings);
    }
}
