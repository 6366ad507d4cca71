package org.hollowmere.cleaner;

import java.io.DataInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.cleaner.formats.Report;
import org.hollowmere.cleaner.formats.Verdict;

/** A cleaned file. It is in this process's memory, outside the heap, so it goes however the program ends. */
final class OffHeapCopy implements CleanedCopy {
    private static final int PIECE = 64 << 10;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment bytes;
    private final String ending;
    private volatile Treatment treatment;

    OffHeapCopy(Report.Listed listed, Verdict verdict) {
        bytes = arena.allocate(listed.length());
        ending = listed.ending();
        treatment = verdict == Verdict.CLEANED ? Treatment.CLEANED : Treatment.PARTLY_CLEANED;
    }

    @Override
    public Treatment treatment() {
        return treatment;
    }

    @Override
    public long length() {
        return bytes.byteSize();
    }

    @Override
    public synchronized byte[] read(long offset, int count) throws IOException {
        if (!arena.scope().isAlive()) throw new IOException("the file is no longer attached");
        return bytes.asSlice(offset, count).toArray(ValueLayout.JAVA_BYTE);
    }

    @Override
    public void onNameFound() {
        treatment = Treatment.PARTLY_CLEANED;
    }

    @Override
    public String ending() {
        return ending;
    }

    void fill(DataInputStream from) throws IOException {
        byte[] piece = new byte[PIECE];
        for (long at = 0; at < length(); at += PIECE) {
            int count = (int) Math.min(PIECE, length() - at);
            from.readFully(piece, 0, count);
            MemorySegment.copy(piece, 0, bytes, ValueLayout.JAVA_BYTE, at, count);
        }
    }

    @Override
    public synchronized void close() {
        if (arena.scope().isAlive()) arena.close();
    }
}
