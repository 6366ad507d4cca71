package org.hollowmere.chat;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.text.Normalizer;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.sql.Database;

/** People and groups, by names that only their owner gives. Nobody can choose the name under which they are shown. */
record AddressBook(Database database, Columns columns) {
    private static final String STRANGER = "stranger-";
    private static final Pattern NAME = Pattern.compile("#?[\\p{L}\\p{Nd}][\\p{L}\\p{M}\\p{Nd}._-]{0,31}");
    private static final String SELECT = "SELECT id, key, name, card, blocked FROM contact ";
    private static final Pattern UNNAMED = Pattern.compile("#?" + STRANGER + "(\\d{1,18})");

    private static final String UNSOLICITED = "name IS NULL AND NOT solicited";

    /** No spelling of a valid name is longer. Normalising takes time in the square of the length. */
    private static final int LONGEST_SPELLING = 256;

    /** What a part of a file counts for, besides its content. */
    private static final int PART_ROW_BYTES = 64;

    /** What a contact or a message counts for, besides its content. */
    static final int ROW_BYTES = 4096;

    static boolean isUnnamed(Contact contact) {
        return contact.name().startsWith(STRANGER);
    }

    private static String normalise(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    }

    /** Normalised. Empty if it cannot be a name, or could pass for one that the chat gives. */
    static Optional<String> validName(String typed, boolean ofGroup) {
        if (typed.length() > LONGEST_SPELLING) return Optional.empty();
        return Optional.of(normalise(typed))
                .filter(name -> NAME.matcher(name).matches()
                        && name.startsWith("#") == ofGroup
                        && !name.startsWith(STRANGER, ofGroup ? 1 : 0)
                        && !name.equals("you"));
    }

    Optional<Card> ownCard() throws IOException {
        return database.first(
                "SELECT card, address FROM owner", row -> new Card(columns.readText(row, 1), columns.readText(row, 2)));
    }

    void setOwnCard(Card card) throws IOException {
        database.update(
                "REPLACE INTO owner (rowid, card, address) VALUES (1, ?, ?)",
                columns.name(card.drop()),
                columns.name(card.address()));
    }

    List<Contact> all() throws IOException {
        return byName(database.query(SELECT, this::read));
    }

    Contact get(long id) throws IOException {
        return database.first(SELECT + "WHERE id = ?", this::read, id)
                .orElseThrow(() -> new Database.Damaged("a contact is missing"));
    }

    Optional<Contact> named(String name) throws IOException {
        String wanted = normalise(name);
        Matcher unnamed = UNNAMED.matcher(wanted);
        if (!unnamed.matches()) return database.first(SELECT + "WHERE name = ?", this::read, columns.name(wanted));
        return database.first(SELECT + "WHERE id = ?", this::read, Long.valueOf(unnamed.group(1)))
                .filter(contact -> contact.name().equals(wanted));
    }

    Optional<Contact> withKey(String key) throws IOException {
        return database.first(SELECT + "WHERE key = ?", this::read, columns.name(key));
    }

    /** Whether the owner has neither named them, nor written to them. */
    boolean isUnsolicited(String address) throws IOException {
        return database.number(
                        "SELECT count(*) FROM contact WHERE key = ? AND NOT (" + UNSOLICITED + ")",
                        columns.name(address))
                == 0;
    }

    /** What all such people take in the file. */
    long unsolicitedBytes() throws IOException {
        return database.number(
                "WITH them AS (SELECT id FROM contact WHERE " + UNSOLICITED
                        + ") SELECT ?1 * (SELECT count(*) FROM them)"
                        + " + total(?1 + octet_length(text) + (SELECT total(?2 + length(data)) FROM part WHERE part.message = message.id))"
                        + " FROM message WHERE sender IN them",
                ROW_BYTES,
                PART_ROW_BYTES);
    }

    /** Adds it without a name, unless it is known. */
    Contact meet(String key) throws IOException {
        if (withKey(key).isEmpty()) database.update("INSERT INTO contact (key) VALUES (?)", columns.name(key));
        return withKey(key).orElseThrow();
    }

    void add(String name, Card card) throws IOException {
        database.transaction(() -> setCard(rename(meet(card.address()), name), card));
    }

    /** Under the wanted name, or with a number after it if that is taken. */
    Contact addGroup(String key, String wanted) throws IOException {
        String name = wanted;
        for (int number = 2; database.number("SELECT 1 FROM contact WHERE name = ?", columns.name(name)) == 1; number++)
            name = wanted + "-" + number;
        return rename(meet(key), name);
    }

    Contact rename(Contact contact, String name) throws IOException {
        database.update("UPDATE contact SET name = ? WHERE id = ?", columns.name(name), contact.id());
        return get(contact.id());
    }

    void setCard(Contact person, Card card) throws IOException {
        database.update("UPDATE contact SET card = ? WHERE id = ?", columns.name(card.drop()), person.id());
    }

    void setBlocked(Contact contact, boolean blocked) throws IOException {
        database.update("UPDATE contact SET blocked = ? WHERE id = ?", blocked, contact.id());
    }

    void markSolicited(Contact person) throws IOException {
        database.update("UPDATE contact SET solicited = 1 WHERE id = ?", person.id());
    }

    /** See {@link Groups#members}. */
    List<Contact> listedIn(Contact group) throws IOException {
        return byName(database.query(
                SELECT + "WHERE id IN (SELECT person FROM member WHERE of_group = ?)", this::read, group.id()));
    }

    /** Someone who is blocked, is in a group, has written to one or is otherwise needed, stays as a stranger. */
    void forget(Contact contact, boolean isNeeded) throws IOException {
        database.update("UPDATE contact SET name = NULL, solicited = 0 WHERE id = ?", contact.id());
        if (isNeeded) return;
        database.update(
                "DELETE FROM contact WHERE id = ?1 AND NOT blocked AND NOT EXISTS (SELECT 1 FROM member WHERE person = ?1)"
                        + " AND NOT EXISTS (SELECT 1 FROM message WHERE sender = ?1)"
                        + " AND NOT EXISTS (SELECT 1 FROM delivery WHERE person = ?1 AND state = 'WAITING')",
                contact.id());
        database.update("DELETE FROM delivery WHERE person = ?1 AND ?1 NOT IN (SELECT id FROM contact)", contact.id());
    }

    private static List<Contact> byName(List<Contact> contacts) {
        return contacts.stream().sorted(Comparator.comparing(Contact::name)).toList();
    }

    private Contact read(ResultSet row) throws SQLException, Malformed {
        long id = row.getLong(1);
        String key = columns.readText(row, 2);
        String name = columns.readTextOrNull(row, 3);
        String drop = columns.readTextOrNull(row, 4);
        return new Contact(
                id,
                key,
                name != null ? name : (key.contains("/") ? "#" : "") + STRANGER + id,
                drop == null ? null : new Card(drop, key),
                row.getBoolean(5));
    }
}
