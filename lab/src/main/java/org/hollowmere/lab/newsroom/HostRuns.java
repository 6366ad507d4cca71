package org.hollowmere.lab.newsroom;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which hosts were running at one moment.
 *
 * @param starts how often each had been started
 * @param roster the number of the oldest that any of them had
 */
record HostRuns(Map<SimHost, Integer> starts, int roster) {
    static HostRuns of(World world) {
        return new HostRuns(
                world.hosts.stream().collect(Collectors.toMap(host -> host, host -> host.starts)),
                world.hosts.stream().mapToInt(SimHost::rosterNumber).min().orElse(0));
    }

    /**
     * Whether two hosts have since been restarted, added or removed, as far as a reader can tell. A hostile one may claim a
     * restart.
     */
    boolean twoHaveHadABreak(World world) {
        Set<SimHost> unbroken = world.honestHosts().stream()
                .filter(host -> starts.getOrDefault(host, -1) == host.starts
                        && host.key.roster().terms().number() <= roster)
                .collect(Collectors.toSet());
        long broken = world.everyHost.stream()
                .filter(host -> !unbroken.contains(host) && host.removedBy > roster)
                .count();
        return broken >= 2;
    }
}
