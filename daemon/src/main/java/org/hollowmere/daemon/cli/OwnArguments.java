package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;

/** This process's command line, which Linux shows to every user. */
final class OwnArguments {
    /** The place of arg_start among the fields after the name, in proc_pid_stat(5). The next is arg_end. */
    private static final int ARG_START = 45;

    private OwnArguments() {}

    /** Overwrites the last so many, as setproctitle does. The JVM has copies. Does nothing on other systems. */
    @SuppressWarnings("restricted")
    static void hideLast(int count) {
        try {
            byte[] line = Files.readAllBytes(Path.of("/proc/self/cmdline"));
            String[] fields = statFields();
            if (fields.length <= ARG_START + 1) return;
            long start = Long.parseLong(fields[ARG_START]);
            if (start == 0 || Long.parseLong(fields[ARG_START + 1]) - start != line.length) return;
            MemorySegment.ofAddress(start)
                    .reinterpret(line.length)
                    .asSlice(startOfLast(count, line))
                    .fill((byte) 0);
        } catch (IOException _) {
            // There is no /proc.
        }
    }

    /** Those of /proc/self/stat that follow the process's name. */
    static String[] statFields() throws IOException {
        String stat = Files.readString(Path.of("/proc/self/stat"), ISO_8859_1);
        return stat.substring(stat.lastIndexOf(')') + 2).strip().split(" ", -1);
    }

    /** Each argument ends with a zero. */
    static int startOfLast(int count, byte[] line) {
        int ends = 0;
        for (int at = line.length; at > 0; at--) {
            if (line[at - 1] == 0 && ends++ == count) return at;
        }
        return 0;
    }
}
