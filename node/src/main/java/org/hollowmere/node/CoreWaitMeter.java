package org.hollowmere.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How long a thread that is ready to run waits for a core, as Linux counts it. Late timers would show that on any system, but
 * could not be told from coarse ones, or from a pause of the machine.
 */
final class CoreWaitMeter {
    /** Its fields are the nanoseconds run, the nanoseconds waited, and the number of times run. */
    private final Path schedstat;

    private final boolean available;
    private long waitedNanos;
    private long runs;

    /** For whichever thread calls {@link #takeMicros}. */
    CoreWaitMeter() {
        this(Path.of("/proc/thread-self/schedstat"));
    }

    CoreWaitMeter(Path schedstat) {
        this.schedstat = schedstat;
        available = Files.isReadable(schedstat);
    }

    /** The mean wait since the last call, or 0 if the system does not say. */
    long takeMicros() {
        if (!available) return 0;
        try {
            String[] fields =
                    Files.readString(schedstat, StandardCharsets.US_ASCII).strip().split(" ", -1);
            long nanos = Long.parseLong(fields[1]) - waitedNanos;
            long times = Long.parseLong(fields[2]) - runs;
            waitedNanos += nanos;
            runs += times;
            return nanos / Math.max(1, times) / 1000;
        } catch (IOException _) {
            return 0; // The process is out of file descriptors.
        }
    }
}
