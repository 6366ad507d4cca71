package org.hollowmere.daemon.chat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import org.hollowmere.node.store.LockFile;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.sql.Database;

/** One person's address book, history and outbox, in an SQLite file that one program has open at a time. */
final class ChatFile implements Closeable {
    private static final int VERSION = 1;
    private static final List<String> SCHEMA = List.of(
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

    final Database database;
    final AddressBook book;
    final History history;
    final Outbox outbox;
    private final Closeable lock;

    private ChatFile(Database database, Closeable lock, InstantSource clock) {
        this.database = database;
        this.lock = lock;
        book = new AddressBook(database);
        history = new History(database, clock);
        outbox = new Outbox(database, clock);
    }

    static ChatFile open(Path file, InstantSource clock) throws IOException {
        PrivateFiles.createDirectories(file.toAbsolutePath().resolveSibling(""));
        Closeable lock = LockFile.tryLock(file.resolveSibling(file.getFileName() + ".lock"))
                .orElseThrow(() -> new IOException("another chat has it open"));
        try {
            return new ChatFile(Database.open(file, VERSION, SCHEMA), lock, clock);
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            database.close();
        }
    }
}
