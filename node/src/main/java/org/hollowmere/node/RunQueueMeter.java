package org.hollowmere.node;

import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How many of the machine's threads are waiting for a core, as Linux counts them. A thread's own wait can mislead either way. One
 * that the scheduler favours hardly waits on full cores. One that runs for a moment waits many times as long behind a single
 * compiler, and its rest would help nobody.
 */
final class RunQueueMeter implements Closeable {
    /** A shorter one causes no rest, and is not worth the system calls that count the thread's cores. */
    private static final long NOTABLE_WAIT_PERCENT = 200;

    private static final String CORE = "\ncpu";

    private final Path proc;
    private final int cores;
    private final IntSupplier ownCores;
    private final byte[] line = new byte[64];
    private @Nullable RandomAccessFile file;

    /** {@code ownCores} counts those on which the thread may run. */
    RunQueueMeter(Path proc, IntSupplier ownCores) {
        this.ownCores = ownCores;
        this.proc = proc;
        cores = countCores(proc);
    }

    /**
     * Those that wait for the thread's cores just now, as a percentage of those that run. The system does not say for which cores
     * they wait, so the thread's own wait decides between an even spread and all of them on its own.
     */
    long correct(long ownWaitPercent) {
        if (cores == 0) return ownWaitPercent;
        try {
            if (file == null)
                file = new RandomAccessFile(proc.resolve("loadavg").toFile(), "r");
            file.seek(0);
            long runnable = runnable(file.read(line));
            long ifSpread = percent(runnable, cores);
            if (ownWaitPercent <= ifSpread) return ifSpread;
            if (ownWaitPercent < NOTABLE_WAIT_PERCENT) return ownWaitPercent;
            return Math.min(ownWaitPercent, percent(runnable, ownCores.getAsInt()));
        } catch (IOException _) {
            return ownWaitPercent; // The process is out of file descriptors.
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) file.close();
    }

    private static long percent(long runnable, int cores) {
        return Math.max(0, 100 * (runnable - cores) / cores);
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
