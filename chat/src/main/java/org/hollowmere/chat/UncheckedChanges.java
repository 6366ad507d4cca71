package org.hollowmere.chat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.hollowmere.store.sql.Database;

/**
 * Our changes of members that may have crossed somebody else's: a list that adds a newcomer, and a leaving. Whoever has stored one
 * then reads all their mail. So, as in Dekker's algorithm, the founder or the leaver finds the other's, and tells the newcomer.
 */
record UncheckedChanges(Database database) {
    /** Erasing the message gives the check up. */
    private static final String SELECT = "SELECT id FROM unchecked_change JOIN message USING (id) ";

    void add(History.Message change) throws IOException {
        database.update("INSERT INTO unchecked_change VALUES (?)", change.id());
    }

    /** The id of the newest message. */
    Optional<Long> of(Contact group) throws IOException {
        return database.first(SELECT + "WHERE contact = ? ORDER BY id DESC", row -> row.getLong(1), group.id());
    }

    /** Those that are stored for everyone, so that the reading can begin. */
    List<Long> due() throws IOException {
        return database.query(
                SELECT + "WHERE NOT EXISTS (SELECT 1 FROM delivery WHERE message = id AND state = 'WAITING')",
                row -> row.getLong(1));
    }

    void onChecked(List<Long> changes) throws IOException {
        for (long change : changes) database.update("DELETE FROM unchecked_change WHERE id = ?", change);
        database.update("DELETE FROM unchecked_change WHERE id NOT IN (" + SELECT + ")");
    }
}
