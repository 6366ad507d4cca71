package org.hollowmere.chat;

import java.io.IOException;
import java.nio.file.Path;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.sql.Database;

/** Keeps mail from filling the disk, and keeps erasing possible on one that is full. Erasing needs room too, for its journal. */
record DiskRoom(Database database, Path folder) {
    static final String FULL = "The disk is nearly full, so some mail waits at your hosts."
            + " /delete or /forget something, or make other room, and then start the chat again.";

    /** A short text takes no more. */
    static final int SHORT_BYTES = 4 << 10;

    /** Enough for erasing the longest part that any version has sent. */
    private static final int KEPT_JOURNAL_BYTES = 384 << 10;

    private static final int LEAST_STEP_BYTES = 128 << 10;

    /** Long messages leave more, so that short ones can still be read. */
    private static final int RESERVE_BYTES = 128 << 10;

    private static final int RESERVE_FOR_SHORT_ONES = 512 << 10;

    static boolean fits(int messageBytes, long room) {
        return room - messageBytes >= RESERVE_BYTES + (messageBytes > SHORT_BYTES ? RESERVE_FOR_SHORT_ONES : 0);
    }

    void keepJournal() {
        try {
            database.keepJournal(KEPT_JOURNAL_BYTES);
        } catch (IOException _) {
            // The disk is full already. The journal keeps what it could get.
        }
    }

    /** With the pages that erasing has freed within the file. */
    long measure() throws IOException {
        return freeSpace() + database.number("PRAGMA freelist_count") * database.number("PRAGMA page_size");
    }

    /** How much one transaction may erase. */
    long step() throws IOException {
        return Math.max(LEAST_STEP_BYTES, freeSpace() / 4);
    }

    private long freeSpace() throws IOException {
        return Platform.current().disk().freeSpace(folder);
    }
}
