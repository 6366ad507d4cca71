package org.hollowmere.node.sqlite;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Zeroes the copies of rows that {@code PRAGMA secure_delete} misses. When SQLite rebalances a b-tree, it leaves the old
 * bytes of the rows that it moved in a page's unallocated space. When it rolls back, it leaves the new rows in the free
 * pages that it had taken. Deleting such a row later erases only the live copy.
 *
 * <p>It writes only bytes that SQLite never reads, so a crash at any point loses nothing. The first scrub reads the
 * whole file, and later ones only the pages that have changed. For that it must hear of every transaction.
 *
 * <p>On the way it notes each page's checksum, since SQLite has none, and in changing a damaged page can overwrite rows
 * that are intact.
 */
public final class Scrubber {
    /** The first page has only the file's header and the schema. */
    private static final int FIRST_PAGE_OF_ROWS = 2;

    private final Connection database;
    private final Path file;
    private final Path journal;

    /** The journal names the pages that were in use. Those that were free, or not yet there, show by comparison. */
    private final BitSet journaled = new BitSet();

    private BitSet freeAtLastScrub = new BitSet();
    private int pagesAtLastScrub;
    private String dataVersion = "";
    private boolean rolledBack;

    /** By page, as of the last scrub. */
    private int[] checksums = {};

    public Scrubber(Connection database, Path file) {
        this.database = database;
        this.file = file;
        journal = RollbackJournal.of(file);
    }

    /** After a transaction's last change. */
    public void beforeCommit() {
        try {
            RollbackJournal.forEachPage(journal, (_, page) -> journaled.set(page));
        } catch (IOException _) {
            pagesAtLastScrub = 0;
        }
    }

    /**
     * Whether the open transaction has changed a page that the disk had damaged since the last scrub. Ask before {@link
     * #beforeCommit}. It can tell only if nothing has been committed since that scrub.
     */
    public boolean hasChangedDamagedPage() throws IOException, SQLException {
        boolean anotherHasWritten = !ask("PRAGMA data_version").equals(dataVersion);
        if (anotherHasWritten || !journaled.isEmpty()) return false;
        var damaged = new BitSet();
        RollbackJournal.forEachPage(journal, (bytes, page) -> {
            boolean isKnown = page <= pagesAtLastScrub && !freeAtLastScrub.get(page);
            if (isKnown && PageFile.checksum(page, bytes) != checksums[page]) damaged.set(page);
        });
        return !damaged.isEmpty();
    }

    public void onRollback() {
        rolledBack = true;
    }

    /** Between transactions. When it returns, the zeros are synced. If it fails, the next scrub does its work. */
    public void scrub() throws IOException, SQLException {
        if (Files.notExists(file)) throw new NoSuchFileException(file.toString()); // Opening would create it.
        // Closed last, since closing any descriptor of a file releases the process's locks on it.
        try (var raw = new RandomAccessFile(file.toFile(), "rw")) {
            execute("BEGIN IMMEDIATE"); // Keeps other writers out, and undoes what a crash left half done.
            try {
                scrub(new PageFile(raw), raw.getFD()::sync);
            } finally {
                execute("ROLLBACK");
                execute("PRAGMA shrink_memory"); // Or SQLite would write the copies back from its cache.
            }
        }
    }

    private void scrub(PageFile pages, PageFile.Sync sync) throws IOException, SQLException {
        String version = ask("PRAGMA data_version");
        if (!version.equals(dataVersion)) pagesAtLastScrub = 0; // Another connection has written.
        BitSet free = pages.freePages();
        BitSet changed = changedPages(pages.count(), free);
        journaled.or(changed); // If this scrub fails, their checksums are out of date.

        if (checksums.length <= pages.count()) checksums = Arrays.copyOf(checksums, 2 * pages.count());
        if (changed.get(1)) checksums[1] = pages.checksum(1);
        var leftByRollback = new BitSet();
        for (int page = changed.nextSetBit(FIRST_PAGE_OF_ROWS); page > 0; page = changed.nextSetBit(page + 1)) {
            if (!free.get(page)) pages.zeroUnallocatedSpace(page);
            else if (!pages.isBlank(page)) leftByRollback.set(page);
            checksums[page] = pages.checksum(page);
        }
        // A damaged free list may name pages that are in use.
        if (!leftByRollback.isEmpty() && ask("PRAGMA quick_check(1)").equals("ok")) {
            for (int page : leftByRollback.stream().toArray()) pages.zero(page);
        }
        pages.sync(sync);

        journaled.clear();
        freeAtLastScrub = free;
        pagesAtLastScrub = pages.count();
        dataVersion = version;
        rolledBack = false;
    }

    private BitSet changedPages(int count, BitSet free) {
        var changed = (BitSet) freeAtLastScrub.clone();
        if (!rolledBack) changed.andNot(free);
        changed.or(journaled);
        changed.set(Math.min(pagesAtLastScrub, count) + 1, count + 1);
        return changed.get(0, count + 1);
    }

    private void execute(String command) throws SQLException {
        try (Statement statement = database.createStatement()) {
            statement.execute(command);
        }
    }

    private String ask(String query) throws SQLException {
        try (Statement statement = database.createStatement();
                ResultSet row = statement.executeQuery(query)) {
            row.next();
            return row.getString(1);
        }
    }
}
