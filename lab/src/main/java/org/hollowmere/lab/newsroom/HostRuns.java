package org.hollowmere.lab.newsroom;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Which hosts were serving at one moment.
 *
 * @param starts how often each of them had been started
 * @param gone those that had been switched off for good
 */
record HostRuns(Map<SimHost, Integer> starts, List<SimHost> gone) {
    static HostRuns of(World world) {
        return new HostRuns(
                world.hosts.stream()
                        .filter(SimHost::serves)
                        .collect(Collectors.toMap(host -> host, host -> host.starts)),
                world.everyHost.stream()
                        .filter(host -> !world.hosts.contains(host))
                        .toList());
    }

    /** Whether the holders of two seats have since been restarted or replaced. A hostile one may claim a restart. */
    boolean twoHaveHadABreak(World world) {
        return world.foundingWasSpoilt
                || world.everyHost.stream()
                                .filter(host -> !gone.contains(host)
                                        && (!host.isHonest() || starts.getOrDefault(host, -1) != host.starts))
                                .map(host -> host.key
                                        .view()
                                        .runOf(host.key.address())
                                        .orElseThrow()
                                        .seating()
                                        .seat())
                                .distinct()
                                .count()
                        >= 2;
    }
}
