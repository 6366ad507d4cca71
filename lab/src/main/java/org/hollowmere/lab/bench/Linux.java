package org.hollowmere.lab.bench;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;

/** What the benchmark needs of the operating system, and Java does not offer. */
final class Linux {
    private static final int SIGKILL = 9;
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final int PR_SET_PDEATHSIG = 1;
    private static final int MILLIS_PER_TICK = 10;

    private Linux() {}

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
        call("prctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG), PR_SET_PDEATHSIG, (long) SIGKILL);
    }

    static long cpuMillis(long pid) throws IOException {
        String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return MILLIS_PER_TICK * (Long.parseLong(fields[11]) + Long.parseLong(fields[12]));
    }

    static long pssKb(long pid) throws IOException {
        for (String line : Files.readAllLines(Path.of("/proc/" + pid + "/smaps_rollup"))) {
            if (line.startsWith("Pss:")) return Long.parseLong(line.replaceAll("\\D", ""));
        }
        throw new IOException("process " + pid + " has no memory");
    }

    @SuppressWarnings("restricted")
    private static void call(String function, FunctionDescriptor signature, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature)
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + function, e);
        }
    }
}
