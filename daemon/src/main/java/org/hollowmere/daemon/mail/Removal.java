package org.hollowmere.daemon.mail;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.hollowmere.daemon.mail.MailStore.Ack;

/**
 * The deletion of the messages that a batch of acks names: all at once or, if the disk has no room for such a journal, in
 * steps. For the disk's thread, and of no use after a step has failed.
 */
final class Removal {
    /** What one step may put into the journal. */
    static final int STEP_BYTES = 256 << 10;
    /** The journal takes a whole page for a row, however short. */
    private static final int PAGE_BYTES = 4096;
    /**
     * Stopping at the first message that matches keeps a later stream's, if an application has reused a label. What the
     * index finds is compared with the row itself, since a damaged entry may name any message.
     */
    private static final String ACKNOWLEDGED = """
            FROM letters NOT INDEXED WHERE stream IN (?1, CAST(?1 AS BLOB)) AND seq <= ?2 AND id IN (
                SELECT id FROM letters WHERE stream IN (?1, CAST(?1 AS BLOB)) AND seq <= ?2 AND id <= ?3
                AND id <= coalesce((SELECT min(id) FROM letters WHERE stream IN (?1, CAST(?1 AS BLOB)) AND seq = ?2), ?3))""";

    private record Row(long id, long journalBytes) {}

    private final List<Ack> acks;
    private final long shownUpTo;
    /** What is left of the first ack that is not done. */
    private final Deque<Row> rows = new ArrayDeque<>();

    private int acksDone;
    private boolean inSteps;

    /** Messages after {@code shownUpTo} are kept, since no reader has seen them. */
    Removal(List<Ack> acks, long shownUpTo) {
        this.acks = List.copyOf(acks);
        this.shownUpTo = shownUpTo;
    }

    int acksDone() {
        return acksDone;
    }

    boolean isDone() {
        return acksDone == acks.size();
    }

    boolean isInSteps() {
        return inSteps;
    }

    /** Within a transaction. */
    void deleteAll(Connection database) throws SQLException {
        try (PreparedStatement delete = database.prepareStatement("DELETE " + ACKNOWLEDGED)) {
            for (Ack ack : acks) bind(delete, ack).executeUpdate();
        }
        acksDone = acks.size();
    }

    /** After {@link #deleteAll} has been rolled back. */
    void beginSteps() {
        acksDone = 0;
        inSteps = true;
    }

    /** Within a transaction. A step may hold many small acks, or a part of a large one. */
    void deleteStep(Connection database) throws SQLException {
        try (PreparedStatement select =
                        database.prepareStatement("SELECT id, length(data) " + ACKNOWLEDGED + " ORDER BY id");
                PreparedStatement delete = database.prepareStatement("DELETE FROM letters WHERE id = ?")) {
            for (long bytes = 0; !isDone(); acksDone++) {
                if (rows.isEmpty()) findRows(bind(select, acks.get(acksDone)));
                for (; !rows.isEmpty(); rows.removeFirst()) {
                    Row row = rows.getFirst();
                    if (bytes > 0 && bytes + row.journalBytes > STEP_BYTES) return;
                    bytes += row.journalBytes;
                    delete.setLong(1, row.id);
                    delete.executeUpdate();
                }
            }
        }
    }

    private void findRows(PreparedStatement select) throws SQLException {
        try (ResultSet row = select.executeQuery()) {
            while (row.next()) rows.add(new Row(row.getLong(1), row.getLong(2) + PAGE_BYTES));
        }
    }

    private PreparedStatement bind(PreparedStatement statement, Ack ack) throws SQLException {
        statement.setString(1, ack.stream());
        statement.setLong(2, ack.seq());
        statement.setLong(3, shownUpTo);
        return statement;
    }
}
