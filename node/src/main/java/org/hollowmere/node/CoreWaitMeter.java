package org.hollowmere.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How long a thread that is ready to run waits for a core, as Linux counts it. Late timers would show that on any system, but
 * could not be told from coarse ones, or from a pause of the machine.
 */
final class CoreWaitMeter {
    /** It is about whichever thread reads it, and begins with the nanoseconds for which that has run, and has waited. */
    static final Path OWN_THREAD = Path.of("/proc/thread-self/schedstat");

    private final Path schedstat;
    private final boolean available;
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
            String[] fields = Files.readString(schedstat).split(" ", -1);
            long ran = Long.parseLong(fields[0]) - ranNanos;
            long waited = Long.parseLong(fields[1]) - waitedNanos;
            ranNanos += ran;
            waitedNanos += waited;
            return ran == 0 ? 0 : 100 * waited / ran;
        } catch (IOException _) {
            return 0; // The process is out of file descriptors.
        }
    }
}
