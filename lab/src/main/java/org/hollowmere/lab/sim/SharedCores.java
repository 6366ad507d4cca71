package org.hollowmere.lab.sim;

import java.util.function.LongSupplier;
import org.hollowmere.lab.scenario.Scenario;

/**
 * Processor sharing: while more routers are computing than there are cores for all of them, each is slower in proportion.
 * So one router's work delays the others, as on a benchmark's machines. It changes only between windows.
 */
final class SharedCores {
    /** Work that has begun keeps its speed, so a count that was not smoothed would oscillate. */
    private static final double SMOOTHING_MILLIS = 100;

    private final double cores;
    private double computing;
    private double coresLeft = 1;

    SharedCores(Scenario scenario) {
        cores = scenario.routers() / scenario.network().routersPerCore();
    }

    void update(long elapsedMillis, double shareLeft, LongSupplier computingNow) {
        coresLeft = shareLeft;
        if (Double.isInfinite(cores)) return;
        computing += (computingNow.getAsLong() - computing) * elapsedMillis / (elapsedMillis + SMOOTHING_MILLIS);
    }

    double slowdown() {
        return Math.max(1, computing / (cores * coresLeft));
    }
}
