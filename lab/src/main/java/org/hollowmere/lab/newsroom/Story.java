package org.hollowmere.lab.newsroom;

import java.util.List;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.machine.SimNetwork;

/**
 * A newsroom, and what happens to it.
 *
 * @param seed of the keys, the delays and the order in which tasks run
 * @param lies what the first host does, if it is hostile
 */
record Story(
        long seed,
        int hosts,
        int journalists,
        int sources,
        int retentionDays,
        SimNetwork.Line line,
        List<LyingHost.Lie> lies,
        List<Step> steps) {
    /** How many faults there can be at once. */
    static final int FAULT_SLOTS = 3;

    Story with(List<Step> otherSteps) {
        return new Story(seed, hosts, journalists, sources, retentionDays, line, lies, otherSteps);
    }
}
