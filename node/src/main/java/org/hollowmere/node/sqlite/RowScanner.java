package org.hollowmere.node.sqlite;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows in a damaged database without following its b-trees, as in sections 1.6 and 2.1 of SQLite's "Database
 * File Format". So damage costs only the row that it is in, with its lengths and its chain of overflow pages.
 *
 * <p>It cannot say to which table a row belongs, and it may find stale rows, or bytes that only look like one. The
 * caller must verify each. Nobody may write to the file meanwhile.
 */
public final class RowScanner {
    /** SQLite's default, which no one flipped bit turns into another valid size. */
    private static final int DEFAULT_PAGE = 4096;

    private static final int SMALLEST_PAGE = 512;
    private static final int LEAF_HEADER = 8;
    private static final int LONGEST_ROW = 64 << 20;
    private static final int FIRST_STRING_TYPE = 12;
    private static final int[] NUMBER_SIZES = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0};

    /**
     * A row of any table.
     *
     * @param isListed whether its page points to it. If not, it is stale or the page is damaged.
     * @param columns a blob or a text is a {@code byte[]}, and anything else a {@code Long}
     * @param types their serial types
     */
    public record Row(long id, boolean isListed, List<Object> columns, List<Integer> types) {
        public boolean isBlob(int column) {
            return types.get(column) >= FIRST_STRING_TYPE && types.get(column) % 2 == 0;
        }

        /** Empty if the column is no blob or text. */
        public byte[] bytes(int column) {
            return columns.get(column) instanceof byte[] bytes ? bytes : new byte[0];
        }

        /** 0 if the column is NULL, a blob or a text. */
        public long number(int column) {
            return columns.get(column) instanceof Long number ? number : 0;
        }
    }

    @FunctionalInterface
    public interface Visitor {
        void visit(Row row) throws IOException;
    }

    private record Cell(Row row, int end) {}

    private final RandomAccessFile file;
    private final long fileLength;
    private final int pageSize;

    private RowScanner(RandomAccessFile file) throws IOException {
        this.file = file;
        fileLength = file.length();
        file.seek(PageFile.PAGE_SIZE);
        int size = fileLength < SMALLEST_PAGE ? 0 : file.readChar();
        if (size == 1) size = PageFile.LARGEST_PAGE;
        pageSize = size >= SMALLEST_PAGE && Integer.bitCount(size) == 1 ? size : DEFAULT_PAGE;
    }

    /** Visits the rows that have so many columns. */
    public static void scan(Path database, int columns, Visitor visitor) throws IOException {
        try (var file = new RandomAccessFile(database.toFile(), "r")) {
            var scanner = new RowScanner(file);
            for (long page = 2; scanner.exists(page); page++) scanner.scanPage(scanner.read(page), columns, visitor);
        }
    }

    /** It tries every offset, since the page's header and its cell pointers may be what is damaged. */
    private void scanPage(ByteBuffer page, int columns, Visitor visitor) throws IOException {
        // Overflow pages and free ones begin with the number of a page, or with 0.
        if (Integer.toUnsignedLong(page.getInt(0)) <= fileLength / pageSize) return;
        if (isOfIndex(page)) return; // A sender may have chosen a key that looks like the start of a row.
        var listed = new BitSet();
        int pointersEnd = Math.min(pageSize, LEAF_HEADER + Character.BYTES * page.getChar(PageFile.CELL_COUNT));
        for (int at = LEAF_HEADER; at < pointersEnd; at += Character.BYTES) listed.set(page.getChar(at));

        for (int at = LEAF_HEADER; at < pageSize; ) {
            Cell cell = cellAt(page.position(at), listed.get(at));
            if (cell != null && cell.row.columns.size() == columns) visitor.visit(cell.row);
            // What a sender has put inside a row is not searched for more rows.
            at = cell != null && cell.row.isListed ? cell.end : at + 1;
        }
    }

    /** Its type alone does not show that, since it may be what is damaged. */
    private boolean isOfIndex(ByteBuffer page) throws IOException {
        int type = page.get(0);
        if (type != PageFile.INDEX_LEAF && type != PageFile.INDEX_INTERIOR) return false;
        int firstCell = page.getChar(LEAF_HEADER);
        return firstCell >= pageSize || cellAt(page.position(firstCell), true) == null;
    }

    /** Null unless the length of the row is the sum of those of its columns. */
    private @Nullable Cell cellAt(ByteBuffer page, boolean isListed) throws IOException {
        long length = varint(page);
        long id = varint(page);
        int start = page.position();
        long headerSize = varint(page);
        if (length > LONGEST_ROW || headerSize < 2 || headerSize > length) return null;
        int local = localSize((int) length);
        int end = start + local + (local < length ? Integer.BYTES : 0);
        if (headerSize > local || end > pageSize) return null;

        var types = new ArrayList<Integer>();
        long sum = headerSize;
        while (page.position() < start + headerSize) {
            long type = varint(page);
            boolean isReserved = type >= NUMBER_SIZES.length && type < FIRST_STRING_TYPE;
            if (type < 0 || type > 2L * LONGEST_ROW || isReserved) return null;
            types.add((int) type);
            sum += sizeOf((int) type);
        }
        if (sum != length || page.position() != start + headerSize) return null;

        var payload = ByteBuffer.allocate((int) length).put(page.slice(start, local));
        for (long next = payload.hasRemaining() ? page.getInt(start + local) : 0; payload.hasRemaining(); ) {
            if (!exists(next)) return null;
            ByteBuffer overflow = read(next);
            next = overflow.getInt();
            payload.put(overflow.slice(Integer.BYTES, Math.min(payload.remaining(), overflow.remaining())));
        }
        payload.position((int) headerSize);
        return new Cell(
                new Row(
                        id,
                        isListed,
                        types.stream().map(type -> value(type, payload)).toList(),
                        types),
                end);
    }

    /** How much of a row is in its leaf. */
    private int localSize(int length) {
        int most = pageSize - 35;
        if (length <= most) return length;
        int least = (pageSize - 12) * 32 / 255 - 23;
        int fillsOverflowPages = least + (length - least) % (pageSize - Integer.BYTES);
        return fillsOverflowPages <= most ? fillsOverflowPages : least;
    }

    private static int sizeOf(int type) {
        return type < FIRST_STRING_TYPE ? NUMBER_SIZES[type] : (type - FIRST_STRING_TYPE) / 2;
    }

    private static Object value(int type, ByteBuffer payload) {
        byte[] bytes = new byte[sizeOf(type)];
        payload.get(bytes);
        if (type >= FIRST_STRING_TYPE) return bytes;
        if (bytes.length == 0) return type == NUMBER_SIZES.length - 1 ? 1L : 0L;
        long number = bytes[0];
        for (int i = 1; i < bytes.length; i++) number = number << Byte.SIZE | Byte.toUnsignedInt(bytes[i]);
        return number;
    }

    /** Negative if the page ends first. */
    private static long varint(ByteBuffer page) {
        long value = 0;
        for (int i = 0; page.hasRemaining(); i++) {
            int next = Byte.toUnsignedInt(page.get());
            if (i == Long.BYTES) return value << Byte.SIZE | next;
            value = value << 7 | (next & 0x7f);
            if (next < 0x80) return value;
        }
        return -1;
    }

    private boolean exists(long page) {
        return page > 1 && page <= fileLength / pageSize;
    }

    private ByteBuffer read(long page) throws IOException {
        byte[] bytes = new byte[pageSize];
        file.seek((page - 1) * pageSize);
        file.readFully(bytes);
        return ByteBuffer.wrap(bytes);
    }
}
