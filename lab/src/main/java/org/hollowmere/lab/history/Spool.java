package org.hollowmere.lab.history;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.zip.CRC32;

/**
 * Events as they are written during a run: in any order, in checksummed frames. A writer that is killed leaves at worst
 * a torn last frame, which the reader ignores.
 */
final class Spool implements AutoCloseable {
    static final String SUFFIX = ".spool";
    private static final int FRAME = 1 << 16;
    private static final Kind[] KINDS = Kind.values();

    private final FileOutputStream file;
    private final Varints frame = new Varints();

    /** Never appends to an earlier writer's file, whose end may be torn. */
    Spool(Path directory, String name) throws IOException {
        Files.createDirectories(directory);
        file = new FileOutputStream(
                Files.createTempFile(directory, name + "-", SUFFIX).toFile());
    }

    static Path directoryIn(Path out) {
        return out.resolve("spool");
    }

    void add(Kind kind, long[] row) {
        frame.add(kind.ordinal());
        for (long value : row) frame.add(value);
        if (frame.size() >= FRAME) flush();
    }

    void flush() {
        if (frame.size() == 0) return;
        ByteBuffer framed = ByteBuffer.allocate(8 + frame.size())
                .putInt(frame.size())
                .putInt(checksum(frame.view()))
                .put(frame.view());
        frame.clear();
        try {
            file.write(framed.array());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        flush();
        file.close();
    }

    /** The row is valid only during the callback, and may be longer than its kind needs. */
    static void read(Path path, BiConsumer<Kind, long[]> events) throws IOException {
        long[] row = new long[Kind.WIDEST];
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
            while (true) {
                int length = in.readInt();
                int checksum = in.readInt();
                if (length <= 0 || length > 2 * FRAME) return;
                byte[] bytes = in.readNBytes(length);
                if (checksum != checksum(ByteBuffer.wrap(bytes))) return;
                decode(ByteBuffer.wrap(bytes), row, events);
            }
        } catch (EOFException _) {
            // The usual end of a file.
        }
    }

    static void decode(ByteBuffer rows, long[] row, BiConsumer<Kind, long[]> events) {
        while (rows.hasRemaining()) {
            Kind kind = KINDS[(int) Varints.next(rows)];
            for (int i = 0, width = kind.fields().size(); i < width; i++) row[i] = Varints.next(rows);
            events.accept(kind, row);
        }
    }

    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
