package org.hollowmere.node;

import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How many of the machine's threads are waiting for a core, as Linux counts them. A thread that the scheduler favours does not
 * notice them by its own wait.
 */
final class RunQueueMeter implements Closeable {
    private static final String CORE = "\ncpu";

    private final Path proc;
    private final int cores;
    private final byte[] line = new byte[64];
    private @Nullable RandomAccessFile file;

    RunQueueMeter(Path proc) {
        this.proc = proc;
        cores = countCores(proc);
    }

    /** Those that wait just now, as a percentage of those that run. It is 0 if the system does not say. */
    long percent() {
        if (cores == 0) return 0;
        try {
            if (file == null)
                file = new RandomAccessFile(proc.resolve("loadavg").toFile(), "r");
            file.seek(0);
            return Math.max(0, 100 * (runnable(file.read(line)) - cores) / cores);
        } catch (IOException _) {
            return 0; // The process is out of file descriptors.
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) file.close();
    }

    /** It is the number before the slash, as in {@code 0.52 0.58 0.59 3/914 28311}. */
    private long runnable(int length) {
        long number = 0;
        for (int at = 0; at < length; at++) {
            if (line[at] == '/') return number;
            number = line[at] == ' ' ? 0 : 10 * number + line[at] - '0';
        }
        return 0;
    }

    /** The JVM counts only those on which it may run, but the queue is the whole machine's. */
    private static int countCores(Path proc) {
        try (var stat = new FileInputStream(proc.resolve("stat").toFile())) {
            String text = new String(stat.readAllBytes(), StandardCharsets.ISO_8859_1);
            int count = 0;
            for (int at = text.indexOf(CORE); at >= 0; at = text.indexOf(CORE, at + 1)) count++;
            return count;
        } catch (IOException _) {
            return 0;
        }
    }
}
