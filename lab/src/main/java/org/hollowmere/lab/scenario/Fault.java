package org.hollowmere.lab.scenario;

/**
 * A change to one router, at milliseconds from the start of the run.
 *
 * @param event the number of the scenario's event, which pairs an onset with its end; or {@link #NO_EVENT}
 */
public record Fault(long at, int router, int event, Change change) {
    /** First starts and churn. */
    static final int NO_EVENT = -1;
}
