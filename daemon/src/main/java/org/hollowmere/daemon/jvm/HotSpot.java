package org.hollowmere.daemon.jvm;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.NoSuchElementException;

/**
 * This JVM's own variables, found through the tables that a 64-bit HotSpot exports for debuggers and profilers
 * ({@code vmStructs.cpp}). No offset is assumed. Whatever is missing throws {@link NoSuchElementException}.
 */
@SuppressWarnings("restricted")
final class HotSpot {
    private final SymbolLookup library;

    /** The addresses around the library. A segment's own accessors would cost the interpreter 30 ms of every start. */
    private final ByteBuffer memory;

    private final long base;

    HotSpot() {
        Path file = Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm"));
        try {
            library = SymbolLookup.libraryLookup(file, Arena.global());
        } catch (IllegalArgumentException e) {
            throw new NoSuchElementException(e);
        }
        base = symbol("gHotSpotVMStructs") - Integer.MAX_VALUE / 2;
        memory = MemorySegment.ofAddress(base)
                .reinterpret(Integer.MAX_VALUE / 4 * 3)
                .asByteBuffer()
                .order(ByteOrder.nativeOrder());
    }

    long symbol(String name) {
        return library.findOrThrow(name).address();
    }

    /** The memory of an {@code -XX} option whose type has 64 bits. */
    ByteBuffer flag(String name) {
        long fields = row(
                exported("gHotSpotVMStructs"),
                exported("gHotSpotVMStructEntryArrayStride"),
                exported("gHotSpotVMStructEntryTypeNameOffset"),
                "JVMFlag");
        long type = row(
                exported("gHotSpotVMTypes"),
                exported("gHotSpotVMTypeEntryArrayStride"),
                exported("gHotSpotVMTypeEntryTypeNameOffset"),
                "JVMFlag");
        long flags = wordAt(wordAt(field(fields, "flags") + exported("gHotSpotVMStructEntryAddressOffset")));
        long flag = row(flags, wordAt(type + exported("gHotSpotVMTypeEntrySizeOffset")), offset(fields, "_name"), name);
        return memory.slice(index(wordAt(flag + offset(fields, "_addr"))), Long.BYTES)
                .order(ByteOrder.nativeOrder());
    }

    private long offset(long fields, String name) {
        return wordAt(field(fields, name) + exported("gHotSpotVMStructEntryOffsetOffset"));
    }

    private long field(long fields, String name) {
        long field = row(
                fields,
                exported("gHotSpotVMStructEntryArrayStride"),
                exported("gHotSpotVMStructEntryFieldNameOffset"),
                name);
        if (!is(wordAt(field + exported("gHotSpotVMStructEntryTypeNameOffset")), "JVMFlag"))
            throw new NoSuchElementException(name);
        return field;
    }

    /** The first row from {@code first} on that has this name in that column. Every table ends with a row that has none. */
    private long row(long first, long stride, long column, String name) {
        for (long row = first, text; (text = wordAt(row + column)) != 0; row += stride) {
            if (is(text, name)) return row;
        }
        throw new NoSuchElementException(name);
    }

    private boolean is(long text, String expected) {
        int at = index(text);
        for (int i = 0; i < expected.length(); i++) {
            if (memory.get(at + i) != expected.charAt(i)) return false;
        }
        return memory.get(at + expected.length()) == 0;
    }

    private long exported(String variable) {
        return wordAt(symbol(variable));
    }

    private long wordAt(long address) {
        return memory.getLong(index(address));
    }

    private int index(long address) {
        if (address < base || address - base >= memory.limit()) throw new NoSuchElementException("outside the library");
        return (int) (address - base);
    }
}
