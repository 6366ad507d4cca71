package org.hollowmere.store.sql;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.sqlite.RollbackJournal;
import org.hollowmere.node.sqlite.Scrubber;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.node.system.OperatingSystem;
import org.hollowmere.store.platform.Interrupts;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteErrorCode;

/**
 * An SQLite file in which a commit is synced, and what is deleted is overwritten. It has a rollback journal, since a
 * write-ahead log would keep deleted rows. The journal has copies of them too, so it keeps its blocks, and is
 * overwritten after each commit that deletes or replaces, as are the copies in the file itself. For one thread at a time.
 */
public final class Database implements Closeable {
    private static final List<String> SETTINGS = List.of(
            "PRAGMA journal_mode = PERSIST",
            "PRAGMA synchronous = FULL",
            "PRAGMA fullfsync = ON",
            "PRAGMA secure_delete = ON",
            "PRAGMA temp_store = MEMORY");

    @FunctionalInterface
    public interface Row<T> {
        T read(ResultSet row) throws SQLException, Malformed;
    }

    @FunctionalInterface
    public interface Changes {
        void make() throws IOException;
    }

    /** The file is sound, and must not be thrown away. */
    public static final class OtherVersion extends IOException {
        private static final long serialVersionUID = 1;

        public OtherVersion() {
            super("another version of Hollowmere made it");
        }
    }

    /** What the file holds is wrong, so trying again will not help. */
    public static final class Damaged extends IOException {
        private static final long serialVersionUID = 1;

        public Damaged(@Nullable String what) {
            super(what);
        }
    }

    @FunctionalInterface
    public interface Contents {
        void writeTo(Database empty) throws IOException;
    }

    @FunctionalInterface
    private interface JournalChange {
        void make(FileChannel journal) throws IOException;
    }

    /** Every command here is valid, so a plain error means that the schema or the file's header is not what it was. */
    private static final Set<Integer> SIGNS_OF_DAMAGE = Set.of(
            SQLiteErrorCode.SQLITE_ERROR.code,
            SQLiteErrorCode.SQLITE_CORRUPT.code,
            SQLiteErrorCode.SQLITE_NOTADB.code,
            SQLiteErrorCode.SQLITE_CONSTRAINT.code,
            SQLiteErrorCode.SQLITE_TOOBIG.code);

    private static final String IS_STATISTICS = "name IN ('sqlite_stat1', 'sqlite_stat4')";
    private static final int WRITE_VERSION_AT = 18;
    private static final int LAST_WRITE_VERSION = 2;
    private static final int ZEROS = 64 << 10;

    private final Connection connection;
    private final Path file;
    private final Path journal;
    private final Scrubber scrubber;
    private final StatementCache statements;
    private boolean inTransaction;

    /** SQLite may have rolled the open transaction back at this failure, and would commit each later statement by itself. */
    private @Nullable IOException abortedBy;

    private boolean erasureFailed;
    private boolean hasOverwrittenJournal;
    private boolean refusesChanges;

    /** An opening leaves the journal as long as it is, until it is known whether that is to be kept. */
    private long keptJournalBytes = Long.MAX_VALUE;

    /** At first the files may hold what a killed process, or an earlier version, deleted. */
    private boolean hasDeletedRows = true;

    private Database(Path file) throws IOException {
        this.file = file;
        journal = RollbackJournal.of(file);
        try {
            connection = Platform.current().disk().openSqlite(file);
        } catch (SQLException e) {
            throw failure(e);
        }
        scrubber = new Scrubber(connection, file);
        statements = new StatementCache(connection);
    }

    /** False too if only its {@link MendedCopy} is left, which an opening puts in its place. */
    public static boolean isAbsent(Path file) {
        return Files.notExists(file) && Files.notExists(MendedCopy.of(file));
    }

    /**
     * A new file appears whole or not at all, so an empty or foreign one is damage, and is left as it is.
     *
     * @param earlier the versions that it opens too
     */
    public static Database open(Path file, int version, List<String> schema, int... earlier) throws IOException {
        Path journal = RollbackJournal.of(file);
        MendedCopy.resume(file);
        if (Files.notExists(file)) {
            Files.deleteIfExists(journal);
            Platform.current().disk().publish(draft(file, version, schema, _ -> {}), file);
        }
        eraseDraft(file.toRealPath());
        eraseReplaced(file.toRealPath());
        // What a killed process committed can be read at once, and will be vouched for, so it must be durable.
        if (Files.exists(journal)) Platform.current().disk().settle(journal);
        var database = new Database(file);
        try {
            database.checkVersion(version, earlier);
            for (String setting : SETTINGS) database.execute(setting);
            database.scrub();
            database.keptJournalBytes = 0;
            erase(MendedCopy.of(file.toRealPath())); // Only now, since beside a file that fails it may be all there is.
            return database;
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    /**
     * Puts a new file in the place of one that is closed. Until the new one is whole and synced, the old one is left as
     * it is. It is then overwritten, since what is deleted later must not survive in its blocks.
     */
    public static void replace(Path name, int version, List<String> schema, Contents contents) throws IOException {
        MendedCopy.resume(name);
        Path file = name.toRealPath();
        Path journal = RollbackJournal.of(file);
        if (RollbackJournal.isHot(journal)) throw new IOException("a change to it is half done");
        eraseReplaced(file);
        Path draft = draft(file, version, schema, contents);
        try (var old = FileChannel.open(file, StandardOpenOption.WRITE)) {
            boolean hasOtherName = hasOtherName(file);
            if (Files.exists(journal)) {
                try (var copies = FileChannel.open(journal, StandardOpenOption.WRITE)) {
                    overwrite(copies, journal);
                }
            }
            erase(MendedCopy.of(file));
            if (hasOtherName || (OperatingSystem.current().replacesOpenFiles() && keepUntilErased(file)))
                Platform.current().disk().publish(draft, file);
            else MendedCopy.replace(draft, file);
            // Also after a mended copy, whose own overwriting gives up at the first error.
            if (!hasOtherName) Interrupts.deferDuring(() -> overwrite(old, file));
            Files.deleteIfExists(replacedOf(file));
        } finally {
            eraseDraft(file);
        }
    }

    /** The first row of a query, if the file exists. It is quick at any size, and changes nothing that was committed. */
    public static <T> Optional<T> peek(Path file, int version, String sql, Row<T> reader, int... earlier)
            throws IOException {
        if (Files.notExists(file)) return Optional.empty();
        try (var database = new Database(file)) {
            database.checkVersion(version, earlier);
            return database.first(sql, reader);
        }
    }

    /** The file's version if that is one of the earlier ones. Otherwise {@code usual}, so that opening it says what is wrong. */
    public static int versionAmong(Path file, int usual, int... earlier) throws IOException {
        MendedCopy.resume(file);
        if (Files.notExists(file)) return usual;
        try (var database = new Database(file)) {
            long found = database.number("PRAGMA user_version");
            return IntStream.of(earlier)
                    .filter(version -> version == found)
                    .findAny()
                    .orElse(usual);
        } catch (Damaged _) {
            return usual;
        }
    }

    /** Whatever it deletes or overwrites is erased from the disk. An {@link Id} is bound as its bytes. */
    public void update(String sql, @Nullable Object... values) throws IOException {
        hasDeletedRows |= !sql.startsWith("INSERT INTO") || sql.contains("DO UPDATE");
        updateBookkeeping(sql, values);
    }

    /** For a change whose old values are no secret. They may stay in the journal, which saves a sync. */
    public void updateBookkeeping(String sql, @Nullable Object... values) throws IOException {
        if (inTransaction) execute(sql, values);
        else transaction(() -> execute(sql, values));
    }

    public <T> List<T> query(String sql, Row<T> reader, Object... values) throws IOException {
        checkNotAborted();
        try {
            return statements.<List<T>, Malformed>run(sql, values, statement -> {
                try (ResultSet row = statement.executeQuery()) {
                    var rows = new ArrayList<T>();
                    while (row.next()) rows.add(reader.read(row));
                    return rows;
                }
            });
        } catch (SQLException | Malformed e) {
            throw failure(e);
        }
    }

    public <T> Optional<T> first(String sql, Row<T> reader, Object... values) throws IOException {
        return query(sql, reader, values).stream().findFirst();
    }

    /** No row, or NULL, is 0. */
    public long number(String sql, Object... values) throws IOException {
        return first(sql, row -> row.getLong(1), values).orElse(0L);
    }

    /**
     * Whether it has exactly this schema, and SQLite's own structures are intact. It reads the whole file. Another program's
     * {@code VACUUM} reorders the schema, and its {@code ANALYZE} adds tables, but neither is damage.
     */
    public boolean isSound(List<String> schema) throws IOException {
        try {
            String commands =
                    "SELECT sql FROM sqlite_schema WHERE sql IS NOT NULL AND NOT " + IS_STATISTICS + " ORDER BY sql";
            return query(commands, row -> row.getString(1))
                            .equals(schema.stream().sorted().toList())
                    && query("PRAGMA integrity_check(1)", row -> row.getString(1))
                            .equals(List.of("ok"))
                    && (inTransaction || !hasUnknownWriteVersion());
        } catch (Damaged _) {
            return false;
        }
    }

    /**
     * Rebuilds an index, if that alone makes the file sound. Otherwise it throws, and changes nothing. The other indexes then
     * vouch that no row is missing.
     */
    public void mendOneIndex(List<String> schema) throws IOException {
        String fault =
                query("PRAGMA integrity_check(1)", row -> row.getString(1)).getFirst();
        String index =
                query("SELECT name FROM sqlite_schema WHERE type = 'index'", row -> String.valueOf(row.getString(1)))
                        .stream()
                        .filter(name -> name.matches("[a-z_]+") && fault.endsWith(" index " + name))
                        .findAny()
                        .orElseThrow(() -> new Damaged("it is not only an index"));
        transaction(() -> {
            execute("REINDEX " + index);
            if (!isSound(schema)) throw new Damaged("it is not only an index");
        });
    }

    /** Of a file that {@link #isSound}. They hold samples of its keys, which must not outlast their rows. */
    public void dropStatistics() {
        try {
            for (String table :
                    query("SELECT name FROM sqlite_schema WHERE " + IS_STATISTICS, row -> row.getString(1))) {
                update("DROP TABLE " + table);
            }
        } catch (IOException _) {
            // A full disk must not keep the file from being read. The next opening tries again.
        }
    }

    /** Whether overwriting what was deleted has failed. The next commit or opening tries again. */
    public boolean mayHoldDeletedRows() {
        return erasureFailed;
    }

    /** For a file that is damaged and cannot be replaced yet. A change to it could erase rows that are intact. */
    public void refuseChanges() {
        refusesChanges = true;
    }

    /** A transaction that changes more pages than fit its cache syncs the journal each time that fills. It is freed after each. */
    public void setCacheKib(int kib) throws IOException {
        execute("PRAGMA cache_size = -" + kib);
    }

    /** Between transactions. From now on the journal keeps so many bytes of the disk, which a short transaction then does not need. */
    public void keepJournal(int bytes) throws IOException {
        keptJournalBytes = bytes;
        Interrupts.deferDuring(() -> withJournal(channel -> {
            if (channel.size() >= bytes) return;
            for (channel.position(channel.size()); channel.position() < bytes; )
                channel.write(ByteBuffer.allocate((int) Math.min(ZEROS, bytes - channel.position())));
            Platform.current().disk().force(channel, journal);
        }));
    }

    public boolean isInTransaction() {
        return inTransaction;
    }

    public void transaction(Changes changes) throws IOException {
        if (refusesChanges) throw new Damaged("it is damaged, and cannot be changed until there is room to mend it");
        if (inTransaction) throw new IllegalStateException("transactions do not nest");
        inTransaction = true;
        boolean isCommitted = false;
        try {
            execute("BEGIN IMMEDIATE");
            changes.make();
            checkNotAborted();
            checkChangedPages();
            scrubber.beforeCommit();
            execute("COMMIT");
            isCommitted = true;
        } finally {
            inTransaction = false;
            abortedBy = null;
            if (!isCommitted) rollBack();
        }
        scrub();
    }

    @Override
    public void close() throws IOException {
        try {
            connection.close();
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    private static Path draft(Path file, int version, List<String> schema, Contents contents) throws IOException {
        eraseDraft(file);
        Path draft = PrivateFiles.newDraft(file);
        try (var database = new Database(draft)) {
            database.execute("PRAGMA journal_mode = OFF");
            database.execute("BEGIN");
            database.inTransaction = true;
            for (String command : schema) database.execute(command);
            database.execute("PRAGMA user_version = " + version);
            contents.writeTo(database);
            database.execute("COMMIT");
        } catch (IOException e) {
            eraseDraft(file);
            throw e;
        }
        return draft;
    }

    /** One that a failure or a crash left has copies of rows, which must not outlast their deletion. */
    private static void eraseDraft(Path file) throws IOException {
        erase(PrivateFiles.draftOf(file));
    }

    /** A second name keeps a kill from freeing the file's blocks before they have been overwritten. */
    private static boolean keepUntilErased(Path file) {
        try {
            Files.createLink(replacedOf(file), file);
            return true;
        } catch (IOException | UnsupportedOperationException _) {
            return false; // Some file systems have no links.
        }
    }

    /** If the file was not replaced after all, this only takes its second name away. */
    private static void eraseReplaced(Path file) throws IOException {
        if (Files.notExists(replacedOf(file))) return;
        Platform.current().disk().settle(file); // Or a power cut could bring the old one back, as zeros.
        erase(replacedOf(file));
    }

    /** It is erased without asking, so it must be no name under which a person would set a file aside. */
    private static Path replacedOf(Path file) {
        return file.resolveSibling(file.getFileName() + ".scratch-for-salvage");
    }

    /** Overwrites a file that is closed, unless it has another name, and removes it. */
    public static void erase(Path leftover) throws IOException {
        if (Files.notExists(leftover)) return;
        try {
            Interrupts.deferDuring(() -> {
                try (var channel = FileChannel.open(leftover, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
                    if (!hasOtherName(leftover)) overwrite(channel, leftover);
                }
            });
        } catch (IOException _) {
            // A full disk may refuse even that. It is removed all the same.
        }
        Files.delete(leftover);
    }

    /** Such as a backup's. */
    private static boolean hasOtherName(Path file) throws IOException {
        return OperatingSystem.current().hasOtherName(file);
    }

    private void checkVersion(int version, int... earlier) throws IOException {
        long found = number("PRAGMA user_version");
        if (found == 0) throw new Damaged("it is damaged or foreign");
        if (found != version && IntStream.of(earlier).noneMatch(it -> it == found)) throw new OtherVersion();
    }

    private void checkChangedPages() throws IOException {
        try {
            if (scrubber.hasChangedDamagedPage())
                throw new Damaged("the disk has damaged a page, which is mended at the next opening");
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** Only between transactions, when the journal is not needed. It follows each, to keep the pages' checksums. */
    private void scrub() {
        try {
            try {
                scrubber.scrub();
            } finally {
                if (hasDeletedRows) Interrupts.deferDuring(this::overwriteJournal);
            }
            hasDeletedRows = false;
            erasureFailed = false;
        } catch (IOException | SQLException e) {
            // The commit stands, and the next one tries again.
            if (erasureFailed || !hasDeletedRows) return;
            erasureFailed = true;
            LoggerFactory.getLogger("store")
                    .warn("Copies of deleted records may still be on the disk: {}", e.getMessage());
        }
    }

    /**
     * Blocks that are kept are mostly zeros already. SQLite writes from the start, and numbers each page, so once all of the journal has
     * been overwritten, nothing follows a block of zeros.
     */
    private void overwriteJournal() throws IOException {
        if (Files.notExists(journal)) return;
        boolean wasOverwritten = hasOverwrittenJournal;
        hasOverwrittenJournal = false;
        withJournal(channel -> {
            long size = channel.size();
            var block = ByteBuffer.allocate(ZEROS);
            var zeros = ByteBuffer.allocate(ZEROS);
            for (long at = 0; at < size; at += block.limit()) {
                if (channel.read(block.clear(), at) <= 0) throw new IOException("the journal has shrunk");
                boolean isClean = block.flip().equals(zeros.clear().limit(block.limit()));
                if (isClean && wasOverwritten) break;
                while (!isClean && zeros.hasRemaining()) channel.write(zeros, at + zeros.position());
            }
            if (size > 0) Platform.current().disk().force(channel, journal);
            channel.truncate(keptJournalBytes);
        });
        hasOverwrittenJournal = true;
    }

    private void withJournal(JournalChange change) throws IOException {
        execute("BEGIN IMMEDIATE"); // Without the write lock, it could be the journal of another program's transaction.
        try (var channel = FileChannel.open(journal, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            change.make(channel);
        } finally {
            execute("ROLLBACK");
        }
    }

    static void overwrite(FileChannel channel, Path file) throws IOException {
        long size = channel.size();
        while (channel.position() < size)
            channel.write(ByteBuffer.allocate((int) Math.min(ZEROS, size - channel.position())));
        if (size > 0) Platform.current().disk().force(channel, file);
    }

    private void execute(String sql, @Nullable Object... values) throws IOException {
        checkNotAborted();
        try {
            statements.once(sql, values);
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    private void checkNotAborted() throws IOException {
        if (abortedBy != null) throw new IOException(abortedBy.getMessage(), abortedBy);
    }

    private void rollBack() {
        scrubber.onRollback();
        try {
            execute("ROLLBACK");
        } catch (IOException _) {
            // SQLite has done it already.
        }
    }

    private boolean isDamage(SQLException failure) throws IOException {
        int code = failure.getErrorCode();
        return SIGNS_OF_DAMAGE.contains(code)
                || (code == SQLiteErrorCode.SQLITE_READONLY.code && hasUnknownWriteVersion());
    }

    /**
     * SQLite takes such a file for one that is read-only, so none has a transaction open. Never ask during one: closing
     * any descriptor of a file releases the process's locks on it.
     */
    private boolean hasUnknownWriteVersion() throws IOException {
        try (var header = Files.newInputStream(file)) {
            header.skipNBytes(WRITE_VERSION_AT);
            return header.read() > LAST_WRITE_VERSION;
        }
    }

    private IOException failure(Exception cause) throws IOException {
        boolean isDamage = !(cause instanceof SQLException e) || isDamage(e);
        IOException failure = isDamage ? new Damaged(cause.getMessage()) : new IOException(cause.getMessage());
        failure.initCause(cause);
        if (inTransaction && !isDamage) abortedBy = failure;
        return failure;
    }
}
