package org.hollowmere.lab.bench;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.hollowmere.lab.scenario.Scenario;

/** Confines a machine's routers to a part of its cores, while the scenario starves them. */
record Starver(Scenario scenario, SharedScenarioState sharedState, RouterProcesses routerProcesses)
        implements Runnable {
    private static final long EVERY_MILLIS = 100;

    @Override
    public void run() {
        if (scenario.starvations().isEmpty()) return;
        BitSet all = Linux.ownCores();
        Map<Long, BitSet> byProcess = new HashMap<>();
        try {
            while (true) {
                var left = new BitSet();
                long count = Math.round(all.cardinality() * scenario.coresLeftAt(sharedState.now()));
                all.stream().limit(Math.max(1, count)).forEach(left::set);
                for (Process process : routerProcesses.running().values()) {
                    if (left.equals(byProcess.getOrDefault(process.pid(), all))) continue;
                    Linux.confine(process.pid(), left);
                    byProcess.put(process.pid(), left);
                }
                Thread.sleep(EVERY_MILLIS);
            }
        } catch (InterruptedException _) {
            // The run is over.
        }
    }
}
