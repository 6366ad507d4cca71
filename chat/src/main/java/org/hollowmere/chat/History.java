package org.hollowmere.chat;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.sql.Database;

/** The messages that were written or received here, with their files. */
record History(Database database, Columns columns, InstantSource clock, Tombstones tombstones) {
    /** The sender of our own messages. */
    static final long SELF = 0;

    /** As {@code unread}: a program has been given it in this run, and has yet to acknowledge it. */
    private static final int GIVEN = 2;

    private static final String SELECT =
            "SELECT id, contact, sender, post, kind, group_key, text, parts, time, whole, follows_gap, number FROM message ";

    /** A message that came late has the place of the next that its sender wrote. */
    private static final String PLACE = "coalesce(place, id)";

    private static final String WRITTEN_LATER =
            "FROM message WHERE sender = ?1 AND ?2 > 0 AND number BETWEEN ?2 + 1 AND ?2 + " + Post.SEQUENCE_SPAN + " ";

    /**
     * @param contact the person or group under which it is filed
     * @param time when it was written here, or arrived here
     */
    record Message(
            long id,
            long contact,
            long sender,
            String post,
            Post.Kind kind,
            String group,
            String text,
            int parts,
            Instant time,
            boolean whole,
            Gap gap,
            long number) {}

    Optional<Message> get(long id) throws IOException {
        return database.first(SELECT + "WHERE id = ?", this::read, id);
    }

    Optional<Message> find(long sender, String post) throws IOException {
        return database.first(SELECT + "WHERE sender = ? AND post = ?", this::read, sender, columns.name(post));
    }

    /** The oldest first. */
    List<Message> last(Contact contact, long count) throws IOException {
        return database.query(
                        SELECT + "WHERE contact = ? ORDER BY " + PLACE + " DESC, number DESC LIMIT ?",
                        this::read,
                        contact.id(),
                        count)
                .reversed();
    }

    List<Message> unread(int limit) throws IOException {
        return database.query(
                SELECT + "WHERE unread AND unread != " + GIVEN + " ORDER BY " + PLACE + ", number LIMIT ?",
                this::read,
                limit);
    }

    void markRead(Message message) throws IOException {
        database.update("UPDATE message SET unread = 0 WHERE id = ?", message.id);
    }

    void markGiven(Message message) throws IOException {
        database.update("UPDATE message SET unread = ? WHERE id = ?", GIVEN, message.id);
    }

    void acknowledge(long id) throws IOException {
        database.update("UPDATE message SET unread = 0 WHERE id = ? AND unread = ?", id, GIVEN);
    }

    /** At the start of a run. */
    void giveAgain() throws IOException {
        String given = "unread AND unread = " + GIVEN;
        if (database.number("SELECT count(*) FROM message WHERE " + given) > 0)
            database.update("UPDATE message SET unread = 1 WHERE " + given);
    }

    /** Our changes to a group's members that some recipient's hosts may lack. */
    List<Message> unconfirmedChanges(Contact group) throws IOException {
        return database.query(
                SELECT
                        + "WHERE contact = ? AND kind IN (?, ?) AND id IN (SELECT message FROM delivery WHERE state = 'WAITING')",
                this::read,
                group.id(),
                Post.Kind.MEMBERS.ordinal(),
                Post.Kind.LEAVE.ordinal());
    }

    /** A part that is here already changes nothing. */
    Message add(Contact contact, long sender, Post post) throws IOException {
        if (find(sender, post.id()).isEmpty()) {
            database.update(
                    "INSERT INTO message (contact, sender, post, kind, group_key, text, parts, time, number)"
                            + " VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
                    contact.id(),
                    sender,
                    columns.name(post.id()),
                    post.kind().ordinal(),
                    columns.name(post.group()),
                    columns.text(post.text()),
                    post.parts(),
                    clock.millis(),
                    post.number());
        }
        Message message = find(sender, post.id()).orElseThrow();
        if (hasPart(message, post.part())) return message;
        database.update("INSERT INTO part VALUES (?, ?, ?)", message.id, post.part(), columns.data(post.data()));
        if (partsOf(message) == message.parts)
            database.update("UPDATE message SET whole = 1, unread = ? WHERE id = ?", sender != SELF, message.id);
        else if (post.part() + 1 == message.parts) // Earlier parts have expired, and nothing else would say so.
        database.update("UPDATE message SET unread = 1 WHERE id = ?", message.id);
        return get(message.id).orElseThrow();
    }

    /** Streams have no order among them, and each run of a sender's chat has its own. */
    void putBeforeLaterOnes(Message message) throws IOException {
        long place = database.number(
                "SELECT " + PLACE + " " + WRITTEN_LATER + "ORDER BY number LIMIT 1", message.sender, message.number);
        if (place != 0) database.update("UPDATE message SET place = ? WHERE id = ?", place, message.id);
    }

    boolean hasLaterThan(Post post, Contact sender) throws IOException {
        return database.number("SELECT 1 " + WRITTEN_LATER + "LIMIT 1", sender.id(), post.number()) == 1;
    }

    /** The message that has overtaken it, if that has been shown. */
    Optional<Long> shownOutOfTurn(Message late) throws IOException {
        return database.first(
                "SELECT id FROM message WHERE whole AND unread != 1 AND id = (SELECT place FROM message WHERE id = ?)",
                row -> row.getLong(1),
                late.id);
    }

    void markGapBefore(Contact sender, Post post, Gap gap) throws IOException {
        database.update(
                "UPDATE message SET follows_gap = ?, unread = 1 WHERE sender = ? AND post = ? AND NOT follows_gap",
                gap.ordinal(),
                sender.id(),
                columns.name(post.id()));
    }

    /** How many have been taken out of its list of members, since they were forgotten. */
    long forgottenIn(Message message) throws IOException {
        return database.number("SELECT forgotten FROM message WHERE id = ?", message.id);
    }

    long partsOf(Message message) throws IOException {
        return database.number("SELECT count(*) FROM part WHERE message = ?", message.id);
    }

    boolean hasPart(Message message, int number) throws IOException {
        return database.number("SELECT 1 FROM part WHERE message = ? AND number = ?", message.id, number) == 1;
    }

    long sizeOf(Message message) throws IOException {
        return database.number(
                "SELECT sum(length(data) - ?) FROM part WHERE message = ?", columns.overhead(), message.id);
    }

    byte[] part(Message message, int number) throws IOException {
        return database.first(
                        "SELECT data FROM part WHERE message = ? AND number = ?",
                        row -> columns.readData(row, 1),
                        message.id,
                        number)
                .orElseThrow(() -> new Database.Damaged("a part of a message is missing"));
    }

    /** What a member wrote to a group before the founder's word of that member came. */
    void moveTo(Contact group, Contact member) throws IOException {
        database.update(
                "UPDATE message SET contact = ? WHERE contact = ? AND group_key = ?",
                group.id(),
                member.id(),
                columns.name(group.key()));
    }

    /** Its parts stay, for the {@link Eraser}. */
    void erase(Message message) throws IOException {
        for (Outbox.Delivery delivery : new Outbox(database, columns, clock, tombstones).of(message))
            tombstones.addNumber(Tombstones.ofDelivery(delivery.person(), message.post), delivery.number());
        eraseWhere("id = ?", message.id);
    }

    /** The same, for that contact's messages up to the one with the id {@code last}. */
    void eraseUpTo(Contact contact, long last) throws IOException {
        eraseWhere("contact = ? AND id <= ?", contact.id(), last);
    }

    private void eraseWhere(String condition, Object... values) throws IOException {
        String chosen = "FROM message WHERE " + condition;
        List<byte[]> erased = database.query(
                "SELECT (SELECT key FROM contact WHERE contact.id = sender), post " + chosen + " AND sender != " + SELF,
                row -> Tombstones.ofMessage(columns.readText(row, 1), columns.readText(row, 2)),
                values);
        database.update("DELETE FROM delivery WHERE message IN (SELECT id " + chosen + ")", values);
        database.update("DELETE " + chosen, values);
        // Last, so that they take the pages that have been freed.
        for (byte[] hash : erased) tombstones.add(hash);
    }

    private Message read(ResultSet row) throws SQLException, Malformed {
        return new Message(
                row.getLong(1),
                row.getLong(2),
                row.getLong(3),
                columns.readText(row, 4),
                Post.Kind.values()[row.getInt(5)],
                columns.readText(row, 6),
                columns.readText(row, 7),
                row.getInt(8),
                Instant.ofEpochMilli(row.getLong(9)),
                row.getBoolean(10),
                Gap.values()[row.getInt(11)],
                row.getLong(12));
    }
}
