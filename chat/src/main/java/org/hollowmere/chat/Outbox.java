package org.hollowmere.chat;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.hollowmere.chat.Columns.Direction;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.sql.Database;

/** How far each of our messages has come, for each of its recipients. */
record Outbox(Database database, Columns columns, InstantSource clock, Tombstones tombstones) {
    private static final String SELECT =
            "SELECT message, person, state, parts_stored, until, number, previous FROM delivery ";

    enum State {
        WAITING,
        /** On two of the recipient's hosts. */
        STORED,
        /** In the recipient's history. */
        RECEIVED
    }

    /** {@code until} is when the first part expires. */
    record Delivery(
            long message, long person, State state, int partsStored, Instant until, long number, long previous) {}

    /** Numbers begin at random, so that those of another machine with our keys do not meet them. */
    void add(History.Message message, Contact person) throws IOException {
        long last = database.number("SELECT last_number FROM contact WHERE id = ?", person.id());
        long number = last != Post.NO_NUMBER
                ? last + 1
                : columns.storedNumber(
                        1 + Platform.current().random().nextLong(Post.MAX_NUMBER / 2), Direction.SENT, person.key());
        long previous = database.first(
                        "SELECT last_tag FROM contact WHERE id = ?", row -> columns.readId(row, 1), person.id())
                .orElseThrow();
        database.update(
                "INSERT INTO delivery (message, person, number, previous) VALUES (?, ?, ?, ?)",
                message.id(),
                person.id(),
                number,
                columns.previousTag(previous, number));
        database.update(
                "UPDATE contact SET last_number = ?, last_tag = ? WHERE id = ?",
                number,
                columns.id(Post.tagOf(message.post())),
                person.id());
    }

    List<Delivery> of(History.Message message) throws IOException {
        return database.query(SELECT + "WHERE message = ?", this::read, message.id());
    }

    List<Long> waitingPeople() throws IOException {
        return database.query("SELECT DISTINCT person FROM delivery WHERE state = 'WAITING'", row -> row.getLong(1));
    }

    List<Long> waitingMessages() throws IOException {
        return database.query(
                "SELECT DISTINCT message FROM delivery WHERE state = 'WAITING' ORDER BY message",
                row -> row.getLong(1));
    }

    /** Of that message, and of our later ones to the group. */
    List<Long> recipientsSince(long message, Contact group) throws IOException {
        return database.query(
                "SELECT DISTINCT person FROM delivery WHERE message IN (SELECT id FROM message WHERE contact = ? AND id >= ?)",
                row -> row.getLong(1),
                group.id(),
                message);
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
                this::read,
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
        // The delivery's own row goes if the message is erased.
        database.update(
                "UPDATE contact SET (stored_number, stored_until) = (SELECT number, until FROM delivery WHERE message = ?1 AND person = ?2)"
                        + " WHERE id = ?2 AND EXISTS (SELECT 1 FROM delivery WHERE message = ?1 AND person = ?2 AND state != 'RECEIVED')",
                message.id(),
                person);
    }

    /** The last message of which their hosts have stored a part, unless they are known to have received it. */
    Post.Stored lastStoredFor(Contact person) throws IOException {
        return database.first(
                        "SELECT stored_number, stored_until FROM contact WHERE id = ? AND stored_until IS NOT NULL",
                        row -> new Post.Stored(row.getLong(1), row.getLong(2)),
                        person.id())
                .orElse(Post.Stored.NONE);
    }

    /** Whether the parts that are stored for that person have expired, while the one that lasts until then was on its way. */
    boolean hasOutlivedItsStart(History.Message message, long person, Instant until) throws IOException {
        Optional<Delivery> begun = firstWaiting(person, message.id()).filter(it -> it.message == message.id());
        return begun.isPresent()
                && begun.get().partsStored > 0
                && isAboutToPass(begun.get().until)
                && !isAboutToPass(until);
    }

    private boolean isAboutToPass(Instant date) {
        return !date.isAfter(clock.instant().plus(Duration.ofDays(1)));
    }

    /** The part with which to go on. It is the first again if that has expired, or is about to. */
    int resume(Delivery delivery) throws IOException {
        if (delivery.partsStored == 0 || !isAboutToPass(delivery.until)) return delivery.partsStored;
        database.update(
                "UPDATE delivery SET parts_stored = 0, until = NULL WHERE message = ? AND person = ?",
                delivery.message,
                delivery.person);
        return 0;
    }

    void markReceived(Post.Seen seen, Contact person) throws IOException {
        Optional<Delivery> last = database.first(
                SELECT + "WHERE person = ? AND message = (SELECT id FROM message WHERE sender = ? AND post = ?)",
                this::read,
                person.id(),
                History.SELF,
                columns.name(seen.last()));
        String mark = "UPDATE delivery SET state = 'RECEIVED' WHERE state != 'RECEIVED' AND person = ? AND ";
        long number = last.isPresent()
                ? last.get().number
                : tombstones.numberOf(Tombstones.ofDelivery(person.id(), seen.last()));
        if (number != Post.NO_NUMBER) {
            long first = number - seen.count() + 1;
            database.update(mark + "number BETWEEN ? AND ?", person.id(), first, number);
            database.update(
                    "UPDATE contact SET stored_until = NULL WHERE id = ? AND stored_number BETWEEN ? AND ?",
                    person.id(),
                    first,
                    number);
        } else if (last.isPresent()) {
            database.update(mark + "message = ?", person.id(), last.get().message);
        }
    }

    private Delivery read(ResultSet row) throws SQLException, Malformed {
        return new Delivery(
                row.getLong(1),
                row.getLong(2),
                State.valueOf(row.getString(3)),
                row.getInt(4),
                Instant.ofEpochMilli(row.getLong(5)),
                row.getLong(6),
                columns.readPreviousTag(row, 7, row.getLong(6)));
    }
}
