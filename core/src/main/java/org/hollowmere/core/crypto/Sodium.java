package org.hollowmere.core.crypto;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Finds libsodium and binds its functions. Most are short, so they work on heap arrays without a copy. */
final class Sodium {
    private static final String PROPERTY = "hollowmere.libsodium";
    private static final SymbolLookup LIBRARY = load();
    private static final int MAX_ARGUMENTS = 5;

    /**
     * Linking each signature takes many milliseconds of a router's start, so most functions share this one. Every
     * 64-bit calling convention passes a length as it does a pointer, and ignores arguments left over.
     */
    private static final MethodHandle ANY = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS),
                    Linker.Option.critical(true));

    static {
        if (call(function("sodium_init")) < 0) throw new IllegalStateException("libsodium could not start");
    }

    private Sodium() {}

    static MemorySegment function(String name) {
        return LIBRARY.findOrThrow(name);
    }

    /** For calls that must not allocate. The handle takes a {@link #function} first, and returns its status. */
    static MethodHandle signature(MemoryLayout... parameters) {
        return Linker.nativeLinker()
                .downcallHandle(FunctionDescriptor.of(JAVA_INT, parameters), Linker.Option.critical(true));
    }

    /**
     * Returns the function's status, if it has one. Arguments are arrays, segments, integers and nulls. Arrays are passed as
     * pointers, so the caller must check their lengths.
     */
    static int call(MemorySegment function, @Nullable Object... arguments) {
        assert arguments.length <= MAX_ARGUMENTS;
        try {
            return (int) ANY.invokeExact(
                    function,
                    word(arguments, 0),
                    word(arguments, 1),
                    word(arguments, 2),
                    word(arguments, 3),
                    word(arguments, 4));
        } catch (Throwable cause) {
            throw broken(cause);
        }
    }

    static Error broken(Throwable cause) {
        return cause instanceof Error error ? error : new LinkageError("a call into libsodium failed", cause);
    }

    private static MemorySegment word(@Nullable Object[] arguments, int index) {
        Object argument = index < arguments.length ? arguments[index] : null;
        if (argument == null) return MemorySegment.NULL;
        if (argument instanceof byte[] bytes) return MemorySegment.ofArray(bytes);
        if (argument instanceof Integer number) return MemorySegment.ofAddress(number);
        return (MemorySegment) argument;
    }

    private static SymbolLookup load() {
        String chosen = System.getProperty(PROPERTY, "");
        String[] names = !chosen.isEmpty()
                ? new String[] {chosen}
                : new String[] {"libsodium.so.26", "libsodium.so.23", System.mapLibraryName("sodium")};
        IllegalArgumentException failure = null;
        for (String name : names) {
            try {
                return SymbolLookup.libraryLookup(name, Arena.global());
            } catch (IllegalArgumentException missing) {
                failure = missing;
            }
        }
        throw new LinkageError(
                "cannot load libsodium as " + String.join(" or ", names)
                        + ": install version 1.0.18 or later, or name its file with -D" + PROPERTY + "=PATH",
                failure);
    }
}
