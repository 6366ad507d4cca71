package org.hollowmere.daemon.jvm;

import java.util.function.LongSupplier;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Reactor;

/** Reports, once, that the process has become busy. It is Page's cumulative sum, of the CPU time beyond a quiet share. */
final class LoadDetector {
    /** Compiling takes some 30 s of CPU, so it is only for a process that is near what one thread can do. */
    private static final double QUIET_CORES = 0.6;

    private static final long BUSY_AFTER_MILLIS = 1_000;

    /** A start is no load. On any machine it takes under so many times the CPU that was used before this began to look. */
    private static final int WHOLE_START = 4;

    private static final long LOOK_MILLIS = 1_000;

    private final Reactor reactor;
    private final LongSupplier cpuMillis;
    private final Runnable onBusy;
    private final Timer timer;
    private final long startMillis;
    private double lowest = Double.POSITIVE_INFINITY;

    private LoadDetector(Reactor reactor, LongSupplier cpuMillis, Runnable onBusy) {
        this.reactor = reactor;
        this.cpuMillis = cpuMillis;
        this.onBusy = onBusy;
        startMillis = WHOLE_START * cpuMillis.getAsLong();
        timer = reactor.timer(this::look);
    }

    static void start(Reactor reactor, LongSupplier cpuMillis, Runnable onBusy) {
        new LoadDetector(reactor, cpuMillis, onBusy).look();
    }

    private void look() {
        double excess = excessMillis();
        lowest = Math.min(lowest, excess);
        if (excess - lowest >= BUSY_AFTER_MILLIS) onBusy.run();
        else timer.between(reactor.now() + LOOK_MILLIS / 2, reactor.now() + LOOK_MILLIS);
    }

    private double excessMillis() {
        return Math.max(startMillis, cpuMillis.getAsLong()) - QUIET_CORES * reactor.now();
    }
}
