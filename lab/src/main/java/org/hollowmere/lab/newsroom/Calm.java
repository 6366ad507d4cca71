package org.hollowmere.lab.newsroom;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.lab.machine.Scheduler;

/** Whether any fault can explain a failure. Times are the scheduler's. */
final class Calm {
    /** For hosts that have come back to find each other. */
    private static final Duration AFTERMATH = Duration.ofMinutes(2);

    private final Scheduler scheduler;
    private final List<Fault> active = new ArrayList<>();
    private long calmFrom = Long.MIN_VALUE;
    private long reachableFrom = Long.MIN_VALUE;

    Calm(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void onBegun(Fault fault) {
        active.add(fault);
    }

    void onEnded(Fault fault) {
        active.remove(fault);
        if (isFullDisk(fault)) calmFrom = afterAftermath();
        else onInterruption();
    }

    /** Every machine was suspended, or the hosts were changed. */
    void onInterruption() {
        calmFrom = afterAftermath();
        reachableFrom = calmFrom;
    }

    boolean hasLastedSince(long time) {
        return active.isEmpty() && calmFrom <= time;
    }

    /** A host with a full disk still answers. */
    boolean hostsHaveAnsweredSince(long time) {
        return active.stream().allMatch(Calm::isFullDisk) && reachableFrom <= time;
    }

    private long afterAftermath() {
        return scheduler.now() + AFTERMATH.toNanos();
    }

    private static boolean isFullDisk(Fault fault) {
        return fault instanceof Fault.FullDisk || fault instanceof Fault.FullDesk;
    }
}
