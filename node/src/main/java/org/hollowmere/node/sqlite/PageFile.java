package org.hollowmere.node.sqlite;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The pages of a database, as in section 1 of SQLite's "Database File Format". They are numbered from 1. Nobody else
 * may write to the file meanwhile.
 */
final class PageFile {
    private static final int HEADER_BYTES = 100;
    static final int PAGE_SIZE = 16;
    private static final int WRITE_VERSION = 18;
    private static final int FIRST_TRUNK = 32;
    private static final int AUTO_VACUUM = 52;
    private static final int VERSION_VALID_FOR = 92;

    static final int INDEX_INTERIOR = 2;
    private static final int TABLE_INTERIOR = 5;
    static final int INDEX_LEAF = 10;
    private static final int TABLE_LEAF = 13;
    private static final int FIRST_FREEBLOCK = 1;
    static final int CELL_COUNT = 3;
    private static final int CONTENT_START = 5;

    /** Too large for the two bytes that give a page's size, or the start of its content. */
    static final int LARGEST_PAGE = 1 << 16;

    @FunctionalInterface
    interface Sync {
        void run() throws IOException;
    }

    private final RandomAccessFile file;
    private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    private final ByteBuffer page;
    private final byte[] zeros;
    private final int count;
    private int lastRead;

    /** The offset of the last byte of each range that has been zeroed, and is not yet synced. */
    private final List<Long> unsynced = new ArrayList<>();

    PageFile(RandomAccessFile file) throws IOException {
        this.file = file;
        file.readFully(header.array());
        // A write-ahead log has newer pages than the file, and auto-vacuum has pages that could pass for a b-tree's.
        if (header.get(WRITE_VERSION) != 1 || header.getInt(AUTO_VACUUM) != 0) {
            throw new IOException("another program has turned on its write-ahead log or auto-vacuum");
        }
        int size = header.getChar(PAGE_SIZE) == 1 ? LARGEST_PAGE : header.getChar(PAGE_SIZE);
        page = ByteBuffer.allocate(size);
        zeros = new byte[size];
        count = Math.toIntExact(file.length() / size);
    }

    int count() {
        return count;
    }

    /** The leaves of the free list. Its trunks are not among them, since they hold the list. */
    BitSet freePages() throws IOException {
        var leaves = new BitSet();
        var trunks = new BitSet();
        for (int trunk = header.getInt(FIRST_TRUNK); exists(trunk) && !trunks.get(trunk); trunk = page.getInt(0)) {
            trunks.set(trunk);
            read(trunk);
            int listed = Math.min(page.getInt(Integer.BYTES), zeros.length / Integer.BYTES - 2);
            for (int i = 0; i < listed; i++) {
                int leaf = page.getInt((2 + i) * Integer.BYTES);
                if (exists(leaf)) leaves.set(leaf);
            }
        }
        return leaves;
    }

    boolean isBlank(int number) throws IOException {
        read(number);
        return Arrays.equals(page.array(), zeros);
    }

    int checksum(int number) throws IOException {
        if (number != lastRead) read(number);
        return checksum(number, page);
    }

    /** Of the first page it covers only the header's middle, since a commit changes the counters on either side. */
    static int checksum(int number, ByteBuffer page) {
        var crc = new CRC32C();
        crc.update(number == 1 ? page.slice(FIRST_TRUNK, VERSION_VALID_FOR - FIRST_TRUNK) : page.duplicate());
        return (int) crc.getValue();
    }

    void zero(int number) throws IOException {
        zero(number, 0, zeros.length);
    }

    /** Zeroes the gap between a b-tree page's cell pointers and its cells. Any other page, or a damaged one, is left. */
    void zeroUnallocatedSpace(int number) throws IOException {
        read(number);
        // Overflow pages and trunks begin with the number of the next one, whatever else a sender has put in them.
        if (page.getInt(0) <= count) return;
        int pointers = switch (page.get(0)) {
            case INDEX_LEAF, TABLE_LEAF -> 8;
            case INDEX_INTERIOR, TABLE_INTERIOR -> 12;
            default -> 0;
        };
        int from = pointers + Character.BYTES * page.getChar(CELL_COUNT);
        int to = page.getChar(CONTENT_START) == 0 ? LARGEST_PAGE : page.getChar(CONTENT_START);
        if (pointers == 0 || from >= to || to > zeros.length) return;
        if (page.getChar(FIRST_FREEBLOCK) != 0 && page.getChar(FIRST_FREEBLOCK) < to) return;
        for (int pointer = pointers; pointer < from; pointer += Character.BYTES) {
            if (page.getChar(pointer) < to) return;
        }
        if (!Arrays.equals(page.array(), from, to, zeros, from, to)) zero(number, from, to);
    }

    /**
     * After a failed sync the system's cache shows the zeros, though they may never reach the disk. So a byte is then left in
     * each range, for which the next scrub, in this process or another, writes the range again.
     */
    void sync(Sync sync) throws IOException {
        try {
            if (!unsynced.isEmpty()) sync.run();
        } catch (IOException e) {
            for (long offset : unsynced) {
                file.seek(offset);
                file.write(1);
            }
            throw e;
        }
    }

    private boolean exists(int number) {
        return number > 1 && number <= count;
    }

    private void read(int number) throws IOException {
        file.seek((number - 1L) * zeros.length);
        file.readFully(page.array());
        lastRead = number;
    }

    private void zero(int number, int from, int to) throws IOException {
        lastRead = 0;
        unsynced.add((number - 1L) * zeros.length + to - 1);
        file.seek((number - 1L) * zeros.length + from);
        file.write(zeros, from, to - from);
    }
}
