package org.hollowmere.lab.report;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.hollowmere.lab.scenario.Scenario;

/**
 * A part of the traffic: the calm before any fault, or the time from some faults that came close together until the next.
 *
 * @param from when its first fault began
 * @param lastFault when its last one began
 */
record Period(boolean calm, long from, long lastFault, long until) {
    private static final long TOGETHER_MS = 60_000;

    /** What is sent this shortly before a fault may meet it, and belongs to no period. */
    private static final long IN_FLIGHT_MS = 5_000;

    /** The first is the calm one, which may be empty. */
    static List<Period> of(Scenario scenario, List<Machines.Fault> faults) {
        var lastByFirst = new TreeMap<Long, Long>();
        var onsets = new ArrayList<Long>();
        for (Machines.Fault fault : faults) onsets.add(fault.at());
        for (Scenario.Event event : scenario.events()) onsets.add(event.at());
        onsets.removeIf(at -> at < 0 || at >= scenario.durationMillis());
        onsets.sort(null);
        for (long at : onsets) {
            boolean joins =
                    !lastByFirst.isEmpty() && at - lastByFirst.lastEntry().getValue() < TOGETHER_MS;
            lastByFirst.put(joins ? lastByFirst.lastKey() : at, at);
        }
        var periods = new ArrayList<Period>();
        periods.add(new Period(true, 0, 0, end(lastByFirst, -1, scenario)));
        lastByFirst.forEach(
                (first, last) -> periods.add(new Period(false, first, last, end(lastByFirst, first, scenario))));
        return periods;
    }

    boolean covers(long t) {
        return from <= t && t < until;
    }

    String name() {
        return calm ? "while calm" : "after the fault at " + from / 1000 + " s";
    }

    private static long end(TreeMap<Long, Long> lastByFirst, long from, Scenario scenario) {
        Long next = lastByFirst.higherKey(from);
        return next == null ? scenario.durationMillis() : Math.max(0, next - IN_FLIGHT_MS);
    }
}
