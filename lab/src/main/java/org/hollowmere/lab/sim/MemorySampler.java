package org.hollowmere.lab.sim;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.hollowmere.core.router.Router;
import org.hollowmere.lab.scenario.Plan;

/**
 * Measures the heap of a sample of the routers as the traffic ends, while they are still under load. Each is measured
 * alone, so a router info that the simulator shares among many counts in full for every one.
 */
final class MemorySampler implements Simulation.Watcher {
    private static final int SAMPLE = 200;

    private final Map<String, Number> notes = new HashMap<>();
    private final Footprint footprint = Footprint.ofRouters();
    private final long dueAt;
    private boolean done = !Footprint.seesCollections();

    MemorySampler(Plan plan) {
        dueAt = plan.trafficEnd();
    }

    @Override
    public void onProgress(Simulation simulation, long now) {
        if (done || now < dueAt) return;
        done = true;
        weigh("heap_kb_per_router", simulation.routers(false));
        weigh("heap_kb_per_floodfill", simulation.routers(true));
    }

    Map<String, Number> notes() {
        return notes;
    }

    private void weigh(String name, List<Router> routers) {
        int count = Math.min(SAMPLE, routers.size());
        if (count == 0) return;
        LongSummaryStatistics bytes = IntStream.range(0, count)
                .mapToObj(i -> routers.get((int) ((i + 0.5) * routers.size() / count)))
                .mapToLong(footprint::bytesOf)
                .summaryStatistics();
        notes.put(name, Math.round(bytes.getAverage() / 1000));
        notes.put(name + "_max", bytes.getMax() / 1000);
    }
}
