package org.hollowmere.lab.bench;

import java.util.Collection;
import java.util.LongSummaryStatistics;

/** Records and shows, every few seconds, whether the driver and its machine are keeping up. */
final class DriverHeartbeat {
    private static final long EVERY_MILLIS = 10_000;

    private final HostContext hostContext;
    private final RouterProcesses routerProcesses;
    private final Collection<RouterSlot> slots;
    private LongSummaryStatistics lateness = new LongSummaryStatistics();
    private MachineCounters load = MachineCounters.read();
    private long due;

    DriverHeartbeat(HostContext hostContext, RouterProcesses routerProcesses, Collection<RouterSlot> slots) {
        this.hostContext = hostContext;
        this.routerProcesses = routerProcesses;
        this.slots = slots;
        due = after(hostContext.sharedState().now());
    }

    void onOffered(long lateMillis) {
        lateness.accept(lateMillis);
    }

    /** Writes one heartbeat, and returns when the next is due. */
    long beat(long now) {
        if (now < due) return due;
        MachineCounters before = load;
        load = MachineCounters.read();
        int busy = load.busyPercentSince(before);
        long worst = Math.max(0, lateness.getMax());
        hostContext
                .history()
                .lateness(now, hostContext.share().host(), lateness.getCount(), lateness.getSum(), worst, busy);
        long ready = slots.stream()
                .flatMap(slot -> slot.applications().stream())
                .filter(Application::isReady)
                .count();
        System.err.printf(
                "%5d s of %d: %d routers, %d destinations ready, %d messages offered at most %d ms late, cores %d%% busy%n",
                now / 1000,
                hostContext.share().plan().scenario().durationMillis() / 1000,
                routerProcesses.running().size(),
                ready,
                lateness.getCount(),
                worst,
                busy);
        lateness = new LongSummaryStatistics();
        due = after(now);
        return due;
    }

    private static long after(long now) {
        return now - Math.floorMod(now, EVERY_MILLIS) + EVERY_MILLIS;
    }
}
