package org.hollowmere.daemon.mail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hollowmere.node.store.PrivateFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a mailbox's file has been replaced by a copy, which may be an old one.
 *
 * <p>The database counts its changes, and after each one an empty file beside it, the <i>witness</i>, is renamed to that
 * count. The database also holds the witness's inode and time of creation, which a rename keeps and a copy cannot. So a
 * restore either leaves a witness that is ahead, or brings one that is not the original, or has a torn {@link StoreStamp}. A crash can only leave the
 * witness behind by a change that was not yet confirmed, which is no alarm. A snapshot of the whole file system takes both back, and is not noticed.
 */
final class RollbackDetector {
    private static final Logger LOG = LoggerFactory.getLogger("mail");
    private static final String INFIX = "-change-";

    private record Row(long changes, String witness, Continuity continuity) {}

    private final Connection database;
    private final Path file;
    /** The router's thread reads it. */
    private volatile Continuity continuity;
    /** The count in the witness's name. Null if the disk had no room to begin; the next opening then tries again. */
    private @Nullable Long witnessed;

    private String witnessIdentity = "";

    private @Nullable StoreStamp unrepaired;

    RollbackDetector(Connection database, Path file) throws SQLException, IOException {
        this.database = database;
        this.file = file;
        NavigableSet<Long> counts = witnessCounts(file);
        Row row = read();
        StoreStamp stamp = StoreStamp.read(database);
        boolean isTorn = stamp != null && stamp.isTorn();
        if (row != null && !counts.isEmpty() && !isTorn && isOriginal(row, counts.last())) {
            continuity = row.continuity;
            witnessed = counts.last();
            witnessIdentity = row.witness;
            onCommitted(row.changes); // What a crash left unwitnessed can now be confirmed by its key.
            return;
        }
        // A file from before there were witnesses has no row, and at most the witness of an attempt to give it one.
        boolean restored = row != null || counts.higher(0L) != null;
        long now = System.currentTimeMillis();
        continuity = new Continuity(
                row == null ? now : Math.max(now, row.continuity.since() + 1), restored, Continuity.UNDATED);
        unrepaired = stamp;
        try {
            if (stamp != null) stamp.forgetNewerKeys(database);
            unrepaired = null;
            if (!restored) deleteWitnesses(file);
            long count =
                    restored ? 1 + Math.max(row == null ? 0 : row.changes, counts.isEmpty() ? 0 : counts.last()) : 0;
            begin(count, stamp);
        } catch (IOException | SQLException e) {
            LOG.debug("Cannot give a mailbox a witness: {}", e.getMessage()); // Mail must be readable on a full disk.
        }
    }

    /** Before a new file is made. An empty one in place of one that was {@code lost} is the oldest of copies. */
    static void prepareForNewFile(Path file, boolean lost) throws IOException {
        PrivateFiles.createDirectories(file.toAbsolutePath().resolveSibling(""));
        if (!lost) deleteWitnesses(file);
        else if (Files.notExists(witness(file, 1))) PrivateFiles.createAnywhere(witness(file, 1), new byte[0]);
    }

    static void deleteWitnesses(Path file) throws IOException {
        for (long count : witnessCounts(file)) Files.delete(witness(file, count));
    }

    Continuity continuity() {
        return continuity;
    }

    /** That of a copy which had no room to {@link StoreStamp#forgetNewerKeys} when it was opened. */
    @Nullable
    StoreStamp unrepaired() {
        return unrepaired;
    }

    void onRepaired() {
        unrepaired = null;
    }

    /** Within a transaction that stores mail. If that fails, the next run dates the restore again. */
    void onStoring(long networkTime) throws SQLException {
        if (witnessed == null) return;
        StoreStamp.write(database, networkTime);
        if (!continuity.restored() || continuity.restoredBy() != Continuity.UNDATED) return;
        long time = Math.max(networkTime, Continuity.UNDATED);
        MailFile.execute(database, "UPDATE continuity SET restored = " + time);
        continuity = new Continuity(continuity.since(), true, time);
    }

    /** Within a transaction that has changed something. Returns what {@link #onCommitted} needs. */
    long countChange() throws SQLException {
        if (witnessed == null) return 0;
        MailFile.execute(database, "UPDATE continuity SET changes = changes + 1");
        Row row = readRow();
        // A copy of a file that was lost may have counted further than the one that took its place.
        if (row == null || row.changes <= witnessed || !row.witness.equals(witnessIdentity))
            throw MailFile.damage("it was replaced by a copy while it was open");
        return row.changes;
    }

    /** The rename may fail: the change is on the disk, and must be confirmed. */
    void onCommitted(long count) {
        if (witnessed == null || count <= witnessed) return;
        try {
            Files.move(witness(file, witnessed), witness(file, count), StandardCopyOption.ATOMIC_MOVE);
            witnessed = count;
            PrivateFiles.syncName(file);
        } catch (IOException e) {
            LOG.debug("Cannot rename a mailbox's witness: {}", e.getMessage());
        }
    }

    private boolean isOriginal(Row row, long count) throws IOException {
        return count <= row.changes && identity(witness(file, count)).equals(row.witness);
    }

    /** After a restore the new witness is ahead until the row is written, so a crash here erases no evidence. */
    private void begin(long count, @Nullable StoreStamp stamp) throws IOException, SQLException {
        Path witness = witness(file, count);
        PrivateFiles.createAnywhere(witness, new byte[0]);
        witnessIdentity = identity(witness);
        MailFile.execute(database, """
                CREATE TABLE IF NOT EXISTS continuity (
                    id INTEGER PRIMARY KEY, changes INTEGER NOT NULL, witness TEXT NOT NULL,
                    since INTEGER NOT NULL, restored INTEGER NOT NULL)""");
        StoreStamp.addColumn(database);
        MailFile.execute(
                database,
                "REPLACE INTO continuity VALUES (0, " + count + ", '" + witnessIdentity + "', " + continuity.since()
                        + ", " + continuity.restored() + ", " + (stamp == null ? "NULL" : stamp.ofHeader()) + ")");
        witnessed = count;
        for (long older : witnessCounts(file).headSet(count)) Files.delete(witness(file, older));
    }

    private @Nullable Row read() throws SQLException {
        if (MailFile.ask(database, "SELECT count(*) FROM sqlite_schema WHERE name = 'continuity'")
                .equals("0")) return null;
        return readRow();
    }

    private @Nullable Row readRow() throws SQLException {
        try (Statement statement = database.createStatement();
                ResultSet row = statement.executeQuery("SELECT changes, witness, since, restored FROM continuity")) {
            if (!row.next()) return null;
            long restored = row.getLong(4);
            var stored = new Continuity(row.getLong(3), restored != 0, Math.max(restored, Continuity.UNDATED));
            return new Row(row.getLong(1), row.getString(2), stored);
        }
    }

    /** Both, since file systems reuse inodes, and not all keep the time. The device's number can change at a boot. */
    private static String identity(Path witness) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(witness, "unix:ino,creationTime");
        return attributes.get("ino") + " " + attributes.get("creationTime");
    }

    private static Path witness(Path file, long count) {
        return file.resolveSibling(file.getFileName() + INFIX + count);
    }

    private static NavigableSet<Long> witnessCounts(Path file) throws IOException {
        Pattern name = Pattern.compile(Pattern.quote(file.getFileName() + INFIX) + "(0|[1-9][0-9]{0,17})");
        var counts = new TreeSet<Long>();
        try (var siblings = Files.newDirectoryStream(file.toAbsolutePath().resolveSibling(""))) {
            for (Path sibling : siblings) {
                Matcher matcher = name.matcher(sibling.getFileName().toString());
                if (matcher.matches()) counts.add(Long.parseLong(matcher.group(1)));
            }
        }
        return counts;
    }
}
