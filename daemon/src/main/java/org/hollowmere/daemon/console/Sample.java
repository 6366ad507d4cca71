package org.hollowmere.daemon.console;

import java.util.Map;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.daemon.health.Hosted;
import org.hollowmere.daemon.traffic.Traffic;

/**
 * All that the console knows of one moment. There is no address, key or name in it, so none can be shown.
 *
 * @param at monotonic milliseconds
 * @param counters the router's and its driver's
 */
record Sample(long at, RouterStatus status, Map<String, Long> counters, Hosted hosted, Traffic traffic) {
    long count(String counter) {
        return counters.getOrDefault(counter, 0L);
    }
}
