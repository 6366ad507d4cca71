package org.hollowmere.store.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;

/** Puts the data of an earlier version on a host's disk, before the host begins a run. Each step can be repeated. */
public final class Importer implements Closeable {
    /** Runs at each start once the disk is checked, while the host answers that it is starting. After a failure it runs again. */
    @FunctionalInterface
    public interface Migration {
        Migration NONE = _ -> {};

        void run(Importer disk) throws IOException;
    }

    private final Shelf shelf;
    private final Writer writer;
    private final Bulk bulk;

    /** For a host that is not running. */
    public Importer(Path folder, SeatKey key, Policy policy) throws IOException {
        this(new Shelf(folder, key.view().group(), key.address(), policy, Long.MAX_VALUE, () -> {}));
    }

    public Importer(Shelf shelf) throws IOException {
        this.shelf = shelf;
        writer = new Writer(shelf, () -> {});
        bulk = new Bulk(shelf, () -> {});
        shelf.open(true);
    }

    /** They are synced when it returns. The policy's admission is not asked. */
    public void add(List<Entry> entries) throws IOException {
        for (Holding holding : writer.store(entries.stream()
                .map(entry -> new Writer.Offer(entry, Policy.Admission.GRANTED))
                .toList())) {
            if (holding.refusal().isPresent()) throw new IOException("the disk is full or failing");
        }
    }

    /** Takes those chunks of a record that are intact in a file, from the first on, by a hard link if the disk has them. */
    public void addChunks(RecordId id, Path file) throws IOException {
        bulk.adopt(id, file);
    }

    /**
     * Makes it one of a new group's first disks, which needs no founding over the network. Only ever for a disk that is new
     * with its group, or has all that it had under the earlier version.
     */
    public void found() throws IOException {
        if (shelf.trust() == Trust.EMPTY) shelf.setTrust(Trust.FOUNDING);
    }

    @Override
    public void close() throws IOException {
        shelf.close();
    }
}
