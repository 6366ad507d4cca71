package org.hollowmere.newsroom.host;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Encoding;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ResumeNote;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.sql.Database;
import org.hollowmere.node.store.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * A host's items, tombstones and directory: in SQLite, with the chunks in files beside it. Whatever it reports is
 * synced. Any thread may use it.
 */
public final class HostStore implements Closeable {
    private static final int VERSION = 5;
    private static final List<String> SCHEMA = List.of(
            // The log of changes. `moved` is the day of the last chunk, and `paid` the multiple of the base effort that
            // the proof has. A tombstone keeps its proof, but has no size and no body. `fetched` says
            // that a desk has a letter and its files.
            """
            CREATE TABLE items (
                id BLOB PRIMARY KEY, position INTEGER NOT NULL UNIQUE, kind INTEGER NOT NULL, box BLOB NOT NULL,
                expires INTEGER NOT NULL, size INTEGER NOT NULL DEFAULT 0, chunks INTEGER NOT NULL DEFAULT 0,
                all_chunks INTEGER NOT NULL DEFAULT 0, chunk_bytes INTEGER NOT NULL DEFAULT 0,
                moved INTEGER NOT NULL DEFAULT 0, proof INTEGER NOT NULL, paid INTEGER NOT NULL DEFAULT 0,
                provisional INTEGER NOT NULL DEFAULT 0, fetched INTEGER NOT NULL DEFAULT 0, tombstone BLOB)""",
            "CREATE INDEX items_by_box ON items (box)",
            "CREATE INDEX items_unfinished ON items (moved) WHERE chunks < all_chunks",
            "CREATE TABLE bodies (id BLOB PRIMARY KEY, item BLOB NOT NULL)",
            "CREATE TABLE directory (only INTEGER PRIMARY KEY, bytes BLOB NOT NULL)");

    private static final int FILES = Item.Kind.FILES.ordinal();
    private static final String UNFETCHED = "fetched = 0 AND tombstone IS NULL";
    private static final int CACHED_ITEMS = 8;

    /** The columns that repeat what the item itself says, in the order of {@link #factsOf}. */
    private static final String FACTS = "kind, box, expires, size, all_chunks, chunk_bytes, provisional";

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

    private record Body(long proof, byte[] bytes) {}

    private final NewsroomId newsroom;
    private final Database database;
    private final ChunkFiles files;

    /** Items whose chunks are coming or going, so that their manifests are not read for each chunk. */
    private final LinkedHashMap<ItemId, Item> cache = new LinkedHashMap<>();

    private Runnable onDamage = () -> {};
    private long position;
    private long fileBytes;
    private long letterBytes;

    public HostStore(Path folder, NewsroomId newsroom) throws IOException {
        this.newsroom = newsroom;
        files = new ChunkFiles(folder.resolve("files"));
        PrivateFiles.createDirectories(files.folder());
        database = Database.open(folder.resolve("host.db"), VERSION, SCHEMA);
        try {
            position = database.number("SELECT max(position) FROM items");
            reconcile();
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    /** It is told of each loss under this store's lock, and so before anyone else can see it. */
    synchronized void onDamage(Runnable listener) {
        onDamage = listener;
    }

    synchronized Optional<KeyDirectory> directory() throws IOException {
        return database.first(
                "SELECT bytes FROM directory",
                row -> Encoding.whole(row.getBytes(1), in -> KeyDirectory.read(in, newsroom)));
    }

    synchronized void saveDirectory(byte[] directory) throws IOException {
        database.update("REPLACE INTO directory VALUES (0, ?)", (Object) directory);
    }

    synchronized Optional<State> state(ItemId id) throws IOException {
        return database.first(
                "SELECT chunks, all_chunks, proof, paid, tombstone IS NOT NULL FROM items WHERE id = ?",
                row -> new State(row.getInt(1), row.getInt(2), row.getLong(3), row.getInt(4), row.getBoolean(5)),
                id);
    }

    /** Does nothing if the item or its tombstone is there. */
    synchronized void add(Item item, long proof, int paid, int today) throws IOException {
        ItemId id = item.id();
        if (state(id).isPresent()) return;
        var values = new ArrayList<>(factsOf(item));
        values.addAll(List.of(id, ++position, today, proof, paid));
        database.transaction(() -> {
            database.update(
                    "INSERT INTO items (" + FACTS + ", id, position, moved, proof, paid) VALUES ("
                            + placeholders(values) + ")",
                    values.toArray());
            database.update("INSERT INTO bodies VALUES (?, ?)", id, Encoding.bytesOf(item::write));
        });
        count(item.header().kind().ordinal(), item.size() - item.manifest().sealedLength());
    }

    /** Keeps a proof for an item that is held, if it is better than the one before. */
    synchronized void improveProof(ItemId id, long proof, int paid) throws IOException {
        database.update("UPDATE items SET proof = ?, paid = ? WHERE id = ? AND paid < ?", proof, paid, id, paid);
    }

    /** For a proof that the disk has damaged. The other hosts and the readers take nothing without one. */
    synchronized void replaceProof(ItemId id, long proof) throws IOException {
        database.update("UPDATE items SET proof = ? WHERE id = ?", proof, id);
    }

    /** An item that the disk has damaged is forgotten, so that it is copied again. A damaged row is mended from it. */
    synchronized Optional<Response.Found> get(ItemId id) throws IOException {
        Optional<Body> body = body(id);
        if (body.isEmpty()) {
            if (state(id).map(State::deleted).orElse(true)) return Optional.empty();
            // A body that only its index has lost could be neither read nor erased.
            database.update("REINDEX bodies");
            body = body(id);
        }
        try {
            if (body.isEmpty()) throw new Malformed("its body is missing");
            Item item = Item.read(new WireReader(body.get().bytes), newsroom);
            if (!item.id().equals(id)) throw new Malformed("its hash is wrong");
            mendRow(item);
            return Optional.of(new Response.Found(body.get().proof, item));
        } catch (Malformed _) {
            forgetDamaged(id);
            return Optional.empty();
        }
    }

    /** False if the disk has damaged it. It is then forgotten, so that it is copied again. */
    synchronized boolean checkTombstone(ItemId id, Tombstone stored) throws IOException {
        boolean isIntact = stored.item(newsroom).equals(id);
        if (!isIntact) forgetDamaged(id);
        return isIntact;
    }

    /** A damaged index hides rows from listings, though each can still be read by its id. */
    synchronized void mendIndexes() throws IOException {
        if (database.isSound("items")) return;
        database.transaction(() -> {
            // REINDEX would fail if two rows had the same position. Readers start again in any case, in the new run.
            database.update("CREATE TEMP TABLE saved AS SELECT * FROM items NOT INDEXED ORDER BY position");
            database.update(
                    "UPDATE saved SET position = ? + rowid, kind = ifnull(kind, 0), proof = ifnull(proof, 0)",
                    position);
            database.update("DELETE FROM items");
            database.update("INSERT OR IGNORE INTO items SELECT * FROM saved");
            database.update("DROP TABLE saved");
            // The damage may be to a row's own id.
            database.update("DELETE FROM bodies WHERE id NOT IN (SELECT id FROM items)");
            position = Math.max(position, database.number("SELECT max(position) FROM items"));
        });
        onDamage.run();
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
        if (state(id).filter(state -> !state.deleted && state.chunks == index).isEmpty()) return;
        files.write(id, index, chunk);
        database.update(
                "UPDATE items SET chunks = ?, moved = max(moved, ?), position = ? WHERE id = ?",
                index + 1,
                today,
                ++position,
                id);
        fileBytes += chunk.length;
    }

    /** A chunk that the disk has damaged is forgotten with those after it, so that they are copied again. */
    synchronized Optional<byte[]> chunk(ItemId id, int index) throws IOException {
        Optional<Item> item = item(id);
        if (item.isEmpty() || index >= state(id).orElseThrow().chunks) return Optional.empty();
        byte[] chunk = files.read(id, index, item.get().manifest().sealedLength(index));
        if (item.get().manifest().matches(index, chunk)) return Optional.of(chunk);
        truncate(id, index);
        countBytes();
        return Optional.empty();
    }

    synchronized void delete(Deletion deletion) throws IOException {
        Tombstone tombstone = deletion.tombstone();
        ItemId id = tombstone.item(newsroom);
        if (state(id).filter(State::deleted).isPresent()) return;
        Item.Header header = tombstone.header();
        long size = database.number("SELECT " + BYTES_STORED + " FROM items WHERE id = ?", id);
        database.transaction(() -> {
            database.update("DELETE FROM bodies WHERE id = ?", id);
            database.update(
                    "REPLACE INTO items (id, position, kind, box, expires, proof, tombstone) VALUES (?, ?, ?, ?, ?, ?, ?)",
                    id,
                    ++position,
                    header.kind().ordinal(),
                    header.box(),
                    header.expires(),
                    deletion.proof(),
                    Encoding.bytesOf(tombstone::write));
        });
        count(header.kind().ordinal(), -size);

        cache.remove(id);
        files.delete(id);
    }

    synchronized Optional<Tombstone> tombstone(ItemId id) throws IOException {
        return database.first(
                "SELECT tombstone FROM items WHERE id = ? AND tombstone IS NOT NULL",
                row -> Encoding.whole(row.getBytes(1), Tombstone::read),
                id);
    }

    /** Erases what has expired, and uploads that were abandoned. */
    void expire(int today) throws IOException {
        String due = "expires <= ? OR (chunks < all_chunks AND moved <= ?)";
        Object[] days = {today, today - ResumeNote.LIFETIME_DAYS};
        // Reading an item mends its row, so that a damaged date erases nothing.
        for (ItemId id : ids(due, days)) get(id);
        erase(due, days);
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
        database.update(
                "UPDATE items SET fetched = 1 WHERE " + letters(withProvisional) + " AND " + UNFETCHED
                        + " AND position <= ? AND id NOT IN (" + placeholders(except) + ")",
                values.toArray());
    }

    /** The day on which the first letter expires that no desk has fetched with its files. */
    synchronized OptionalInt firstUnfetchedExpiry() throws IOException {
        int day = (int) database.number("SELECT min(expires) FROM items WHERE " + letters(true) + " AND " + UNFETCHED);
        return day == 0 ? OptionalInt.empty() : OptionalInt.of(day);
    }

    @Override
    public synchronized void close() throws IOException {
        database.close();
    }

    private Optional<Body> body(ItemId id) throws IOException {
        return database.first(
                "SELECT proof, item FROM bodies JOIN items USING (id) WHERE id = ?",
                row -> new Body(row.getLong(1), row.getBytes(2)),
                id);
    }

    private synchronized List<Change> changes(long after, String condition, List<?> values) throws IOException {
        try {
            return readChanges(after, condition, values);
        } catch (IOException _) {
            forgetUnreadableTombstones();
            return readChanges(after, condition, values);
        }
    }

    /** One of them would keep everyone from reading the log past it. */
    private void forgetUnreadableTombstones() throws IOException {
        record Row(ItemId id, byte[] tombstone) {}
        for (Row row : database.query(
                "SELECT id, tombstone FROM items WHERE tombstone IS NOT NULL",
                found -> new Row(new ItemId(found.getBytes(1)), found.getBytes(2)))) {
            try {
                var _ = Encoding.whole(row.tombstone, Tombstone::read);
            } catch (Malformed _) {
                if (body(row.id).isEmpty()) forgetDamaged(row.id);
                else {
                    // It still has its body, so it was never deleted.
                    database.update("UPDATE items SET tombstone = NULL WHERE id = ?", row.id);
                    onDamage.run();
                }
            }
        }
    }

    private List<Change> readChanges(long after, String condition, List<?> values) throws IOException {
        var all = new ArrayList<Object>(values);
        all.add(after);
        all.add(Response.Listing.PAGE);
        return database.query(
                "SELECT position, id, chunks, tombstone, proof FROM items WHERE " + condition
                        + " AND position > ? ORDER BY position LIMIT ?",
                row -> {
                    byte[] tombstone = row.getBytes(4);
                    return new Change(
                            row.getLong(1),
                            new ItemId(row.getBytes(2)),
                            row.getInt(3),
                            tombstone == null
                                    ? null
                                    : new Deletion(row.getLong(5), Encoding.whole(tombstone, Tombstone::read)));
                },
                all.toArray());
    }

    private synchronized List<ItemId> ids(String condition, Object... values) throws IOException {
        return database.query("SELECT id FROM items WHERE " + condition, row -> new ItemId(row.getBytes(1)), values);
    }

    /** A new run follows, since whoever has read the log past this row may have missed it. */
    private void mendRow(Item item) throws IOException {
        List<Object> facts = factsOf(item);
        String assignment = "(" + FACTS + ") = (" + placeholders(facts) + ")";
        var values = new ArrayList<>(facts);
        values.addAll(List.of(item.manifest().chunks(), item.id()));
        String isSound = "SELECT " + assignment + " AND chunks BETWEEN 0 AND ? FROM items WHERE id = ?";
        if (database.number(isSound, values.toArray()) == 1) return;
        mendIndexes();
        database.update(
                "UPDATE items SET " + assignment + ", chunks = min(abs(chunks), ?) WHERE id = ?", values.toArray());
        countBytes();
        onDamage.run();
    }

    private void forgetDamaged(ItemId id) throws IOException {
        try {
            erase("id = ?", id);
        } finally {
            onDamage.run();
        }
    }

    private synchronized void erase(String condition, Object... values) throws IOException {
        database.transaction(() -> {
            database.update("DELETE FROM bodies WHERE id IN (SELECT id FROM items WHERE " + condition + ")", values);
            database.update("DELETE FROM items WHERE " + condition, values);
        });
        cache.clear();
        reconcile();
    }

    /** A crash can leave a file without its row, and a partial restore a row without all of its file. */
    private void reconcile() throws IOException {
        record Row(ItemId id, long length) {}
        List<Row> rows = database.query(
                // Either column will do, since one may be damaged.
                "SELECT id, min(chunks * ?, chunk_bytes) FROM items WHERE (kind = ? OR chunks > 0) AND tombstone IS NULL",
                row -> new Row(new ItemId(row.getBytes(1)), row.getLong(2)),
                Manifest.SEALED_CHUNK,
                FILES);
        files.deleteAllBut(rows.stream().map(Row::id).toList());
        for (Row row : rows) {
            long length = files.length(row.id);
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
        database.update("UPDATE items SET chunks = ?, moved = expires WHERE id = ?", chunks, id);
        onDamage.run();
    }

    private static List<Object> factsOf(Item item) {
        Item.Header header = item.header();
        return List.of(
                header.kind().ordinal(),
                header.box(),
                header.expires(),
                item.size(),
                item.manifest().chunks(),
                item.manifest().sealedLength(),
                header.provisional() ? 1 : 0);
    }

    private static String letters(boolean withProvisional) {
        return "kind = " + Item.Kind.LETTER.ordinal() + (withProvisional ? "" : " AND provisional = 0");
    }

    private static String placeholders(List<?> values) {
        return String.join(",", Collections.nCopies(values.size(), "?"));
    }

    private void count(int kind, long bytes) {
        if (kind == FILES) fileBytes += bytes;
        else letterBytes += bytes;
    }
}
