package org.hollowmere.store.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.sqlite.RowScanner;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;

/** Fills a new database with every record in a damaged file that still verifies. No index of that file is used. */
final class Salvage {
    // The columns of `records` and `label` in RecordTable.SCHEMA.

    private static final int ID = 1;
    private static final int CHECKSUM = 10;
    private static final int BYTES = 11;
    private static final int LABEL = 1;

    private final Format format;
    private final Database fresh;
    private final Set<Long> provisional = new HashSet<>();
    private Label label;
    private boolean isOurs;
    private boolean hasForeignRecords;
    private long position;

    private Salvage(Format format, Database fresh, Label label) {
        this.format = format;
        this.fresh = fresh;
        this.label = label;
    }

    /** The file is closed. Until the new one is whole, it is left as it is. */
    static void run(Path file, Format format, Label owner) throws IOException {
        if (Platform.current().disk().freeSpace(file) < Files.size(file))
            throw new IOException("there is no room to mend its database");
        Database.replace(file, RecordTable.VERSION, RecordTable.SCHEMA, fresh -> {
            var salvage = new Salvage(format, fresh, owner);
            RowScanner.scan(file, LABEL + 1, row -> {
                salvage.onLabel(row);
                salvage.onProvisional(row);
            });
            RowScanner.scan(file, Row.COLUMN_COUNT, salvage::onRecord);
            if (salvage.hasForeignRecords && !salvage.isOurs) throw new Label.OtherGroup();
            // What the damage has taken must not pass for erased.
            RecordTable.save(
                    fresh, salvage.label.trust() == Trust.USED ? salvage.label.with(Trust.REOPENED) : salvage.label);
        });
    }

    /** One that its page does not list may be a part of what a stranger has stored. */
    private void onLabel(RowScanner.Row row) throws IOException {
        try {
            if (!row.isListed()) return;
            label = label.after(Label.parse(row.bytes(LABEL)));
            isOurs = true;
        } catch (Malformed _) {
            // Without a label, the disk counts as one that has never caught up.
        }
    }

    /** Rows that a crash left between their two commits had no receipt, and may have been late. */
    private void onProvisional(RowScanner.Row row) {
        try {
            if (row.isListed() && row.id() == 1) provisional.addAll(RecordTable.positions(row.bytes(LABEL)));
        } catch (Malformed _) {
            // It is another table's row, or the damage.
        }
    }

    /** Not all of a record need be signed, so its checksum must agree too, but for one bit, which may be what has flipped. */
    private void onRecord(RowScanner.Row row) throws IOException {
        byte[] bytes = row.bytes(BYTES);
        if (bytes.length == 0 || provisional.contains(row.id())) return;
        boolean isIntact = Integer.bitCount((int) (row.number(CHECKSUM) ^ Row.crc(bytes))) <= 1;
        Entry entry;
        try {
            entry = format.verify(bytes);

        } catch (Malformed e) {
            if (!isIntact) return;
            if (row.isListed() && Encoding.isOtherVersion(e)) throw new Database.OtherVersion();
            hasForeignRecords = true;
            return;
        }
        if (!isIntact) {
            Optional<Entry> mended =
                    Arrays.equals(row.bytes(ID), entry.id().reveal()) ? format.mend(entry) : Optional.empty();
            if (mended.isEmpty()) return;
            entry = mended.get();
        }
        isOurs = true;
        if (fresh.number("SELECT count(*) FROM records WHERE id = ? AND version >= ?", entry.id(), entry.version()) > 0)
            return;
        fresh.update("DELETE FROM records WHERE id = ?", entry.id());
        Row.of(++position, entry).insertInto(fresh);
    }
}
