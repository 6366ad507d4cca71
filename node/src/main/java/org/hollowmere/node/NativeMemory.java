package org.hollowmere.node;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Memory outside the heap, for the kernel's structures. It is read and written only in little-endian words of eight bytes.
 * Each further kind of access would be one more of the JDK's methods for every turn to fetch from main memory.
 */
final class NativeMemory {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final ByteBuffer bytes;
    private final long base;

    NativeMemory(int size) {
        bytes = ByteBuffer.allocateDirect(size).order(ByteOrder.LITTLE_ENDIAN);
        base = MemorySegment.ofBuffer(bytes).address();
    }

    /** Two neighbouring fields of four bytes. */
    static long pair(int first, int second) {
        return (long) second << Integer.SIZE | Integer.toUnsignedLong(first);
    }

    static int second(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }

    /** It is valid while this object is reachable. */
    long pointer(int at) {
        return base + at;
    }

    long get(int at) {
        return bytes.getLong(at);
    }

    void put(int at, long word) {
        bytes.putLong(at, word);
    }

    /**
     * Copies to the start of an array. A bulk copy is a call into the JVM, which is quick only while it is in the processor's
     * caches. So the caller says whether this is {@code oneOfMany}.
     */
    void read(int at, byte[] into, int length, boolean oneOfMany) {
        if (oneOfMany || !hasWholeWords(into, length)) bytes.get(at, into, 0, length);
        else for (int i = 0; i < length; i += Long.BYTES) WORDS.set(into, i, bytes.getLong(at + i));
    }

    /** As {@link #read}, the other way. Either may copy the rest of the last word too. */
    void write(int at, byte[] from, int length, boolean oneOfMany) {
        if (oneOfMany || !hasWholeWords(from, length)) bytes.put(at, from, 0, length);
        else for (int i = 0; i < length; i += Long.BYTES) bytes.putLong(at + i, (long) WORDS.get(from, i));
    }

    private static boolean hasWholeWords(byte[] array, int length) {
        return length <= (array.length & -Long.BYTES);
    }
}
