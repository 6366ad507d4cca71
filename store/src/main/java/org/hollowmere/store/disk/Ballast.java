package org.hollowmere.store.disk;

import java.io.IOException;
import org.hollowmere.store.sql.Database;

/**
 * Room that stays a database's own when other files fill its disk: rows of zeros, which are deleted as their pages are needed, and a
 * journal that keeps its blocks. On a file system that copies on write, it holds nothing.
 */
final class Ballast {
    /** For the erasure of the longest record, which copies all of it there. */
    private static final int JOURNAL_BYTES = 5 << 18;

    private static final int PIECE_BYTES = 64 << 10;

    /** The free pages that one transaction may take. */
    private static final int READY_BYTES = 6 * PIECE_BYTES;

    /** The rows are in the table of the label, behind its own two, so that the schema is the same with or without them. */
    private static final int FIRST_ROW = 2;

    @FunctionalInterface
    interface FreePages {
        long bytes() throws IOException;
    }

    private final Database database;
    private final long wantedPieces;
    private long pieces;
    private boolean keepsJournal;

    Ballast(Database database, long bytes) {
        this.database = database;
        wantedPieces = bytes / PIECE_BYTES;
    }

    void load() throws IOException {
        if (wantedPieces > 0) pieces = database.number("SELECT count(*) FROM label WHERE only >= ?", FIRST_ROW);
    }

    boolean keepsJournal() {
        return keepsJournal;
    }

    /** What records can take on a disk with no free block. */
    long room(long freePageBytes) {
        return keepsJournal ? pieces * PIECE_BYTES + freePageBytes - PIECE_BYTES : Long.MIN_VALUE / 2;
    }

    /**
     * Between transactions: takes room while the disk has some to spare, and gives it up while the disk is short. If that fails, the
     * next call tries again.
     */
    void adjust(boolean hasRoomToSpare, boolean isShort, FreePages freePages) throws Database.Damaged {
        if (wantedPieces == 0) return;
        try {
            if (!keepsJournal) database.keepJournal(JOURNAL_BYTES);
            keepsJournal = true;
            if (hasRoomToSpare && pieces < wantedPieces) {
                database.transaction(() -> {
                    for (long i = pieces; i < wantedPieces; i++)
                        database.update("REPLACE INTO label VALUES (?, zeroblob(?))", FIRST_ROW + i, PIECE_BYTES);
                });
                pieces = wantedPieces;
            }
            while (isShort && pieces > 0 && freePages.bytes() < READY_BYTES) {
                database.update("DELETE FROM label WHERE only = ?", FIRST_ROW + pieces - 1);
                pieces--;
            }
        } catch (Database.Damaged e) {
            throw e;
        } catch (IOException _) {
            // Whatever needs the room is refused, and says so.
        }
    }
}
