package org.hollowmere.daemon.chat;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.hollowmere.store.sql.Database;

/** How far each of our messages has come, for each of its recipients. */
record Outbox(Database database, InstantSource clock) {
    private static final String SELECT = "SELECT message, person, state, parts_stored, until FROM delivery ";

    enum State {
        WAITING,
        /** On two of the recipient's hosts. */
        STORED,
        /** In the recipient's history. */
        RECEIVED
    }

    /** {@code until} is when the first part expires. */
    record Delivery(long message, long person, State state, int partsStored, Instant until) {}

    void add(History.Message message, Contact person) throws IOException {
        database.update("INSERT INTO delivery (message, person) VALUES (?, ?)", message.id(), person.id());
    }

    List<Delivery> of(History.Message message) throws IOException {
        return database.query(SELECT + "WHERE message = ?", Outbox::read, message.id());
    }

    /** False if it has been erased. */
    boolean isStoredForAll(History.Message message) throws IOException {
        return database.number("SELECT min(state != 'WAITING') FROM delivery WHERE message = ?", message.id()) == 1;
    }

    List<Long> waitingPeople() throws IOException {
        return database.query("SELECT DISTINCT person FROM delivery WHERE state = 'WAITING'", row -> row.getLong(1));
    }

    long waitingMessages() throws IOException {
        return database.number("SELECT count(DISTINCT message) FROM delivery WHERE state = 'WAITING'");
    }

    long lastMessage() throws IOException {
        return database.number("SELECT max(message) FROM delivery");
    }

    boolean hasWaitingAfter(long message) throws IOException {
        return database.number("SELECT max(message) FROM delivery WHERE state = 'WAITING'") > message;
    }

    Optional<Delivery> firstWaiting(long person, long fromMessage) throws IOException {
        return database.first(
                SELECT + "WHERE state = 'WAITING' AND person = ? AND message >= ? ORDER BY message LIMIT 1",
                Outbox::read,
                person,
                fromMessage);
    }

    /** Receipts come in order, so the earlier parts are stored too. */
    void markStored(History.Message message, long person, int part, Instant until) throws IOException {
        database.update(
                "UPDATE delivery SET parts_stored = ?1, state = ?2, until = min(?3, coalesce(until, ?3))"
                        + " WHERE message = ?4 AND person = ?5 AND state = 'WAITING'",
                part + 1,
                (part + 1 == message.parts() ? State.STORED : State.WAITING).name(),
                until.toEpochMilli(),
                message.id(),
                person);
    }

    /** Mail is read in order, so they also have every earlier message that cannot have expired. */
    void markReceived(History.Message message, Contact person) throws IOException {
        if (of(message).stream().noneMatch(delivery -> delivery.person == person.id())) return;
        database.update(
                "UPDATE delivery SET state = 'RECEIVED' WHERE state IN ('WAITING', 'STORED') AND person = ?1"
                        + " AND (message = ?2 OR (message < ?2 AND state = 'STORED' AND until > ?3))",
                person.id(),
                message.id(),
                clock.millis());
    }

    private static Delivery read(ResultSet row) throws SQLException {
        return new Delivery(
                row.getLong(1),
                row.getLong(2),
                State.valueOf(row.getString(3)),
                row.getInt(4),
                Instant.ofEpochMilli(row.getLong(5)));
    }
}
