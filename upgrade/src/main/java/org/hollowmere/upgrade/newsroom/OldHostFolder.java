package org.hollowmere.upgrade.newsroom;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.upgrade.Converter;
import org.hollowmere.node.sqlite.RowScanner;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;

/**
 * A host's folder of 179b17f6 or earlier: the database {@code host.db}, and a file of chunks for each item in {@code files}.
 * The import reads the database's pages and none of its indexes, and takes what verifies, so damage costs only what it has
 * touched. The old files are erased last, so an import that is cut short is simply done again.
 */
final class OldHostFolder implements Converter.EarlierHost {
    /** Of 15ca741, and of 557cbaf4. */
    private static final int EARLY = 1;

    private static final int LATE = 4;
    private static final int LAST = 5;

    /** Of the empty database that an import leaves. An earlier program refuses it, where it would run as a host with no mail. */
    private static final int CONVERTED = 6;

    // The columns of the table `items`. The tables of bodies and of the directory have a key and a value.
    private static final int ID = 0;
    private static final int PROOF = 10;
    private static final int TOMBSTONE = 14;
    private static final int VALUE = 1;

    // In the early version a body's row has the proof, and a tombstone has none.
    private static final int EARLY_TOMBSTONE = 10;
    private static final int EARLY_PROOF = 1;
    private static final int EARLY_BODY = 2;

    /** Records in one commit. */
    private static final int BATCH = 64;

    private final Records records;
    private final Path database;
    private final Path chunks;
    private final Path directory;

    /** The database has this name from when the store has all that was in it, until the old files are gone. */
    private final Path imported;

    private volatile boolean isDone;

    OldHostFolder(Path folder, NewsroomId newsroom) throws IOException {
        records = new Records(newsroom);
        database = folder.resolve("host.db");
        chunks = folder.resolve("files");
        directory = folder.resolve("directory.old");
        imported = folder.resolve("host.db.imported");
        if (version() == CONVERTED) return;
        try {
            Optional<OldRoster> stored = Database.peek(
                    database,
                    version(),
                    "SELECT bytes FROM directory WHERE only = 0",
                    row -> OldRoster.read(new WireReader(requireNonNullElse(row.getBytes(1), new byte[0]))));
            if (stored.filter(roster -> !roster.newsroom().equals(newsroom)).isPresent()) throw notOurs();
        } catch (Database.Damaged _) {
            // The import takes what is intact.
        }
    }

    @Override
    public Optional<byte[]> answer(byte[] request, boolean hasRoster) {
        return OldDirectory.isRequest(request) ? Optional.of(answer(hasRoster)) : Optional.empty();
    }

    /** It is empty until the import is done. */
    private byte[] answer(boolean hasRoster) {
        try {
            if (isDone)
                return OldDirectory.response(
                        hasRoster, Files.exists(directory) ? Files.readAllBytes(directory) : new byte[0]);
        } catch (IOException _) {
            // The caller asks again.
        }
        return new byte[0];
    }

    /** The disk still counts as empty afterwards, until {@code publish} founds the group or the host has caught up. */
    @Override
    public void importMail(Importer importer) throws IOException {
        if (!Database.isAbsent(database) && version() != CONVERTED) {
            rollBack();
            new Pass(importer).run();
            Platform.current().disk().publish(database, imported);
        }
        if (Files.exists(imported)) eraseOldFiles();
        if (Database.isAbsent(database) && Files.exists(directory))
            Database.open(database, CONVERTED, List.of()).close();
        isDone = true;
    }

    private int version() throws IOException {
        return Database.versionAmong(database, LAST, EARLY, LATE, CONVERTED);
    }

    /** Opening it undoes a commit that was cut short, and finishes a mending. */
    private void rollBack() throws IOException {
        try {
            Database.open(database, version(), List.of()).close();
        } catch (Database.Damaged _) {
            // Its pages can be read all the same.
        }
    }

    private void eraseOldFiles() throws IOException {
        if (Files.isDirectory(chunks)) {
            try (var files = Files.list(chunks)) {
                for (Path file : files.filter(Files::isRegularFile).toList()) Files.delete(file);
            }
        }
        Database.erase(database.resolveSibling("host.db-journal"));
        Database.erase(imported);
    }

    private static IOException notOurs() {
        return new IOException("nothing in it belongs to the newsroom of this host key");
    }

    private final class Pass {
        private final Importer importer;
        private final Map<ItemId, Long> proofs = new HashMap<>();
        private final List<Entry> batch = new ArrayList<>();
        private boolean hasOurs;
        private boolean hasOthers;

        Pass(Importer importer) {
            this.importer = importer;
        }

        void run() throws IOException {
            if (version() == EARLY) {
                RowScanner.scan(
                        database,
                        EARLY_TOMBSTONE + 1,
                        row -> onRowOfItems(row, 0, OldItems.asEarly(row.bytes(EARLY_TOMBSTONE))));
                RowScanner.scan(
                        database,
                        EARLY_BODY + 1,
                        row -> onBody(row, row.number(EARLY_PROOF), OldItems.asEarly(row.bytes(EARLY_BODY))));
            } else {
                RowScanner.scan(
                        database, TOMBSTONE + 1, row -> onRowOfItems(row, row.number(PROOF), row.bytes(TOMBSTONE)));
            }
            RowScanner.scan(database, VALUE + 1, this::onBodyOrDirectory);
            if (hasOthers && !hasOurs) throw notOurs();
            flush();
        }

        private void onRowOfItems(RowScanner.Row row, long proof, byte[] ofTombstone) throws IOException {
            if (row.bytes(ID).length != Id.SIZE) return;
            proofs.put(new ItemId(row.bytes(ID)), proof);
            Tombstone tombstone = parse(ofTombstone, Tombstone::read).orElse(null);
            if (tombstone != null && isNamedBy(row, tombstone.item(records.newsroom())))
                add(new NewsroomRecord.Deletion(proof, tombstone));
        }

        /** False if the bytes are no item. The proof is 0 if the row has none. */
        private boolean onBody(RowScanner.Row row, long proof, byte[] bytes) throws IOException {
            Item item = parse(bytes, in -> Item.read(in, records.newsroom())).orElse(null);
            if (item == null) return false;
            // Only an id shows that an item is intact, if nothing signs for it.
            if (item.isSigned() || proofs.containsKey(item.id()) || isNamedBy(row, item.id()))
                add(new NewsroomRecord.Mail(proof != 0 ? proof : proofs.getOrDefault(item.id(), 0L), item));
            return true;
        }

        private void onBodyOrDirectory(RowScanner.Row row) throws IOException {
            byte[] bytes = row.bytes(VALUE);
            if (onBody(row, 0, bytes)) return;
            if (parse(bytes, in -> OldDirectory.read(in, records.newsroom())).isPresent()) {
                // One that its page does not list may be a part of what a stranger has stored.
                if (row.isListed()) PrivateFiles.replace(directory, bytes);
                hasOurs = true;
            } else {
                hasOthers |= OldRoster.begins(bytes) && bytes.length > Crypto.SIGNATURE + Id.SIZE;
            }
        }

        private void add(NewsroomRecord record) throws IOException {
            hasOurs = true;
            batch.add(records.entryOf(records.withBaseEffort(record)));
            if (batch.size() == BATCH) flush();
        }

        private void flush() throws IOException {
            importer.add(batch);
            for (Entry entry : batch) {
                if (entry.chunks().count() > 0)
                    importer.addChunks(entry.id(), chunks.resolve(Encoding.hex(entry.id())));
            }
            batch.clear();
        }
    }

    /** The hash of damaged bytes has nothing in common with the stored id, so one that is close shows damage to that id. */
    private static boolean isNamedBy(RowScanner.Row row, ItemId computed) {
        byte[] hash = computed.reveal();
        byte[] stored = row.bytes(ID);
        return stored.length == hash.length
                && IntStream.range(0, hash.length)
                                .filter(i -> hash[i] == stored[i])
                                .count()
                        >= hash.length / 2;
    }

    private static <T> Optional<T> parse(byte[] bytes, Encoding.Reader<T> reader) {
        try {
            return Optional.of(Encoding.whole(bytes, reader));
        } catch (Malformed _) {
            return Optional.empty();
        }
    }
}
