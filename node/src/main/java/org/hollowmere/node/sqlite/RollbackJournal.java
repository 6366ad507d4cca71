package org.hollowmere.node.sqlite;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;

/** Finds a database's journal, and reads that of an open transaction: section 3 of SQLite's "Database File Format". */
public final class RollbackJournal {
    private static final int HEADER_BYTES = 28;
    private static final int RECORD_COUNT = 8;
    private static final int NONCE = 12;
    private static final int SECTOR_SIZE = 20;
    private static final int PAGE_SIZE = 24;
    private static final int CHECKSUM_STRIDE = 200;

    private RollbackJournal() {}

    /** If the database's name is a symbolic link, SQLite keeps the journal beside its target. */
    public static Path of(Path database) {
        Path file = database;
        try {
            if (Files.isSymbolicLink(database)) file = database.toRealPath();
        } catch (IOException _) {
            // A link to nothing is like a missing file.
        }
        return file.resolveSibling(file.getFileName() + "-journal");
    }

    /** Whether SQLite has yet to undo a transaction with it. */
    public static boolean isHot(Path journal) throws IOException {
        if (Files.notExists(journal)) return false;
        try (var in = Files.newInputStream(journal)) {
            return in.read() > 0;
        }
    }

    /** Each page that was in use before the transaction and that it has changed so far: its old bytes, and its number. */
    static void forEachPage(Path journal, ObjIntConsumer<ByteBuffer> action) throws IOException {
        if (Files.notExists(journal)) return;
        try (var in = new RandomAccessFile(journal.toFile(), "r")) {
            long length = in.length();
            var header = ByteBuffer.allocate(HEADER_BYTES);
            // A large transaction has several segments, each with a header in a sector of its own.
            for (long at = 0; at + HEADER_BYTES <= length; ) {
                in.seek(at);
                in.readFully(header.array());
                int sectorSize = header.getInt(SECTOR_SIZE);
                int pageSize = header.getInt(PAGE_SIZE);
                // If nothing has changed yet, the header is what the last commit or a crash left.
                if (!isSize(sectorSize) || !isSize(pageSize)) return;
                var record = ByteBuffer.allocate(Integer.BYTES + pageSize + Integer.BYTES);
                // The last segment has no count yet. It ends with the file, or where an older journal's bytes begin.
                int count = header.getInt(RECORD_COUNT);
                at += sectorSize;
                in.seek(at);
                for (int i = 0; count <= 0 || i < count; i++, at += record.capacity()) {
                    if (at + record.capacity() > length) return;
                    in.readFully(record.array());
                    if (record.getInt(0) <= 0 || !hasRightChecksum(record, header.getInt(NONCE))) return;
                    action.accept(record.slice(Integer.BYTES, pageSize), record.getInt(0));
                }
                at = Math.ceilDiv(at, sectorSize) * sectorSize;
            }
        }
    }

    private static boolean isSize(int bytes) {
        return bytes > HEADER_BYTES && bytes <= PageFile.LARGEST_PAGE;
    }

    private static boolean hasRightChecksum(ByteBuffer record, int nonce) {
        int endOfPage = record.capacity() - Integer.BYTES;
        int sum = nonce;
        for (int i = endOfPage - CHECKSUM_STRIDE; i > Integer.BYTES; i -= CHECKSUM_STRIDE) {
            sum += Byte.toUnsignedInt(record.get(i));
        }
        return sum == record.getInt(endOfPage);
    }
}
