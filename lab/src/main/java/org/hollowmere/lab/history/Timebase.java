package org.hollowmere.lab.history;

import java.util.function.LongSupplier;

/**
 * How one router's clocks relate to the history's.
 *
 * @param now true milliseconds since the start of the traffic
 * @param monotonicZero what the router's monotonic clock reads, or would read, at the start of the traffic
 * @param unixZero the true Unix time of the start of the traffic
 */
public record Timebase(LongSupplier now, long monotonicZero, long unixZero) {}
