package org.hollowmere.node;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How long a thread that is ready to run waits for a core, as Linux counts it. Late timers would show that on any system, but
 * could not be told from coarse ones, or from a pause of the machine.
 */
final class CoreWaitMeter implements Closeable {
    /** It is about whichever thread opens it, and begins with the nanoseconds for which that has run, and has waited. */
    static final Path OWN_THREAD = Path.of("/proc/thread-self/schedstat");

    private final Path schedstat;
    private final byte[] line = new byte[64];
    private final boolean available;

    /** It is opened by the first call, and so by the thread that is measured. */
    private @Nullable RandomAccessFile file;

    private int at;
    private long ranNanos;
    private long waitedNanos;

    CoreWaitMeter(Path schedstat) {
        this.schedstat = schedstat;
        available = Files.isReadable(schedstat);
    }

    /** The wait since the last call, as a percentage of the time run. It is 0 if the system does not say. */
    long takePercent() {
        if (!available) return 0;
        try {
            if (file == null) file = new RandomAccessFile(schedstat.toFile(), "r");
            file.seek(0);
            int length = file.read(line);
            at = 0;
            long ran = nextNumber(length) - ranNanos;
            long waited = nextNumber(length) - waitedNanos;
            ranNanos += ran;
            waitedNanos += waited;
            return ran == 0 ? 0 : 100 * waited / ran;
        } catch (IOException _) {
            return 0; // The process is out of file descriptors.
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) file.close();
    }

    private long nextNumber(int length) {
        long number = 0;
        for (; at < length && line[at] != ' '; at++) number = 10 * number + line[at] - '0';
        at++;
        return number;
    }
}
