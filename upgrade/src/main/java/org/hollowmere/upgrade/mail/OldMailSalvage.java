package org.hollowmere.upgrade.mail;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.Import;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.Stamp;
import org.hollowmere.node.sqlite.RollbackJournal;
import org.hollowmere.node.sqlite.RowScanner;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.sql.Database;

/**
 * Salvages a file that {@link OldMail} cannot convert: it keeps the letters whose checksums are right, wherever they lie. The
 * keys are given up, since one whose letter is lost would swallow its resend.
 */
final class OldMailSalvage {
    /** They are id, stream, seq, sender, checksum and data. */
    private static final int COLUMNS = 6;

    private static final int FIRST_PAGE_BYTES = 4096;

    private OldMailSalvage() {}

    /** Salvages a file of either format. */
    static void salvage(Path file) throws StorageFailure {
        boolean isOld;
        try {
            isOld = isOld(file);
        } catch (IOException e) {
            throw OneCopyStorage.damaged(file, "it cannot be read", "");
        }
        if (isOld) OneCopyStorage.salvage(file, OldMailSalvage::replace);
        else OneCopyStorage.salvage(file);
    }

    /** SQLite reads no schema from a file that is cut short. If that is gone too, the rows must tell. */
    private static boolean isOld(Path file) throws IOException {
        try (var in = Files.newInputStream(file)) {
            String schema = new String(in.readNBytes(FIRST_PAGE_BYTES), StandardCharsets.ISO_8859_1);
            if (schema.contains("CREATE TABLE records")) return false;
            if (schema.contains("CREATE TABLE letters") || Files.exists(logOf(file))) return true;
        }
        var hasLetter = new AtomicBoolean();
        RowScanner.scan(file, COLUMNS, row -> {
            if (row.isListed() && isLetter(row)) hasLetter.set(true);
        });
        return hasLetter.get();
    }

    /** The letters are sorted beside their file, since no other disk may see them. */
    private static void replace(Path file) throws IOException {
        Path sorting = Path.of(file + "-sorting");
        Database.erase(sorting);
        PrivateFiles.createAnywhere(sorting, new byte[0]);
        try {
            replace(file, sorting);
        } finally {
            Database.erase(sorting);
        }
    }

    private static void replace(Path file, Path sorting) throws IOException {
        try (Connection sorted = OldMail.connect(sorting, "");
                var statement = sorted.createStatement();
                var draft = new Import(file)) {
            if (Files.exists(logOf(file))) moveLogIntoFile(file);
            statement.execute("PRAGMA journal_mode = OFF");
            statement.execute("CREATE TABLE letters (id, stream, seq, sender, checksum, data, UNIQUE (id, checksum))");
            sorted.setAutoCommit(false);
            RowScanner.scan(file, COLUMNS, row -> {
                if (isLetter(row)) insert(sorted, row);
            });
            try (ResultSet row = statement.executeQuery("SELECT * FROM letters ORDER BY id")) {
                while (row.next()) {
                    StoredMessage message = OldMail.verified(
                            row.getObject(2), row.getLong(3), row.getBytes(4), row.getLong(5), row.getBytes(6));
                    draft.add(Objects.requireNonNull(message));
                }
            }
            Files.deleteIfExists(RollbackJournal.of(file));
            draft.replaceFile(Stamp.NONE);
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** With a writable schema, SQLite overlooks a wrong length. */
    private static void moveLogIntoFile(Path file) throws SQLException, IOException {
        try (Connection database = OldMail.connect(file, "");
                var statement = database.createStatement()) {
            statement.execute("PRAGMA writable_schema = ON");
            statement.execute("PRAGMA journal_mode = DELETE");
        }
        if (Files.exists(logOf(file))) throw new IOException("another program has it open");
    }

    private static void insert(Connection sorted, RowScanner.Row row) throws IOException {
        Object[] values = {row.id(), streamOf(row), row.number(2), row.bytes(3), row.number(4), row.bytes(5)};
        try (var insert = sorted.prepareStatement("INSERT OR IGNORE INTO letters VALUES (?, ?, ?, ?, ?, ?)")) {
            for (int i = 0; i < values.length; i++) insert.setObject(i + 1, values[i]);
            insert.executeUpdate();
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static boolean isLetter(RowScanner.Row row) {
        return OldMail.verified(streamOf(row), row.number(2), row.bytes(3), row.number(4), row.bytes(5)) != null;
    }

    private static Object streamOf(RowScanner.Row row) {
        return row.isBlob(1) ? row.bytes(1) : new String(row.bytes(1), StandardCharsets.UTF_8);
    }

    private static Path logOf(Path file) {
        return Path.of(file + "-wal");
    }
}
