package org.hollowmere.chat;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/** Hashes of what late or repeated mail must not bring back. Each covers a random id, so it names nobody by itself. */
record Tombstones(Database database, Columns columns, InstantSource clock) {
    /** Longer than any mail waits at its hosts. */
    private static final int KEPT_DAYS = 32;

    private static final long NO_CONTACT = 0;

    static byte[] ofMessage(String sender, String post) {
        return hash("chat message", sender, post);
    }

    static byte[] ofInvitation(String group, String member, long invitation) {
        return hash("chat invitation", group, member, Long.toString(invitation));
    }

    static byte[] ofList(String group, long list) {
        return hash("chat list", group, Long.toString(list));
    }

    static byte[] ofDelivery(long person, String post) {
        return hash("chat delivery", Long.toString(person), post);
    }

    /** Of a message of ours, by which a receipt may name a range of others. */
    void addNumber(byte[] hash, long number) throws IOException {
        database.update(
                "REPLACE INTO tombstone VALUES (?, ?, ?, ?)",
                columns.hash(hash),
                NO_CONTACT,
                today() + KEPT_DAYS,
                number);
    }

    long numberOf(byte[] hash) throws IOException {
        return database.number("SELECT number FROM tombstone WHERE hash = ?", (Object) columns.hash(hash));
    }

    boolean has(byte[] hash) throws IOException {
        return database.number("SELECT 1 FROM tombstone WHERE hash = ?", (Object) columns.hash(hash)) == 1;
    }

    void add(byte[] hash) throws IOException {
        add(hash, NO_CONTACT);
    }

    /** It is also kept for as long as that contact is. */
    void add(byte[] hash, long contact) throws IOException {
        database.update(
                "REPLACE INTO tombstone VALUES (?, ?, ?, NULL)", columns.hash(hash), contact, today() + KEPT_DAYS);
    }

    void keepNewest(long contact, int count) throws IOException {
        database.update(
                "DELETE FROM tombstone WHERE rowid IN"
                        + " (SELECT rowid FROM tombstone WHERE contact = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)",
                contact,
                count);
    }

    void expire() throws IOException {
        String expired = "FROM tombstone WHERE last_day < ? AND contact NOT IN (SELECT id FROM contact)";
        if (database.number("SELECT count(*) " + expired, today()) > 0) database.update("DELETE " + expired, today());
    }

    private long today() {
        return Duration.ofMillis(clock.millis()).toDays();
    }

    private static byte[] hash(String label, String... fields) {
        return Suite.hash(label, Encoding.bytesOf(out -> {
            for (String field : fields) Encoding.writeText(out, field);
        }));
    }
}
