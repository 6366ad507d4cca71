package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;

/**
 * The tables of a host's database, and how their rows follow from what verifies itself: bodies and tombstones by their
 * hashes, and the directory by its signatures.
 */
final class HostTables {
    static final int VERSION = 5;

    /** A file whose schema differs from this text in any way is taken for damaged. */
    static final List<String> SCHEMA = List.of(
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

    /** The row of {@code directory} that has this host's own handovers. No flipped bit turns the directory's 0 into it. */
    static final int HANDOVERS = 127;

    /** The columns that repeat what the item or its tombstone says. */
    private static final String FACTS = "kind, box, expires, size, all_chunks, chunk_bytes, provisional";

    /** The columns of an item's row that do not follow from the item. */
    record Progress(long position, int chunks, int moved, long proof, int paid, boolean fetched) {}

    private HostTables() {}

    static void insert(Database database, Item item, Progress progress) throws IOException {
        var values = new ArrayList<>(factsOf(item));
        values.addAll(List.of(item.id(), progress.position, progress.chunks, progress.moved));
        values.addAll(List.of(progress.proof, progress.paid, progress.fetched ? 1 : 0));
        insert(database, "id, position, chunks, moved, proof, paid, fetched", values);
        database.update("INSERT INTO bodies VALUES (?, ?)", item.id(), Encoding.bytesOf(item::write));
    }

    static void insert(Database database, ItemId id, Deletion deletion, long position) throws IOException {
        var values = new ArrayList<>(factsOf(deletion.tombstone().header()));
        values.addAll(List.of(id, position, deletion.proof(), Encoding.bytesOf(deletion.tombstone()::write)));
        insert(database, "id, position, proof, tombstone", values);
    }

    static void saveDirectory(Database database, byte[] directory) throws IOException {
        database.update("REPLACE INTO directory VALUES (0, ?)", (Object) directory);
    }

    static void checkRow(Database database, Item item) throws IOException {
        checkRow(database, item.id(), factsOf(item));
    }

    static void checkRow(Database database, ItemId id, Item.Header ofTombstone) throws IOException {
        checkRow(database, id, factsOf(ofTombstone));
    }

    /** Fails unless every index agrees with its table, and the rows of items with the bodies. It reads the whole file. */
    static void checkStructure(Database database) throws IOException {
        if (!database.isSound(SCHEMA)) throw new Database.Damaged("it fails SQLite's check");
        long unmatched = database.number("""
                SELECT count(*) FROM (SELECT id FROM items WHERE tombstone IS NULL UNION ALL SELECT id FROM bodies)
                GROUP BY id HAVING count(*) != 2 LIMIT 1""");
        if (unmatched > 0) throw new Database.Damaged("a row and a body do not match");
    }

    static String placeholders(List<?> values) {
        return String.join(",", Collections.nCopies(values.size(), "?"));
    }

    private static void insert(Database database, String otherColumns, List<Object> values) throws IOException {
        database.update(
                "INSERT INTO items (" + FACTS + ", " + otherColumns + ") VALUES (" + placeholders(values) + ")",
                values.toArray());
    }

    private static void checkRow(Database database, ItemId id, List<Object> facts) throws IOException {
        var values = new ArrayList<>(facts);
        values.add(id);
        String agrees = "SELECT (" + FACTS + ") = (" + placeholders(facts) + ") AND chunks BETWEEN 0 AND all_chunks"
                + " FROM items WHERE id = ?";
        if (database.number(agrees, values.toArray()) != 1) throw new Database.Damaged("a row is not its item's");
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

    private static List<Object> factsOf(Item.Header ofTombstone) {
        return List.of(ofTombstone.kind().ordinal(), ofTombstone.box(), ofTombstone.expires(), 0, 0, 0, 0);
    }
}
