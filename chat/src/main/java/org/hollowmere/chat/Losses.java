package org.hollowmere.chat;

import java.io.IOException;
import java.time.InstantSource;
import org.hollowmere.store.sql.Database;

/**
 * Finds out that a message has expired unread. A router knows that only within a stream, and each run of a sender's chat has its
 * own. So each post names the last that its sender has stored, and this keeps the ranges of numbers that have come, whatever
 * became of them here.
 */
record Losses(Database database, InstantSource clock) {
    /** For each person. They fit in what a contact counts for. */
    private static final int MAX_RANGES = 16;

    /** Until its date it may yet come, since streams have no order among them. */
    Gap before(Post post, Contact sender) throws IOException {
        long stored = post.lastStored().number();
        if (stored == post.number() || !post.lastStored().hasExpired(clock.instant())) return Gap.NONE;
        long heardUpTo =
                database.number("SELECT max(last) FROM heard WHERE person = ? AND first <= ?", sender.id(), stored);
        if (heardUpTo >= stored) return Gap.NONE;
        boolean mayBeForgotten = heardUpTo == 0 && database.number("SELECT count(*) FROM has_forgotten") > 0;
        return mayBeForgotten ? Gap.LOST_OR_FORGOTTEN : Gap.LOST;
    }

    /** Whether it is a part of a file whose first part has expired. */
    boolean isWithin(Post post) {
        return post.part() > 0
                && post.lastStored().number() == post.number()
                && post.lastStored().hasExpired(clock.instant());
    }

    /** @param isLossTold whether the reader is told of a loss before it, which then stands for all before it */
    void onArrived(Post post, Contact sender, boolean isLossTold) throws IOException {
        long number = post.number();
        boolean isLastPart = post.part() + 1 == post.parts();
        if (number == Post.NO_NUMBER || !(isLastPart || isLossTold)) return;
        add(
                sender.id(),
                isLossTold ? Math.max(1, number - Post.SEQUENCE_SPAN) : number,
                isLastPart ? number : number - 1);
    }

    void forget(Contact person) throws IOException {
        database.update("DELETE FROM heard WHERE person = ?", person.id());
        database.update("INSERT OR IGNORE INTO has_forgotten VALUES (1)");
    }

    private void add(long person, long first, long last) throws IOException {
        String touching = "FROM heard WHERE person = ?1 AND last >= ?2 - 1 AND first <= ?3 + 1";
        long from = database.number("SELECT min(?2, coalesce(min(first), ?2)) " + touching, person, first, last);
        long to = database.number("SELECT max(?3, coalesce(max(last), ?3)) " + touching, person, first, last);
        database.update("DELETE " + touching, person, first, last);
        database.update("INSERT INTO heard VALUES (?, ?, ?)", person, from, to);
        database.update(
                "DELETE FROM heard WHERE rowid IN"
                        + " (SELECT rowid FROM heard WHERE person = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)",
                person,
                MAX_RANGES);
    }
}
