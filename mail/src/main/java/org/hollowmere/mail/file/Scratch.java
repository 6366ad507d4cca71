package org.hollowmere.mail.file;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.stream.LongStream;
import org.hollowmere.mail.facts.Rows;
import org.hollowmere.mail.facts.StorageFailure;
import org.jspecify.annotations.Nullable;
import org.sqlite.JDBC;

/**
 * Rows that last for one run of a mailbox, or one connection. A few are kept on the heap. More go to SQLite, which keeps what is beyond
 * 2 MB in a temporary file without a name. If that fails they may be wrong, so every later use fails too.
 */
public final class Scratch implements Rows {
    private static final int MAX_ON_HEAP = 4096;

    private record Spilled(
            Connection connection, PreparedStatement add, PreparedStatement remove, PreparedStatement between) {}

    private Rows.InMemory few = new Rows.InMemory();
    private @Nullable Spilled spilled;
    private volatile @Nullable String failure;

    /** A database with those tables, which is gone once it is closed. */
    public static Connection connect(List<String> schema) throws SQLException {
        Connection opened = JDBC.createConnection("jdbc:sqlite:file:", new Properties());
        try (var statement = opened.createStatement()) {
            statement.execute("PRAGMA journal_mode = OFF");
            statement.execute("PRAGMA secure_delete = ON");
            for (String command : schema) statement.execute(command);
        }
        opened.setAutoCommit(false);
        return opened;
    }

    /** Of such a database. */
    public static StorageFailure failure(@Nullable String why) {
        return new StorageFailure(
                StorageFailure.Kind.DISK_FULL,
                "Cannot keep a mailbox's index: " + why + ".",
                "Check that /var/tmp, or the folder that TMPDIR names, has free space.");
    }

    @Override
    public boolean hasFailed() {
        return failure != null;
    }

    @Override
    public synchronized boolean add(long[] fields, long stamp) {
        try {
            if (spilled() == null && few.size() >= MAX_ON_HEAP) spill();
            if (spilled == null) return few.add(fields, stamp);
            spilled.add.setBytes(1, bytes(fields));
            spilled.add.setLong(2, stamp);
            return spilled.add.executeUpdate() > 0;
        } catch (SQLException e) {
            throw fail(e);
        }
    }

    @Override
    public synchronized void remove(long[] fields) {
        Spilled table = spilled();
        try {
            if (table == null) {
                few.remove(fields);
            } else {
                table.remove.setBytes(1, bytes(fields));
                table.remove.executeUpdate();
            }
        } catch (SQLException e) {
            throw fail(e);
        }
    }

    @Override
    public synchronized List<Row> between(long[] from, long[] to, int limit) {
        Spilled table = spilled();
        if (table == null) return few.between(from, to, limit);
        try {
            table.between.setBytes(1, bytes(from));
            table.between.setBytes(2, bytes(to));
            table.between.setInt(3, limit);
            try (ResultSet found = table.between.executeQuery()) {
                var rows = new ArrayList<Row>();
                while (found.next()) rows.add(new Row(fields(found.getBytes(1)), found.getLong(2)));
                return rows;
            }
        } catch (SQLException e) {
            throw fail(e);
        }
    }

    @Override
    public synchronized void close() {
        failure = "the mailbox has been closed";
        few = new Rows.InMemory();
        try {
            if (spilled != null) spilled.connection.close();
        } catch (SQLException _) {
            // Nothing of it is kept.
        }
    }

    private @Nullable Spilled spilled() {
        String why = failure;
        if (why != null) throw new Failed(failure(why));
        return spilled;
    }

    private void spill() throws SQLException {
        Connection opened = connect(List.of("CREATE TABLE rows (fields BLOB PRIMARY KEY, stamp) WITHOUT ROWID"));
        spilled = new Spilled(
                opened,
                opened.prepareStatement("INSERT OR IGNORE INTO rows VALUES (?, ?)"),
                opened.prepareStatement("DELETE FROM rows WHERE fields = ?"),
                // With a bare parameter as its limit, SQLite would compile it anew for each use.
                opened.prepareStatement(
                        "SELECT * FROM rows WHERE fields >= ? AND fields < ? ORDER BY fields LIMIT +?"));
        for (Row row : few.between(new long[0], new long[] {Long.MAX_VALUE}, MAX_ON_HEAP))
            add(row.fields(), row.stamp());
        few = new Rows.InMemory();
    }

    private Failed fail(SQLException cause) {
        failure = String.valueOf(cause.getMessage());
        return new Failed(failure(failure));
    }

    /** They sort as the numbers do: each is a byte for its sign and length, and then its significant bytes. */
    private static byte[] bytes(long[] fields) {
        var out = ByteBuffer.allocate(fields.length * (Long.BYTES + 1));
        for (long field : fields) {
            int length = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(field < 0 ? ~field : field), Byte.SIZE);
            out.put((byte) (field < 0 ? Long.BYTES - length : Long.BYTES + 1 + length));
            for (int i = length - 1; i >= 0; i--) out.put((byte) (field >> (Byte.SIZE * i)));
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    private static long[] fields(byte[] bytes) {
        LongStream.Builder fields = LongStream.builder();
        for (var in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
            int head = in.get();
            long field = head <= Long.BYTES ? -1 : 0;
            for (int left = field < 0 ? Long.BYTES - head : head - Long.BYTES - 1; left > 0; left--)
                field = (field << Byte.SIZE) | Byte.toUnsignedInt(in.get());
            fields.add(field);
        }
        return fields.build().toArray();
    }
}
