package org.hollowmere.lab.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.stream.Stream;

/** What the benchmark needs of the operating system, and Java does not offer. */
final class Linux {
    static final Path PROC = Path.of("/proc");
    static final int MILLIS_PER_TICK = 10;

    private static final int SIGKILL = 9;
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final int PR_SET_PDEATHSIG = 1;
    private static final int PF_KTHREAD = 0x200000;
    private static final int CPU_SET_BYTES = 128;

    record Stat(long cpuMillis, boolean isKernelThread, int lastCore) {}

    private Linux() {}

    static BitSet ownCores() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment set = arena.allocate(CPU_SET_BYTES);
            affinity("sched_getaffinity", 0, set);
            return BitSet.valueOf(set.asByteBuffer());
        }
    }

    /** Moves all of a process's threads to these cores. */
    static void confine(long pid, BitSet cores) {
        try (Arena arena = Arena.ofConfined();
                Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
            MemorySegment set = arena.allocate(CPU_SET_BYTES);
            set.asByteBuffer().put(cores.toByteArray());
            threads.forEach(thread -> affinity(
                    "sched_setaffinity", Integer.parseInt(thread.getFileName().toString()), set));
        } catch (IOException | UncheckedIOException _) {
            // It has just been killed.
        }
    }

    private static void affinity(String function, int thread, MemorySegment set) {
        call(function, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), thread, set.byteSize(), set);
    }

    static void freeze(Process process, boolean frozen) {
        if (!process.isAlive()) return;
        call(
                "kill",
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT),
                (int) process.pid(),
                frozen ? SIGSTOP : SIGCONT);
    }

    /** Has the kernel kill this process, even if it is frozen, when the thread that started it is gone. */
    static void dieWithParent() {
        MethodHandle prctl = function("prctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG));
        try { // Every router does this, and an inexact call would add 30 ms to its start.
            int _ = (int) prctl.invokeExact(PR_SET_PDEATHSIG, (long) SIGKILL);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call prctl", e);
        }
    }

    static long cpuMillis(long pid) throws IOException {
        return stat(PROC.resolve(String.valueOf(pid))).cpuMillis();
    }

    /** Takes the process's directory in /proc. Its name need not be valid UTF-8. */
    static Stat stat(Path process) throws IOException {
        String stat = Files.readString(process.resolve("stat"), StandardCharsets.ISO_8859_1);
        if (stat.isEmpty()) throw new IOException(process + " has ended");
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return new Stat(
                MILLIS_PER_TICK * (Long.parseLong(fields[11]) + Long.parseLong(fields[12])),
                (Long.parseLong(fields[6]) & PF_KTHREAD) != 0,
                Integer.parseInt(fields[36]));
    }

    static long pssKb(long pid) throws IOException {
        for (String line : Files.readAllLines(Path.of("/proc/" + pid + "/smaps_rollup"))) {
            if (line.startsWith("Pss:")) return Long.parseLong(line.replaceAll("\\D", ""));
        }
        throw new IOException("process " + pid + " has no memory");
    }

    private static void call(String name, FunctionDescriptor signature, Object... arguments) {
        try {
            function(name, signature).invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + name, e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
