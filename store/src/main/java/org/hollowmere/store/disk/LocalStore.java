package org.hollowmere.store.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.protocol.Range;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.sql.Database;

/**
 * Records without chunks in one file, with no group around it. Nothing is copied to or from it, so a change can be atomic,
 * and erasing needs no tombstone. Nobody else has a copy, so damage is thrown as {@link Database.Damaged}, and the file is
 * left as it is. For one thread at a time.
 */
public final class LocalStore implements Closeable {
    /** Some records' bytes, in the order of their ids. */
    public record Page(List<byte[]> records, boolean more) {}

    private final RecordTable table;

    private LocalStore(RecordTable table) {
        this.table = table;
    }

    /**
     * Reads and checks the whole file, or makes one. One damaged index is mended.
     *
     * @param scale gives a record's share of {@link #roomToErase}, from its bytes
     */
    public static LocalStore open(Path file, Format format, ToLongFunction<byte[]> scale) throws IOException {
        if (Files.exists(file) && Files.size(file) == 0) throw new Database.Damaged("it is empty");
        try {
            return load(file, format, scale);
        } catch (Database.Damaged damage) {
            try (Database database = RecordTable.openDatabase(file)) {
                database.mendOneIndex(RecordTable.SCHEMA);
            } catch (IOException _) {
                throw damage;
            }
            return load(file, format, scale);
        }
    }

    private static LocalStore load(Path file, Format format, ToLongFunction<byte[]> scale) throws IOException {
        var beside = new ChunkFiles(file.toAbsolutePath().resolveSibling(""));
        var table = new RecordTable(
                RecordTable.openDatabase(file), format, (_, record) -> scale.applyAsLong(record), beside, 0, 0);
        try {
            table.load();
            return new LocalStore(table);
        } catch (IOException e) {
            table.close();
            throw e;
        }
    }

    /** Replaces a file that is closed by one with those of its records that are intact. */
    public static void salvage(Path file, Format format) throws IOException {
        Salvage.run(
                file, format, new Label(new GroupId(new byte[Id.SIZE]), new Address(new byte[Id.SIZE]), Trust.EMPTY));
    }

    /** All or nothing. Each record takes the place of any with its id. What is erased is in no file when it returns. */
    public void commit(List<Entry> written, List<RecordId> erased) throws IOException {
        table.transaction(() -> {
            for (RecordId id : erased) {
                Optional<Row> row = table.row(id);
                if (row.isPresent()) table.erase(row.get());
            }
            for (Entry entry : written) table.put(entry);
        });
        if (table.mayHoldDeletedRows()) throw new IOException("what was erased could not be overwritten");
    }

    public Optional<byte[]> get(RecordId id) throws IOException {
        return table.row(id).map(Row::bytes);
    }

    /** The next few, in their order. It reads no record. */
    public List<RecordId> idsIn(Tag box, RecordId after) throws IOException {
        return table.idsIn(box, after.reveal(), Range.Key.LAST.id(), Entry.MAX_BATCH);
    }

    /** The page ends with the record that reaches {@code bytes}. */
    public Page scan(Tag box, RecordId after, int bytes) throws IOException {
        List<RecordId> ids = idsIn(box, after);
        var records = new ArrayList<byte[]>();
        for (int room = bytes; room > 0 && records.size() < ids.size(); room -= records.getLast().length) {
            records.add(get(ids.get(records.size())).orElseThrow(() -> new Database.Damaged("an index names no row")));
        }
        return new Page(records, records.size() < ids.size() || ids.size() == Entry.MAX_BATCH);
    }

    public long bytesOf(Tag account) {
        return table.bytesOf(account);
    }

    /** What all its records need of the disk before they can be erased. */
    public long roomToErase() {
        return table.roomToErase();
    }

    /** On the disk, and in pages of the file that can be used again. */
    public long freeBytes() throws IOException {
        table.measureDisk();
        return table.freeDisk();
    }

    @Override
    public void close() throws IOException {
        table.close();
    }
}
