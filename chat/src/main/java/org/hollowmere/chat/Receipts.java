package org.hollowmere.chat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.hollowmere.store.sql.Database;

/**
 * The latest ranges of each person's messages that have come whole, which our next post tells them, as TCP's selective
 * acknowledgements do. What was discarded, has expired or is unfinished is in none.
 */
record Receipts(Database database, Columns columns) {
    private record Range(long row, long first, long last, String post, long previous) {}

    List<Post.Seen> owedTo(Contact person) throws IOException {
        return database.query(
                "SELECT post, last - first + 1 FROM seen WHERE person = ? ORDER BY changed DESC",
                row -> new Post.Seen(columns.readText(row, 1), row.getLong(2)),
                person.id());
    }

    /** A new message has such a number only if its sender's file has been restored from a backup. */
    boolean covers(Contact person, long number) throws IOException {
        return find(person, "? BETWEEN first AND last", number).isPresent();
    }

    void add(Contact person, Post post) throws IOException {
        long number = post.number();
        boolean isNumbered = number != Post.NO_NUMBER;
        Optional<Range> before = isNumbered
                ? find(person, "last = ?", number - 1).filter(range -> Post.tagOf(range.post) == post.previous())
                : Optional.empty();
        Optional<Range> after = isNumbered
                ? find(person, "first = ?", number + 1).filter(range -> range.previous == Post.tagOf(post.id()))
                : Optional.empty();
        if (before.isPresent() && after.isPresent())
            database.update("DELETE FROM seen WHERE rowid = ?", after.get().row);
        Optional<Long> oldest = database.first(
                "SELECT rowid FROM seen WHERE person = ? ORDER BY changed DESC LIMIT 1 OFFSET ?",
                row -> row.getLong(1),
                person.id(),
                Post.MAX_SEEN - 1);
        database.update(
                "REPLACE INTO seen (rowid, person, first, last, post, previous, changed)"
                        + " SELECT ?1, ?2, ?3, ?4, ?5, ?6, coalesce(max(changed), 0) + 1 FROM seen WHERE person = ?2",
                before.or(() -> after).map(Range::row).or(() -> oldest).orElse(null),
                person.id(),
                before.map(Range::first).orElse(number),
                after.map(Range::last).orElse(number),
                columns.name(after.map(Range::post).orElse(post.id())),
                columns.id(before.map(Range::previous).orElse(post.previous())));
    }

    void forget(Contact person) throws IOException {
        database.update("DELETE FROM seen WHERE person = ?", person.id());
    }

    private Optional<Range> find(Contact person, String condition, long number) throws IOException {
        return database.first(
                "SELECT rowid, first, last, post, previous FROM seen WHERE person = ? AND " + condition
                        + " ORDER BY changed DESC",
                row -> new Range(
                        row.getLong(1),
                        row.getLong(2),
                        row.getLong(3),
                        columns.readText(row, 4),
                        columns.readId(row, 5)),
                person.id(),
                number);
    }
}
