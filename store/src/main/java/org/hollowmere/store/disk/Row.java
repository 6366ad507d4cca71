package org.hollowmere.store.disk;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.zip.CRC32C;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;

/** A row of the table of records. SQLite has no checksums, so each row has its own. */
record Row(
        long position,
        RecordId id,
        long version,
        int kind,
        Tag box,
        int expires,
        Tag account,
        long size,
        int allChunks,
        byte[] floor,
        byte[] bytes) {
    static final String COLUMNS =
            "position, id, version, kind, box, expires, account, size, all_chunks, coalesce(floor, x''), bytes, checksum";

    /** Of the table. */
    static final int COLUMN_COUNT = 12;

    static Row of(long position, Entry entry) {
        byte[] floor = entry.floor().map(RecordId::reveal).orElse(new byte[0]);
        return new Row(
                position,
                entry.id(),
                entry.version(),
                entry.kind(),
                entry.box(),
                entry.expires(),
                entry.account(),
                entry.size(),
                entry.chunks().count(),
                floor,
                entry.bytes());
    }

    /** From {@link #COLUMNS}. */
    static Row read(ResultSet from) throws SQLException, Malformed {
        var row = new Row(
                from.getLong(1),
                id(from, 2),
                from.getLong(3),
                from.getInt(4),
                tag(from, 5),
                from.getInt(6),
                tag(from, 7),
                from.getLong(8),
                from.getInt(9),
                blob(from, 10),
                blob(from, 11));
        if (row.checksum() != from.getLong(12)) throw new Malformed("a row's checksum is wrong");
        return row;
    }

    static RecordId id(ResultSet row, int column) throws SQLException, Malformed {
        return Encoding.whole(blob(row, column), RecordId::read);
    }

    static Tag tag(ResultSet row, int column) throws SQLException, Malformed {
        return Encoding.whole(blob(row, column), Tag::read);
    }

    /** Damage may have made any column NULL. */
    static byte[] blob(ResultSet row, int column) throws SQLException {
        return requireNonNullElse(row.getBytes(column), new byte[0]);
    }

    static long crc(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }

    void insertInto(Database database) throws IOException {
        database.update(
                "INSERT INTO records VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, nullif(?, x''), ?, ?)",
                position,
                id,
                version,
                kind,
                box,
                expires,
                account,
                size,
                allChunks,
                floor,
                checksum(),
                bytes);
    }

    /** Its lower half is of the bytes alone, so that a salvage can tell whether those are intact. */
    long checksum() {
        var facts = new WireWriter()
                .bytes(id.reveal())
                .i64(version)
                .u32(kind)
                .bytes(box.reveal())
                .u32(expires)
                .bytes(account.reveal())
                .i64(size)
                .u32(allChunks)
                .bytes(floor);
        return crc(facts.toBytes()) << Integer.SIZE | crc(bytes);
    }
}
