package org.hollowmere.mail.facts;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A set of records in {@link Rows}, sorted by their fields. A field is a number, a flag, a position, a key, a name or some bytes. */
final class Table<R> {
    private static final int LONGEST_PAGE = 256;

    /** Reads a row's fields in turn. */
    static final class Fields {
        private final Rows.Row row;
        private int next = 1;

        private Fields(Rows.Row row) {
            this.row = row;
        }

        long number() {
            return row.fields()[next++];
        }

        boolean flag() {
            return number() != 0;
        }

        Position position() {
            return new Position(number(), number() ^ Long.MIN_VALUE, number() ^ Long.MIN_VALUE);
        }

        Key key() {
            return new Key(number(), number(), number(), flag());
        }

        MessageName name() {
            return new MessageName(number(), number());
        }

        byte[] bytes() {
            int length = (int) number();
            var padded = ByteBuffer.allocate(Math.ceilDiv(length, Long.BYTES) * Long.BYTES);
            while (padded.hasRemaining()) padded.putLong(number());
            return Arrays.copyOf(padded.array(), length);
        }

        long stamp() {
            return row.stamp();
        }
    }

    /** The tables that share some rows, and the clock that stamps them. */
    static final class Space {
        private final Rows rows;
        private final LongSupplier clock;
        private long tables;

        Space(Rows rows, LongSupplier clock) {
            this.rows = rows;
            this.clock = clock;
        }

        <R> Table<R> table(Function<R, List<?>> fields, Function<Fields, R> reader) {
            return new Table<>(this, tables++, fields, reader);
        }

        Table<Long> numbers() {
            return table(List::of, Fields::number);
        }

        Table<MessageName> names() {
            return table(List::of, Fields::name);
        }

        /** Removes some of the rows, from that one on, that were added before that time. Returns where to go on, if anywhere. */
        long @Nullable [] forget(long[] from, long before) {
            return forget(from, tables, before);
        }

        private long @Nullable [] forget(long[] from, long nextTable, long before) {
            List<Rows.Row> page = rows.between(from, new long[] {nextTable}, LONGEST_PAGE);
            for (Rows.Row row : page) if (row.stamp() < before) rows.remove(row.fields());
            return page.isEmpty() ? null : behind(page.getLast());
        }
    }

    private final Space space;
    private final long id;
    private final Function<R, List<?>> fields;
    private final Function<Fields, R> reader;

    private Table(Space space, long id, Function<R, List<?>> fields, Function<Fields, R> reader) {
        this.space = space;
        this.id = id;
        this.fields = fields;
        this.reader = reader;
    }

    /** False if it was there. */
    boolean add(R record) {
        return space.rows.add(row(fields.apply(record)), space.clock.getAsLong());
    }

    void remove(R record) {
        space.rows.remove(row(fields.apply(record)));
    }

    /** Adds it in place of all that begin with those fields. */
    void replace(R record, Object... prefix) {
        clear(prefix);
        add(record);
    }

    void clear(Object... prefix) {
        for (R record : with(prefix)) remove(record);
    }

    /** Removes the records that were added before that time. */
    void forget(long before) {
        for (long[] from = {id}; from != null; ) from = space.forget(from, id + 1, before);
    }

    boolean has(Object... prefix) {
        return first(prefix) != null;
    }

    @Nullable
    R first(Object... prefix) {
        Iterator<R> found = with(prefix).iterator();
        return found.hasNext() ? found.next() : null;
    }

    /** The first whose first field is above this. */
    @Nullable
    R firstBeyond(Object first) {
        var found = new Scan(beyond(row(List.of(first))), new long[] {id + 1});
        return found.hasNext() ? found.next() : null;
    }

    /** Those that begin with these fields. They are read as they are needed, and the table may change meanwhile. */
    Iterable<R> with(Object... prefix) {
        long[] from = row(Arrays.asList(prefix));
        return () -> new Scan(from, beyond(from));
    }

    /** Those with that first field, whose second is at least {@code least}. */
    Iterable<R> from(long first, long least) {
        return () -> new Scan(new long[] {id, first, least}, beyond(new long[] {id, first}));
    }

    private long[] row(List<?> values) {
        LongStream.Builder row = LongStream.builder().add(id);
        for (Object value : values) {
            var _ = switch (value) {
                case Long number -> row.add(number);
                case Boolean flag -> row.add(flag ? 1 : 0);
                case Position it ->
                    row.add(it.began()).add(it.writer() ^ Long.MIN_VALUE).add(it.count() ^ Long.MIN_VALUE);
                case Key it -> row.add(it.high()).add(it.low()).add(it.sentAt()).add(it.isInDrop() ? 1 : 0);
                case MessageName it -> row.add(it.stream()).add(it.seq());
                case byte[] it -> add(it, row);
                default -> throw new IllegalArgumentException("no field: " + value.getClass());
            };
        }
        return row.build().toArray();
    }

    private static LongStream.Builder add(byte[] bytes, LongStream.Builder row) {
        row.add(bytes.length);
        var padded = ByteBuffer.wrap(Arrays.copyOf(bytes, Math.ceilDiv(bytes.length, Long.BYTES) * Long.BYTES));
        while (padded.hasRemaining()) row.add(padded.getLong());
        return row;
    }

    /** The least row that is above all with this prefix. */
    private static long[] beyond(long[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == Long.MAX_VALUE) length--;
        long[] next = Arrays.copyOf(prefix, length);
        next[length - 1]++;
        return next;
    }

    /** The least row above this one. */
    private static long[] behind(Rows.Row row) {
        long[] next = Arrays.copyOf(row.fields(), row.fields().length + 1);
        next[next.length - 1] = Long.MIN_VALUE;
        return next;
    }

    /** Most scans end at their first row, so its pages begin short. */
    private final class Scan implements Iterator<R> {
        private final long[] to;
        private long @Nullable [] from;
        private Iterator<Rows.Row> page = Collections.emptyIterator();
        private int limit = 2;

        Scan(long[] from, long[] to) {
            this.from = from;
            this.to = to;
        }

        @Override
        public boolean hasNext() {
            if (!page.hasNext() && from != null) {
                List<Rows.Row> rows = space.rows.between(from, to, limit);
                from = rows.size() < limit ? null : behind(rows.getLast());
                limit = Math.min(4 * limit, LONGEST_PAGE);
                page = rows.iterator();
            }
            return page.hasNext();
        }

        @Override
        public R next() {
            if (!hasNext()) throw new NoSuchElementException();
            return reader.apply(new Fields(page.next()));
        }
    }
}
