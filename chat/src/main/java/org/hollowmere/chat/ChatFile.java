package org.hollowmere.chat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.store.LockFile;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.sql.VaultKey;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** One person's address book, history and outbox, in an SQLite file that one program has open at a time. {@link Columns} encrypts it. */
final class ChatFile implements Closeable {
    private static final int VERSION = 7;

    /** The first that could be encrypted. */
    private static final int VERSION_WITH_KEY = 4;

    private static final List<String> VERSION_1 = List.of(
            "CREATE TABLE owner (card TEXT NOT NULL, address TEXT NOT NULL)",
            "CREATE TABLE contact (id INTEGER PRIMARY KEY AUTOINCREMENT, key TEXT NOT NULL UNIQUE, name TEXT UNIQUE,"
                    + " card TEXT, blocked INTEGER NOT NULL DEFAULT 0)",
            "CREATE TABLE member (of_group INTEGER, person INTEGER, PRIMARY KEY (of_group, person))",
            "CREATE TABLE message (id INTEGER PRIMARY KEY AUTOINCREMENT, contact INTEGER NOT NULL,"
                    + " sender INTEGER NOT NULL, post TEXT NOT NULL, kind INTEGER NOT NULL, group_key TEXT NOT NULL,"
                    + " text TEXT NOT NULL, parts INTEGER NOT NULL, time INTEGER NOT NULL,"
                    + " follows_gap INTEGER NOT NULL DEFAULT 0,"
                    + " whole INTEGER NOT NULL DEFAULT 0, unread INTEGER NOT NULL DEFAULT 0, UNIQUE (sender, post))",
            "CREATE INDEX message_by_contact ON message (contact)",
            "CREATE INDEX message_by_sender ON message (sender)",
            "CREATE INDEX message_unread ON message (id) WHERE unread",
            "CREATE TABLE part (message INTEGER, number INTEGER, data BLOB NOT NULL, PRIMARY KEY (message, number))",
            "CREATE TABLE delivery (message INTEGER, person INTEGER, state TEXT NOT NULL DEFAULT 'WAITING',"
                    + " parts_stored INTEGER NOT NULL DEFAULT 0, until INTEGER, PRIMARY KEY (message, person))",
            "CREATE INDEX delivery_by_state ON delivery (state, person, message)");

    private static final List<String> TO_VERSION_2 = List.of(
            "ALTER TABLE contact ADD COLUMN solicited INTEGER NOT NULL DEFAULT 0",
            "ALTER TABLE contact ADD COLUMN last_number INTEGER",
            "ALTER TABLE contact ADD COLUMN lineage BLOB",
            "ALTER TABLE contact ADD COLUMN invitation INTEGER",
            "ALTER TABLE member ADD COLUMN invitation INTEGER NOT NULL DEFAULT 0",
            "ALTER TABLE message ADD COLUMN number INTEGER NOT NULL DEFAULT 0",
            "ALTER TABLE message ADD COLUMN place INTEGER",
            "ALTER TABLE delivery ADD COLUMN number INTEGER NOT NULL DEFAULT 0",
            "UPDATE contact SET solicited = 1 WHERE id IN (SELECT person FROM delivery)",
            "UPDATE contact SET invitation = 0 WHERE id IN (SELECT of_group FROM member)",
            "DROP INDEX message_by_sender",
            "CREATE INDEX message_by_sender ON message (sender, number)",
            "CREATE INDEX message_by_group ON message (contact, group_key)",
            "CREATE INDEX delivery_by_number ON delivery (person, number) WHERE state != 'RECEIVED'",
            "CREATE TABLE seen (person INTEGER NOT NULL, first INTEGER NOT NULL, last INTEGER NOT NULL,"
                    + " post TEXT NOT NULL, changed INTEGER NOT NULL)",
            "CREATE INDEX seen_by_person ON seen (person)",
            "INSERT INTO seen SELECT sender, 0, 0, post, id FROM (SELECT sender, post, id, row_number() OVER"
                    + " (PARTITION BY sender ORDER BY id DESC) AS age FROM message WHERE whole AND sender != 0) WHERE age <= 8",
            "CREATE TABLE tombstone (hash BLOB PRIMARY KEY, contact INTEGER NOT NULL, last_day INTEGER NOT NULL,"
                    + " number INTEGER)",
            "CREATE INDEX tombstone_by_contact ON tombstone (contact)");

    private static final List<String> TO_VERSION_3 = List.of(
            "ALTER TABLE contact ADD COLUMN last_tag INTEGER NOT NULL DEFAULT 0",
            "ALTER TABLE delivery ADD COLUMN previous INTEGER NOT NULL DEFAULT 0",
            "ALTER TABLE seen ADD COLUMN previous INTEGER NOT NULL DEFAULT 0");

    /** A file has a row in one of these once its owner has been asked. */
    private static final List<String> TO_VERSION_4 =
            List.of(VaultKey.TABLE, "CREATE TABLE plain_by_choice (yes INTEGER)");

    /**
     * An encrypted file has a row in {@code disguised} once {@link SharedValues} has run. No earlier message becomes a contact's
     * last stored one, since its reader has no record of what it fetched and discarded.
     */
    private static final List<String> TO_VERSION_5 = List.of(
            "CREATE TABLE disguised (yes INTEGER)",
            "CREATE TABLE mentions_due (yes INTEGER)",
            // Earlier versions left those who were forgotten in lists of members.
            "INSERT INTO mentions_due SELECT 1 FROM owner",
            "ALTER TABLE message ADD COLUMN forgotten INTEGER NOT NULL DEFAULT 0",
            "ALTER TABLE contact ADD COLUMN stored_number INTEGER",
            "ALTER TABLE contact ADD COLUMN stored_until INTEGER",
            "CREATE TABLE heard (person INTEGER NOT NULL, first INTEGER NOT NULL, last INTEGER NOT NULL)",
            "CREATE INDEX heard_by_person ON heard (person)",
            "INSERT INTO heard SELECT person, first, last FROM seen WHERE first != 0");

    /** {@code disguising} has how far {@link SharedValues} has come. Earlier versions did not note that someone was forgotten. */
    private static final List<String> TO_VERSION_6 = List.of(
            "CREATE TABLE disguising (pass INTEGER PRIMARY KEY, done_up_to INTEGER NOT NULL)",
            "CREATE TABLE has_forgotten (yes INTEGER PRIMARY KEY)",
            "INSERT INTO has_forgotten SELECT 1 FROM owner LIMIT 1");

    private static final List<String> TO_VERSION_7 = List.of("CREATE TABLE unchecked_change (id INTEGER PRIMARY KEY)");

    final Database database;
    final Columns columns;
    final AddressBook book;
    final History history;
    final Outbox outbox;
    final Receipts receipts;
    final Tombstones tombstones;
    final Groups groups;
    final UncheckedChanges unchecked;
    final Losses losses;
    final Mentions mentions;
    final DiskRoom room;
    private final Closeable lock;

    private ChatFile(Path folder, Database database, Columns columns, Closeable lock, InstantSource clock) {
        this.database = database;
        this.lock = lock;
        this.columns = columns;
        room = new DiskRoom(database, folder);
        book = new AddressBook(database, columns);
        tombstones = new Tombstones(database, columns, clock);
        losses = new Losses(database, clock);
        mentions = new Mentions(database, columns, book, room);
        groups = new Groups(database, columns, book, tombstones);
        unchecked = new UncheckedChanges(database);
        history = new History(database, columns, clock, tombstones);
        receipts = new Receipts(database, columns);
        outbox = new Outbox(database, columns, clock, tombstones);
    }

    /** Nothing is made or changed until {@code passphrases} has answered. */
    static ChatFile open(Path file, InstantSource clock, ChatLock passphrases) throws IOException, Problem {
        Path folder = file.toAbsolutePath().resolveSibling("");
        PrivateFiles.createDirectories(folder);
        Closeable lock = LockFile.tryLock(file.resolveSibling(file.getFileName() + ".lock"))
                .orElseThrow(() -> new IOException("another chat has it open"));
        Closeable opened = lock;
        try {
            int version = Database.versionAmong(file, VERSION, 1, 2, 3, 4, 5, 6);
            Columns columns = unlock(file, version, passphrases);
            var chat = new ChatFile(folder, Database.open(file, VERSION, changesSince(0)), columns, lock, clock);
            opened = chat;
            new Eraser(chat).eraseLooseParts();
            new SharedValues(chat.database, columns, chat.book, chat.room).disguiseIfDue();
            // Only now, since it may take all the room that is left.
            chat.room.keepJournal();
            chat.mentions.eraseUnknownIfDue();
            chat.tombstones.expire();
            chat.history.giveAgain();
            return chat;
        } catch (IOException | Problem e) {
            opened.close();
            throw e;
        }
    }

    /** Leaves the file of this version, and encrypted if that is wanted. */
    private static Columns unlock(Path file, int version, ChatLock passphrases) throws IOException, Problem {
        Optional<VaultKey.Wrapped> wrapped = peek(file, version, "SELECT salt, wrapped FROM master", ChatFile::readKey);
        if (wrapped.isPresent()) {
            Columns columns = unwrap(wrapped.get(), passphrases);
            if (version < VERSION) {
                try (Database earlier = Database.open(file, version, List.of())) {
                    upgrade(earlier, version);
                }
            }
            return columns;
        }
        boolean isDecided =
                peek(file, version, "SELECT 1 FROM plain_by_choice", _ -> true).isPresent();
        Optional<String> passphrase = passphrases.newPassphrase(isDecided);
        try (Database plain = Database.open(file, version, changesSince(0))) {
            if (version < VERSION) upgrade(plain, version);
            if (passphrase.isPresent()) return encrypt(file, plain, passphrase.get());
            if (!isDecided) plain.update("INSERT INTO plain_by_choice VALUES (1)");
            return new Columns(null);
        }
    }

    private static Columns unwrap(VaultKey.Wrapped wrapped, ChatLock passphrases) throws Problem {
        try {
            return new Columns(wrapped.unwrap(passphrases.passphrase()));
        } catch (Malformed _) {
            throw Text.problem("wrong_passphrase");
        }
    }

    private static <T> Optional<T> peek(Path file, int version, String sql, Database.Row<T> reader) throws IOException {
        return version >= VERSION_WITH_KEY ? Database.peek(file, version, sql, reader) : Optional.empty();
    }

    private static VaultKey.Wrapped readKey(ResultSet row) throws SQLException, Malformed {
        var wrapped = new VaultKey.Wrapped(row.getBytes(1), row.getBytes(2));
        if (!wrapped.isWellFormed()) throw new Malformed("its key is damaged");
        return wrapped;
    }

    /** The file is replaced at once, and then the old one's blocks are overwritten. */
    private static Columns encrypt(Path file, Database plain, String passphrase) throws IOException {
        VaultKey key = VaultKey.generate();
        VaultKey.Wrapped wrapped = key.wrap(passphrase);
        var columns = new Columns(key);
        Database.replace(file, VERSION, changesSince(0), fresh -> {
            try (plain) {
                new Encryption(plain, fresh, columns).copyAll();
            }
            fresh.update("DELETE FROM plain_by_choice");
            fresh.update("INSERT INTO master VALUES (?, ?)", wrapped.salt(), wrapped.wrapped());
        });
        return columns;
    }

    private static List<String> changesSince(int version) {
        return Stream.of(VERSION_1, TO_VERSION_2, TO_VERSION_3, TO_VERSION_4, TO_VERSION_5, TO_VERSION_6, TO_VERSION_7)
                .skip(version)
                .flatMap(List::stream)
                .toList();
    }

    private static void upgrade(Database database, int version) throws IOException {
        database.transaction(() -> {
            for (String command : changesSince(version)) database.update(command);
            database.update("PRAGMA user_version = " + VERSION);
        });
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            database.close();
        }
    }
}
