package org.hollowmere.newsroom.host;

import static java.util.Objects.requireNonNullElse;
import static org.hollowmere.newsroom.host.HostTables.HANDOVERS;
import static org.hollowmere.newsroom.host.HostTables.placeholders;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Handover;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ResumeNote;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * A host's items, tombstones and directory: in SQLite, with the chunks in files beside it. Whatever it reports is
 * synced. Any thread may use it.
 *
 * <p>Damage has one cure: the database is made anew by a {@link Salvage}. Nothing is erased on the word of an index or
 * a row that has not just been checked.
 */
public final class HostStore implements Closeable {
    private static final int FILES = Item.Kind.FILES.ordinal();
    private static final String UNFETCHED = "fetched = 0 AND tombstone IS NULL";
    private static final int CACHED_ITEMS = 8;
    private static final int SAMPLED_BODIES = 16;

    /** Chunks take space as they come, so that filling a host takes an upload as well as a proof. */
    private static final String BYTES_STORED = "size - max(0, chunk_bytes - chunks * " + Manifest.SEALED_CHUNK + ")";

    /** An item or its tombstone. */
    record State(int chunks, int allChunks, long proof, int paid, boolean deleted) {
        boolean isWhole() {
            return !deleted && chunks == allChunks;
        }
    }

    /** A row of the log. */
    record Change(
            long position,
            ItemId item,
            int chunks,
            @Nullable Deletion deletion) {}

    /** Nothing in the file verifies, so the key that it is checked with may be what is wrong. It is left as it is. */
    static final class NotOurs extends IOException {
        private static final long serialVersionUID = 1;

        NotOurs() {
            super("nothing in it belongs to the newsroom of this host key");
        }
    }

    private record Body(long proof, byte[] bytes) {}

    @FunctionalInterface
    private interface Step<T> {
        T run() throws IOException;
    }

    private final NewsroomId newsroom;
    private final Path file;
    private final ChunkFiles files;

    /** Items whose chunks are coming or going, so that their manifests are not read for each chunk. */
    private final LinkedHashMap<ItemId, Item> cache = new LinkedHashMap<>();

    private Database database;

    /** As last read or saved, so that damage to it costs a running host nothing. */
    private byte @Nullable [] directory;

    private Runnable onDamage = () -> {};
    private boolean hasFoundDamage;

    /** A salvage has failed. Until one succeeds nothing is written, since that can spread the damage. */
    private boolean needsSalvage;

    private boolean needsReopening;
    private boolean hasSwept;

    private long position;
    private long fileBytes;
    private long letterBytes;

    public HostStore(Path folder, NewsroomId newsroom) throws IOException {
        this.newsroom = newsroom;
        file = folder.resolve("host.db");
        files = new ChunkFiles(folder.resolve("files"));
        PrivateFiles.createDirectories(files.folder());
        try {
            database = open();
        } catch (Database.Damaged _) {
            hasFoundDamage = true;
            replaceFile();
            database = open();
        }
        try {
            checkAtStart();
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    Path fileBeside(String name) {
        return file.resolveSibling(name);
    }

    /** It is told of each loss under this store's lock, and so before anyone else can see it. */
    synchronized void onDamage(Runnable listener) {
        onDamage = listener;
    }

    /** Since it was opened, and so also before there was a listener. */
    synchronized boolean hasFoundDamage() {
        return hasFoundDamage;
    }

    synchronized Optional<KeyDirectory> directory() throws IOException {
        return mending(() -> database.first("SELECT bytes FROM directory WHERE only != " + HANDOVERS, row -> {
            byte[] bytes = bytes(row, 1);
            KeyDirectory found = Encoding.whole(bytes, in -> KeyDirectory.read(in, newsroom));
            directory = bytes;
            return found;
        }));
    }

    synchronized void saveDirectory(byte[] bytes) throws IOException {
        directory = bytes;
        mend(() -> HostTables.saveDirectory(database, bytes));
    }

    /** Any file that has them has their mail too, since they are dropped before anything is given up as damaged. */
    synchronized List<Handover> handovers() throws IOException {
        if (needsSalvage) return List.of();
        return mending(() -> database.first(
                        "SELECT bytes FROM directory WHERE only = " + HANDOVERS,
                        row -> Encoding.whole(bytes(row, 1), Lineage::readHandovers)))
                .orElse(List.of());
    }

    /** They are asked for under this store's lock, so that no damage is found in between. */
    synchronized void saveHandovers(Supplier<List<Handover>> current) throws IOException {
        mend(() -> {
            List<Handover> handovers = current.get();
            byte[] bytes = Encoding.bytesOf(out -> Encoding.writeList(out, handovers, Handover::write));
            if (handovers.isEmpty()) dropHandovers();
            else database.update("REPLACE INTO directory VALUES (?, ?)", HANDOVERS, bytes);
        });
    }

    synchronized Optional<State> state(ItemId id) throws IOException {
        // The index may name another item's row, or none.
        String query = """
                SELECT t.chunks, t.all_chunks, t.proof, t.paid, t.tombstone IS NOT NULL,
                    t.id = i.id AND (t.tombstone IS NULL) = (t.size > 0)
                FROM items i LEFT JOIN items t ON t.rowid = i.rowid WHERE i.id = ?""";
        return mending(() -> database.first(
                query,
                row -> {
                    if (!row.getBoolean(6)) throw new Malformed("a row is not its item's");
                    return new State(row.getInt(1), row.getInt(2), row.getLong(3), row.getInt(4), row.getBoolean(5));
                },
                id));
    }

    /** Does nothing if the item or its tombstone is there. */
    synchronized void add(Item item, long proof, int paid, int today) throws IOException {
        mend(() -> {
            if (state(item.id()).isPresent()) return;
            var progress = new HostTables.Progress(++position, 0, today, proof, paid, false);
            database.transaction(() -> HostTables.insert(database, item, progress));
            count(item.header().kind().ordinal(), item.size() - item.manifest().sealedLength());
        });
    }

    /** Keeps a proof for an item that is held, if it is better than the one before. */
    synchronized void improveProof(ItemId id, long proof, int paid) throws IOException {
        mend(() -> database.update(
                "UPDATE items SET proof = ?, paid = ? WHERE id = ? AND paid < ?", proof, paid, id, paid));
    }

    /** For a proof that the disk has damaged. The other hosts and the readers take nothing without one. */
    synchronized void replaceProof(ItemId id, long proof) throws IOException {
        mend(() -> database.update("UPDATE items SET proof = ? WHERE id = ?", proof, id));
    }

    /** An item that the disk has damaged is forgotten, so that it is copied again. */
    synchronized Optional<Response.Found> get(ItemId id) throws IOException {
        return mending(() -> {
            if (state(id).map(State::deleted).orElse(true)) return Optional.empty();
            Body body = database.first(
                            "SELECT proof, item FROM bodies JOIN items USING (id) WHERE id = ?",
                            row -> new Body(row.getLong(1), bytes(row, 2)),
                            id)
                    .orElseThrow(() -> new Database.Damaged("a body is missing"));
            Optional<Item> item = parse(id, body.bytes);
            if (item.isPresent()) HostTables.checkRow(database, item.get());
            else forgetDamaged(id);
            return item.map(intact -> new Response.Found(body.proof, intact));
        });
    }

    /** False if the disk has damaged it. It is then forgotten, so that it is copied again. */
    synchronized boolean checkTombstone(ItemId id) throws IOException {
        return mending(() -> {
            Optional<Tombstone> stored = tombstone(id);
            if (stored.isPresent())
                HostTables.checkRow(database, id, stored.get().header());
            return stored.isPresent();
        });
    }

    /** Finds the damage that reading each item would not, such as a row that is hidden. It reads the whole database. */
    synchronized void checkStructure() throws IOException {
        mend(() -> {
            HostTables.checkStructure(database);
            var _ = directory();
            reconcile();
        });
    }

    synchronized Optional<Item> item(ItemId id) throws IOException {
        Item item = cache.remove(id);
        if (item == null) item = get(id).map(Response.Found::item).orElse(null);
        if (item != null) cache.put(id, item);
        if (cache.size() > CACHED_ITEMS) cache.pollFirstEntry();
        return Optional.ofNullable(item);
    }

    /** Keeps a chunk that has been checked against the manifest, if it is the next. */
    synchronized void addChunk(ItemId id, int index, byte[] chunk, int today) throws IOException {
        if (!awaitsChunk(id, index)) return;
        files.write(id, index, chunk);
        countChunk(id, index, chunk.length, today);
    }

    /**
     * Counts the next chunk if the file has it already, and says whether it did. It may have been forgotten with a damaged
     * one before it, or while the file was away.
     */
    synchronized boolean regainChunk(ItemId id) throws IOException {
        State state = state(id).filter(it -> !it.deleted && !it.isWhole()).orElse(null);
        if (state == null) return false;
        int index = state.chunks;
        Manifest manifest = item(id).map(Item::manifest).orElse(null);
        if (manifest == null || index >= manifest.chunks()) return false;
        byte[] chunk = files.read(id, index, manifest.sealedLength(index));
        if (!manifest.matches(index, chunk)) return false;
        files.settle(id);
        countChunk(id, index, chunk.length, 0);
        return true;
    }

    /** A chunk that the disk has damaged is forgotten with those after it, until it has been copied again. */
    synchronized Optional<byte[]> chunk(ItemId id, int index) throws IOException {
        Optional<Item> item = item(id);
        if (item.isEmpty() || index >= state(id).map(State::chunks).orElse(0)) return Optional.empty();
        byte[] chunk = files.read(id, index, item.get().manifest().sealedLength(index));
        if (item.get().manifest().matches(index, chunk)) return Optional.of(chunk);
        mend(() -> {
            truncate(id, index);
            countBytes();
        });
        return Optional.empty();
    }

    synchronized void delete(Deletion deletion) throws IOException {
        ItemId id = deletion.tombstone().item(newsroom);
        mend(() -> {
            var _ = get(id); // It shows that the indexes lead to this item, and not to another.
            if (state(id).filter(State::deleted).isPresent()) return;
            long size = database.number("SELECT " + BYTES_STORED + " FROM items WHERE id = ?", id);
            database.transaction(() -> {
                deleteRows(id);
                HostTables.insert(database, id, deletion, ++position);
            });
            count(deletion.tombstone().header().kind().ordinal(), -size);
        });
        cache.remove(id);
        files.delete(id);
    }

    synchronized Optional<Tombstone> tombstone(ItemId id) throws IOException {
        return mending(() -> database.first(
                "SELECT tombstone FROM items WHERE id = ? AND tombstone IS NOT NULL",
                row -> tombstoneOf(id, row.getBytes(1)),
                id));
    }

    /** Erases what has expired, and uploads that were abandoned. */
    void expire(int today) throws IOException {
        // Each is compared with its row, so that a damaged date erases nothing. Requests are let in between them.
        var verified = new HashSet<ItemId>();
        for (ItemId id : due(today)) {
            if (get(id).isPresent() || checkTombstone(id)) verified.add(id);
        }
        synchronized (this) {
            // The check holds up every request, and the start has just made one.
            boolean isFirst = !hasSwept;
            hasSwept = true;
            if (isFirst && verified.isEmpty()) return;
            checkStructure();
            erase(due(today).stream().filter(verified::contains).toList());
        }
    }

    List<Change> allChanges(long after) throws IOException {
        return changes(after, "1", List.of());
    }

    List<Change> letterChanges(long after, boolean withProvisional) throws IOException {
        return changes(after, letters(withProvisional), List.of());
    }

    /** Only what the boxes' keys have signed: files and tombstones can name any box. */
    List<Change> changesIn(List<MailboxTag> boxes, long after) throws IOException {
        return changes(after, "box IN (" + placeholders(boxes) + ") AND tombstone IS NULL AND kind != " + FILES, boxes);
    }

    synchronized Usage usage(long quota) throws IOException {
        return Usage.of(quota, fileBytes, letterBytes, files.freeSpace());
    }

    /** A desk has the letters up to this place in the log, with their files. */
    synchronized void markFetched(long upTo, boolean withProvisional, List<ItemId> except) throws IOException {
        var values = new ArrayList<Object>(List.of(upTo));
        values.addAll(except);
        mend(() -> database.update(
                "UPDATE items SET fetched = 1 WHERE " + letters(withProvisional) + " AND " + UNFETCHED
                        + " AND position <= ? AND id NOT IN (" + placeholders(except) + ")",
                values.toArray()));
    }

    /** The day on which the first letter expires that no desk has fetched with its files. */
    synchronized OptionalInt firstUnfetchedExpiry() throws IOException {
        String query = "SELECT min(expires) FROM items WHERE " + letters(true) + " AND " + UNFETCHED;
        int day = mending(() -> database.number(query)).intValue();
        return day == 0 ? OptionalInt.empty() : OptionalInt.of(day);
    }

    @Override
    public synchronized void close() throws IOException {
        needsSalvage = needsReopening = false; // Or a late request would open it again.
        database.close();
    }

    private Database open() throws IOException {
        return Database.open(file, HostTables.VERSION, HostTables.SCHEMA);
    }

    /** If it fails, the next request tries again. */
    private void reopen() throws IOException {
        needsReopening = true;
        database.close();
        database = open();
        needsReopening = false;
    }

    private void replaceFile() throws IOException {
        Database.replace(file, HostTables.VERSION, HostTables.SCHEMA, fresh -> {
            boolean isOurs = new Salvage(file, newsroom, files, fresh, position).run();
            if (directory != null) HostTables.saveDirectory(fresh, directory);
            else if (!isOurs) throw new NotOurs();
        });
    }

    /** Before anything is written, since writing to a damaged file can spread the damage. */
    private void checkAtStart() throws IOException {
        try {
            checkStructure();
            if (directory == null && hasOnlyForeignBodies()) throw new NotOurs();
            database.dropStatistics();
        } catch (IOException e) {
            // With no room for a salvage, what is intact can still be read. The scrubber tries again.
            if (!needsSalvage || e instanceof NotOurs || e instanceof Database.OtherVersion) throw e;
            countBytes();
        }
        position = database.number("SELECT max(position) FROM items");
    }

    /** With no directory to show whose file it is, another newsroom's items would be erased one by one as damaged. */
    private boolean hasOnlyForeignBodies() throws IOException {
        List<Boolean> verified = database.query(
                "SELECT id, item FROM bodies LIMIT ?",
                row -> parse(id(row, 1), bytes(row, 2)).isPresent(),
                SAMPLED_BODIES);
        return !verified.isEmpty() && !verified.contains(true);
    }

    /** If the step meets damage, it is run again on a new database. */
    private <T> T mending(Step<T> step) throws IOException {
        try {
            if (needsReopening) reopen();
            return step.run();
        } catch (Database.Damaged _) {
            salvage();
            return step.run();
        }
    }

    private void mend(Database.Changes step) throws IOException {
        if (needsSalvage) salvage();
        var _ = mending(() -> {
            step.make();
            return true;
        });
    }

    private void salvage() throws IOException {
        boolean isRetry = needsSalvage;
        needsSalvage = true;
        try {
            if (files.freeSpace() < Files.size(file)) throw new IOException("there is no room to mend its database");
            database.close();
            try {
                replaceFile();
            } finally {
                reopen();
            }
            cache.clear();
            position = Math.max(position, database.number("SELECT max(position) FROM items"));
            needsSalvage = false;
            reconcile();
        } finally {
            // Each report starts the copying again, which would at once lead back here.
            if (!isRetry || !needsSalvage) reportDamage();
        }
    }

    /** If nothing else is damaged, this needs no room for a second database. */
    private void forgetDamaged(ItemId id) throws IOException {
        if (needsSalvage) throw new Database.Damaged("an item is damaged");
        HostTables.checkStructure(database);
        try {
            reopen(); // It would otherwise refuse to change the damaged page.
            dropHandovers();
            erase(List.of(id));
        } finally {
            reportDamage();
        }
    }

    /** A {@link Salvage} drops them too, by not copying them. */
    private void dropHandovers() throws IOException {
        String theirRow = "FROM directory WHERE only = " + HANDOVERS;
        if (database.number("SELECT count(*) " + theirRow) > 0) database.update("DELETE " + theirRow);
    }

    private void reportDamage() {
        hasFoundDamage = true;
        onDamage.run();
    }

    private void countChunk(ItemId id, int index, int length, int today) throws IOException {
        mend(() -> {
            // A salvage finds the chunk by itself.
            if (!awaitsChunk(id, index)) return;
            database.update(
                    "UPDATE items SET chunks = ?, moved = max(moved, ?), position = ? WHERE id = ?",
                    index + 1,
                    today,
                    ++position,
                    id);
            fileBytes += length;
        });
    }

    private boolean awaitsChunk(ItemId id, int index) throws IOException {
        return state(id)
                .filter(state -> !state.deleted && state.chunks == index)
                .isPresent();
    }

    private synchronized List<Change> changes(long after, String condition, List<?> values) throws IOException {
        var all = new ArrayList<Object>(values);
        all.add(after);
        all.add(Response.Listing.PAGE);
        return mending(() -> database.query(
                "SELECT position, id, chunks, tombstone, proof FROM items WHERE " + condition
                        + " AND position > ? ORDER BY position LIMIT ?",
                row -> {
                    ItemId id = id(row, 2);
                    byte[] tombstone = row.getBytes(4);
                    return new Change(
                            row.getLong(1),
                            id,
                            row.getInt(3),
                            tombstone == null ? null : new Deletion(row.getLong(5), tombstoneOf(id, tombstone)));
                },
                all.toArray()));
    }

    private synchronized List<ItemId> due(int today) throws IOException {
        return mending(() -> database.query(
                "SELECT id FROM items WHERE expires <= ? OR (chunks < all_chunks AND moved <= ?)",
                row -> id(row, 1),
                today,
                today - ResumeNote.LIFETIME_DAYS));
    }

    /** Only just after the structure has been checked. */
    private void erase(List<ItemId> ids) throws IOException {
        database.transaction(() -> {
            for (ItemId id : ids) deleteRows(id);
        });
        cache.clear();
        reconcile();
    }

    private void deleteRows(ItemId id) throws IOException {
        database.update("DELETE FROM bodies WHERE id = ?", id);
        database.update("DELETE FROM items WHERE id = ?", id);
    }

    /**
     * A crash can leave a file without its row, and a partial restore a row without all of its file. Only just after the
     * structure has been checked.
     */
    private void reconcile() throws IOException {
        record Row(ItemId id, long length) {}
        List<Row> rows = database.query(
                // Any one of these columns will do, since the others may be damaged.
                """
                SELECT id, min(chunks * ?, chunk_bytes) FROM items
                WHERE (kind = ? OR chunks > 0 OR all_chunks > 0) AND tombstone IS NULL""", row -> new Row(id(row, 1), row.getLong(2)), Manifest.SEALED_CHUNK, FILES);
        files.deleteAllBut(rows.stream().map(Row::id).toList());
        for (Row row : rows) {
            long length;
            try {
                length = files.length(row.id);
            } catch (IOException _) {
                continue; // That shows no loss. The scrubber reads the file, and reports it if that fails too.
            }
            if (length < row.length) truncate(row.id, length / Manifest.SEALED_CHUNK);
        }
        countBytes();
    }

    private void countBytes() throws IOException {
        fileBytes = database.number("SELECT sum(" + BYTES_STORED + ") FROM items WHERE kind = ?", FILES);
        letterBytes = database.number("SELECT sum(size) FROM items WHERE kind != ?", FILES);
    }

    /** The item may have had a receipt, so it must not be taken for an abandoned upload. */
    private void truncate(ItemId id, long chunks) throws IOException {
        dropHandovers();
        database.update("UPDATE items SET chunks = ?, moved = expires WHERE id = ?", chunks, id);
        reportDamage();
    }

    private Optional<Item> parse(ItemId id, byte[] body) {
        try {
            return Optional.of(Item.read(new WireReader(body), newsroom))
                    .filter(item -> item.id().equals(id));
        } catch (Malformed _) {
            return Optional.empty();
        }
    }

    private Tombstone tombstoneOf(ItemId id, byte[] bytes) throws Malformed {
        Tombstone tombstone = Encoding.whole(bytes, Tombstone::read);
        if (!tombstone.item(newsroom).equals(id)) throw new Malformed("a tombstone's hash is wrong");
        return tombstone;
    }

    private static ItemId id(ResultSet row, int column) throws SQLException, Malformed {
        return Encoding.whole(bytes(row, column), in -> new ItemId(in.bytes(Id.SIZE)));
    }

    /** Damage may have made any column NULL. */
    private static byte[] bytes(ResultSet row, int column) throws SQLException {
        return requireNonNullElse(row.getBytes(column), new byte[0]);
    }

    private static String letters(boolean withProvisional) {
        return "kind = " + Item.Kind.LETTER.ordinal() + (withProvisional ? "" : " AND provisional = 0");
    }

    private void count(int kind, long bytes) {
        if (kind == FILES) fileBytes += bytes;
        else letterBytes += bytes;
    }
}
