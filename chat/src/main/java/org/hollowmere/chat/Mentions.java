package org.hollowmere.chat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hollowmere.chat.MemberList.Member;
import org.hollowmere.store.sql.Database;

/** The places beside the address book that name a person: lists of members, leavings that were passed on, and groups' keys. */
record Mentions(Database database, Columns columns, AddressBook book, DiskRoom room) {
    /** The pages that rewriting one list can change. */
    private static final int BYTES_PER_MESSAGE = 32 << 10;

    @FunctionalInterface
    private interface Change {
        void make(long message) throws IOException;
    }

    /** In the place of an address. */
    private static final String FORGOTTEN = "forgotten";

    /** Whether they have founded a group that is here, or the word of their leaving has yet to be passed on. */
    boolean need(Contact person) throws IOException {
        if (book.all().stream().anyMatch(it -> Contact.isFounder(person.key(), it.key()))) return true;
        return database.query(
                        "SELECT data FROM part WHERE message IN (SELECT id FROM message WHERE kind = ?"
                                + " AND id IN (SELECT message FROM delivery WHERE state = 'WAITING'))",
                        row -> Leave.parse(columns.readData(row, 1)).member(),
                        Post.Kind.LEAVE.ordinal())
                .contains(person.key());
    }

    /** In the transaction that takes someone out of the address book. */
    void markDue() throws IOException {
        database.update("INSERT INTO mentions_due VALUES (1)");
    }

    /** Takes everyone out who is not in the address book, in steps that a full disk has room for. The next opening finishes it. */
    void eraseUnknownIfDue() throws IOException {
        if (database.number("SELECT count(*) FROM mentions_due") == 0) return;
        var known = new HashSet<>(List.of(FORGOTTEN));
        book.ownCard().ifPresent(own -> known.add(own.address()));
        for (Contact contact : book.all()) known.add(contact.isGroup() ? contact.founder() : contact.key());
        inSteps(messagesOf(Post.Kind.MEMBERS), message -> eraseFromList(message, known));
        inSteps(messagesOf(Post.Kind.TEXT), message -> eraseFromList(message, known));
        inSteps(messagesOf(Post.Kind.LEAVE), message -> eraseFromLeaving(message, known));
        for (String key : database.query("SELECT DISTINCT group_key FROM message", row -> columns.readText(row, 1))) {
            if (!key.contains("/") || known.contains(key.substring(0, key.indexOf('/')))) continue;
            inSteps(
                    database.query(
                            "SELECT id FROM message WHERE group_key = ?", row -> row.getLong(1), columns.name(key)),
                    message -> database.update(
                            "UPDATE message SET group_key = ? WHERE id = ?", columns.name(FORGOTTEN + "/"), message));
        }
        database.update("DELETE FROM mentions_due");
    }

    private void inSteps(List<Long> messages, Change change) throws IOException {
        for (int from = 0; from < messages.size(); ) {
            int count = (int) Math.min(messages.size() - from, room.step() / BYTES_PER_MESSAGE);
            List<Long> step = messages.subList(from, from + count);
            database.transaction(() -> {
                for (long message : step) change.make(message);
            });
            from += count;
        }
    }

    /** Those that have data. Among texts, these are a founder's own. */
    private List<Long> messagesOf(Post.Kind kind) throws IOException {
        return database.query(
                "SELECT id FROM message JOIN part ON part.message = id WHERE kind = ? AND length(data) > ?",
                row -> row.getLong(1),
                kind.ordinal(),
                columns.overhead());
    }

    /** One that is yet to be sent then lacks them too, as a later list does already. */
    private void eraseFromList(long message, Set<String> known) throws IOException {
        MemberList list = read(message, row -> MemberList.parse(columns.readData(row, 1)));
        var staying = new ArrayList<Member>(list.members());
        if (!staying.removeIf(member -> !known.contains(member.card().address()))) return;
        write(message, new MemberList(list.lineage(), staying).toBytes());
        database.update(
                "UPDATE message SET forgotten = forgotten + ? WHERE id = ?",
                list.members().size() - staying.size(),
                message);
    }

    private void eraseFromLeaving(long message, Set<String> known) throws IOException {
        Leave leave = read(message, row -> Leave.parse(columns.readData(row, 1)));
        boolean isWaiting =
                database.number("SELECT 1 FROM delivery WHERE message = ? AND state = 'WAITING'", message) == 1;
        if (leave.isPassedOn() && !isWaiting && !known.contains(leave.member()))
            write(message, new Leave(MemberList.NO_ID, MemberList.NO_ID, leave.isFinal(), FORGOTTEN).toBytes());
    }

    private <T> T read(long message, Database.Row<T> reader) throws IOException {
        return database.first("SELECT data FROM part WHERE message = ?", reader, message)
                .orElseThrow();
    }

    private void write(long message, byte[] data) throws IOException {
        database.update("UPDATE part SET data = ? WHERE message = ?", columns.data(data), message);
    }
}
