package org.hollowmere.node.system;

import static java.lang.foreign.MemorySegment.NULL;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The calls to Windows for which Java has none. */
@SuppressWarnings("restricted")
final class Win32 {
    private static final int GENERIC_WRITE = 0x40000000;
    private static final int SHARE_ALL = 7;
    private static final int OPEN_EXISTING = 3;
    /** Without it no folder can be opened. */
    private static final int BACKUP_SEMANTICS = 0x02000000;

    private static final long INVALID_HANDLE = -1;

    // A BY_HANDLE_FILE_INFORMATION, in words.
    private static final int INFORMATION_WORDS = 13;
    private static final int LINKS_AT = 10;

    private static final MethodHandle CREATE_FILE = function(
            "kernel32", "CreateFileW", ADDRESS, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS);
    private static final MethodHandle FLUSH = function("kernel32", "FlushFileBuffers", JAVA_INT, ADDRESS);
    private static final MethodHandle DESCRIBE =
            function("kernel32", "GetFileInformationByHandle", JAVA_INT, ADDRESS, ADDRESS);
    private static final MethodHandle CLOSE = function("kernel32", "CloseHandle", JAVA_INT, ADDRESS);
    private static final MethodHandle COMMAND_LINE = function("kernel32", "GetCommandLineW", ADDRESS);
    private static final MethodHandle SPLIT = function("shell32", "CommandLineToArgvW", ADDRESS, ADDRESS, ADDRESS);

    private Win32() {}

    static void flush(Path folder) throws IOException {
        MemorySegment handle = open(folder, GENERIC_WRITE);
        boolean flushed = (int) call(FLUSH, handle) != 0;
        call(CLOSE, handle);
        if (!flushed) throw new FileSystemException(folder.toString(), null, "it cannot be synced");
    }

    static int countLinks(Path file) throws IOException {
        MemorySegment handle = open(file, 0);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment information = arena.allocate(JAVA_INT, INFORMATION_WORDS);
            if ((int) call(DESCRIBE, handle, information) == 0)
                throw new FileSystemException(file.toString(), null, "its links cannot be counted");
            return information.getAtIndex(JAVA_INT, LINKS_AT);
        } finally {
            call(CLOSE, handle);
        }
    }

    /** The program's name comes first. */
    static List<String> commandLine() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment count = arena.allocate(JAVA_INT);
            var pointers = (MemorySegment) call(SPLIT, call(COMMAND_LINE), count);
            var words = new ArrayList<String>();
            for (int i = 0; i < count.get(JAVA_INT, 0); i++) {
                MemorySegment word = pointers.reinterpret(Long.MAX_VALUE).getAtIndex(ADDRESS, i);
                words.add(word.reinterpret(Integer.MAX_VALUE).getString(0, UTF_16LE));
            }
            return words;
        }
    }

    private static MemorySegment open(Path path, int access) throws IOException {
        String name = path.toRealPath().toString();
        // This form lifts the limit of 260 characters.
        String longName = name.startsWith("\\\\") ? "\\\\?\\UNC" + name.substring(1) : "\\\\?\\" + name;
        try (Arena arena = Arena.ofConfined()) {
            var handle = (MemorySegment) call(
                    CREATE_FILE,
                    arena.allocateFrom(longName, UTF_16LE),
                    access,
                    SHARE_ALL,
                    NULL,
                    OPEN_EXISTING,
                    BACKUP_SEMANTICS,
                    NULL);
            if (handle.address() == INVALID_HANDLE) throw new FileSystemException(name, null, "it cannot be opened");
            return handle;
        }
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable cause) {
            throw new LinkageError("a call to Windows failed", cause);
        }
    }

    private static MethodHandle function(String library, String name, MemoryLayout result, MemoryLayout... arguments) {
        return Linker.nativeLinker()
                .downcallHandle(
                        SymbolLookup.libraryLookup(library, Arena.global()).findOrThrow(name),
                        FunctionDescriptor.of(result, arguments));
    }
}
