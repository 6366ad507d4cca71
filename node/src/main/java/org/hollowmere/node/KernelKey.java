package org.hollowmere.node;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * A few kilobytes that outlive this process, never reach a disk or the swap, and expire by themselves. They are a key in
 * the user's keyring of the Linux kernel: see keyrings(7).
 */
public final class KernelKey {
    private static final String TYPE = "user";
    private static final int MAX_BYTES = 32_767;
    private static final long THREAD_KEYRING = -1;
    private static final long USER_KEYRING = -4;
    private static final long KEYCTL_LINK = 8;
    private static final long KEYCTL_UNLINK = 9;
    private static final long KEYCTL_SEARCH = 10;
    private static final long KEYCTL_READ = 11;
    private static final long KEYCTL_SET_TIMEOUT = 15;

    /** The C library has no functions for these calls, so they go by number. */
    private final MethodHandle syscall = syscall();

    private final long addKey;
    private final long keyctl;
    private final String name;

    private KernelKey(long addKey, long keyctl, String name) {
        this.addKey = addKey;
        this.keyctl = keyctl;
        this.name = name;
    }

    /** Empty on other systems. */
    public static Optional<KernelKey> named(String name) {
        return switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
            case "Linux amd64" -> Optional.of(new KernelKey(248, 250, name));
            case "Linux aarch64", "Linux riscv64" -> Optional.of(new KernelKey(217, 219, name));
            default -> Optional.empty();
        };
    }

    /** For how long this machine, or this container, has been able to keep such keys. Zero if it cannot. */
    public static Duration ageOfKeyring() {
        boolean works = named("probe")
                .map(key -> key.write(new byte[1], Duration.ofSeconds(1)))
                .orElse(false);
        if (!works) return Duration.ZERO;
        try {
            String seconds = Files.readString(Path.of("/proc/uptime")).split("[. ]", 2)[0];
            Duration uptime = Duration.ofSeconds(Long.parseLong(seconds));
            return ProcessHandle.of(1)
                    .flatMap(init -> init.info().startInstant())
                    .map(start -> Duration.between(start, Instant.now()))
                    .filter(age -> age.compareTo(uptime) < 0)
                    .orElse(uptime);
        } catch (IOException | NumberFormatException _) {
            return Duration.ZERO;
        }
    }

    /** Empty if none was written, or it has expired. */
    public Optional<byte[]> read() {
        try (Arena arena = Arena.ofConfined()) {
            // Only a key that is linked to a thread's own keyrings can be read.
            long key = call(keyctl, KEYCTL_SEARCH, USER_KEYRING, text(TYPE, arena), text(name, arena), THREAD_KEYRING);
            if (key < 0) return Optional.empty();
            MemorySegment buffer = arena.allocate(MAX_BYTES);
            long length = call(keyctl, KEYCTL_READ, key, buffer.address(), MAX_BYTES, 0);
            control(KEYCTL_UNLINK, key, THREAD_KEYRING);
            return length < 0
                    ? Optional.empty()
                    : Optional.of(buffer.asSlice(0, length).toArray(JAVA_BYTE));
        }
    }

    /** Replaces what it held. Returns false if the kernel refuses, as in most containers, or for no bytes or too many. */
    public boolean write(byte[] bytes, Duration lifetime) {
        try (Arena arena = Arena.ofConfined()) {
            long payload = arena.allocateFrom(JAVA_BYTE, bytes).address();
            // Until it has its timeout it belongs to this thread alone, so that a kill cannot leave it behind for good.
            long key = call(addKey, text(TYPE, arena), text(name, arena), payload, bytes.length, THREAD_KEYRING);
            if (key < 0) return false;
            boolean kept = control(KEYCTL_SET_TIMEOUT, key, Math.max(1, lifetime.toSeconds()))
                    && control(KEYCTL_LINK, key, USER_KEYRING);
            control(KEYCTL_UNLINK, key, THREAD_KEYRING);
            return kept;
        }
    }

    private boolean control(long operation, long key, long argument) {
        return call(keyctl, operation, key, argument, 0, 0) == 0;
    }

    private long call(long number, long first, long second, long third, long fourth, long fifth) {
        try {
            return (long) syscall.invokeExact(number, first, second, third, fourth, fifth);
        } catch (Throwable cause) {
            throw new LinkageError("a system call failed", cause);
        }
    }

    private static long text(String text, Arena arena) {
        return arena.allocateFrom(text).address();
    }

    @SuppressWarnings("restricted")
    private static MethodHandle syscall() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    }
}
