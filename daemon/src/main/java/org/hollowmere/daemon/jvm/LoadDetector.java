package org.hollowmere.daemon.jvm;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.LongSupplier;

/**
 * Tells when the router's thread has been busy for a while. It is Page's cumulative sum, of the thread's CPU time beyond a
 * quiet share. Time spent waiting for a core is left out, or a full machine would make all its routers compile.
 */
final class LoadDetector {
    /** Code runs at half speed while it is profiled, so the thread must still have room for that. */
    private static final long QUIET_PERCENT = 35;

    /** Two seconds of a full thread, which is more than a start amounts to. */
    private static final long BUSY_AFTER_PERCENT = 130;

    private static final int CLOCK_THREAD_CPUTIME_ID = 3;
    private static final long NOT_READ = -1;

    private final LongSupplier cpuMillis;
    private long lastCpuMillis = NOT_READ;
    private long excessPercent;

    LoadDetector(LongSupplier cpuMillis) {
        this.cpuMillis = cpuMillis;
    }

    /** Of the calling thread, on Linux. */
    static long threadCpuMillis() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment time = arena.allocate(JAVA_LONG, 2);
            NativeFunction.inLibc("clock_gettime").call(CLOCK_THREAD_CPUTIME_ID, time.address(), 0);
            return 1000 * time.getAtIndex(JAVA_LONG, 0) + time.getAtIndex(JAVA_LONG, 1) / 1_000_000;
        }
    }

    /**
     * Takes the share of the last second that the thread spent in turns, so that a quiet router never reads the clock. After it
     * has returned true the sum begins again, and so the busiest router says so most often.
     */
    boolean isBusyAfter(long busyPercent) {
        long before = lastCpuMillis;
        lastCpuMillis = busyPercent > QUIET_PERCENT ? cpuMillis.getAsLong() : NOT_READ;
        long ranPercent = before == NOT_READ || lastCpuMillis == NOT_READ
                ? Math.min(busyPercent, QUIET_PERCENT)
                : (lastCpuMillis - before) / 10;
        excessPercent = Math.max(0, excessPercent + ranPercent - QUIET_PERCENT);
        if (excessPercent < BUSY_AFTER_PERCENT) return false;
        excessPercent = 0;
        return true;
    }
}
