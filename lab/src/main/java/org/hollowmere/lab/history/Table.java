package org.hollowmere.lab.history;

import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.Arrays;

/** The events of one kind, as rows of numbers. In a history they are sorted: by whom they are about, then by time. */
public final class Table {
    private final Kind kind;
    private final int width;
    private long[] cells = new long[0];
    private int size;

    Table(Kind kind) {
        this.kind = kind;
        this.width = kind.fields().size();
    }

    public Kind kind() {
        return kind;
    }

    public int size() {
        return size;
    }

    public int who(int row) {
        return (int) get(row, Kind.WHO);
    }

    public long time(int row) {
        return get(row, Kind.TIME);
    }

    public long get(int row, int column) {
        return cells[row * width + column];
    }

    public int getInt(int row, int column) {
        return (int) get(row, column);
    }

    public boolean is(int row, int column) {
        return get(row, column) != 0;
    }

    public long sum(String field) {
        long sum = 0;
        for (int row = 0, column = kind.column(field); row < size; row++) sum += get(row, column);
        return sum;
    }

    /** The first row that is about {@code who} at or after {@code t}, or about someone later. */
    public int seek(int who, long t) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (who(middle) < who || (who(middle) == who && time(middle) < t)) low = middle + 1;
            else high = middle;
        }
        return low;
    }

    /** The rows about {@code who} run from {@code start(who)} up to {@code start(who + 1)}. */
    public int start(int who) {
        return seek(who, Long.MIN_VALUE);
    }

    /** The time of the first event about {@code who} at or after {@code t}, or {@link Long#MAX_VALUE}. */
    public long next(int who, long t) {
        int row = seek(who, t);
        return row < size && who(row) == who ? time(row) : Long.MAX_VALUE;
    }

    void add(long[] row) {
        makeRoom(size + 1);
        System.arraycopy(row, 0, cells, size++ * width, width);
    }

    void addAll(Table other) {
        makeRoom(size + other.size);
        System.arraycopy(other.cells, 0, cells, size * width, other.size * width);
        size += other.size;
    }

    /** Orders by every column, so that the result does not depend on the order in which the rows came. */
    void sort() {
        int[] order = IndirectSort.mergesort(
                0,
                size,
                (a, b) -> Arrays.compare(cells, a * width, (a + 1) * width, cells, b * width, (b + 1) * width));
        long[] sorted = new long[size * width];
        for (int row = 0; row < size; row++) System.arraycopy(cells, order[row] * width, sorted, row * width, width);
        cells = sorted;
    }

    private void makeRoom(int rows) {
        int needed = Math.multiplyExact(rows, width);
        if (needed > cells.length) cells = Arrays.copyOf(cells, Math.max(needed, cells.length + cells.length / 2));
    }
}
