package org.hollowmere.core.router;

import java.util.List;
import java.util.Map;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.netdb.membership.NetworkSize;
import org.hollowmere.core.netdb.membership.Reachability;
import org.hollowmere.core.stream.Bottleneck;
import org.hollowmere.core.time.RestartTimers;
import org.jspecify.annotations.Nullable;

/**
 * A router's health, with nothing in it that names an address or a path.
 *
 * @param awaited null once it knows the time and enough routers to build tunnels
 * @param listed whether it is a relay, or becomes one when others can reach it; if not, it never tests whether they can
 * @param wallClockErrorMillis how far the machine's clock is ahead of the network's
 * @param knownRelays counting one for each subnet, as does {@code knownFloodfills}
 * @param size null until it has heard enough to tell
 * @param silentMillis since it last heard another router, or 0 if it never has
 * @param losesLongPackets whether its line seems to pass only packets that are shorter than the protocol needs
 * @param slowLineMillis how long a round trip may take, if its own line adds seconds to each; or else 0
 * @param uplinkKbit what its line has been seen to carry, or the operator's limit until it is seen to carry less
 * @param counters totals since the start, by their names in the application interface
 */
public record RouterStatus(
        @Nullable Awaited awaited,
        boolean listed,
        Reachability reachability,
        boolean floodfill,
        boolean clockSynchronised,
        long wallClockErrorMillis,
        int knownRelays,
        int knownFloodfills,
        @Nullable NetworkSize size,
        int links,
        long silentMillis,
        boolean losesLongPackets,
        long slowLineMillis,
        int uplinkKbit,
        int relayedTunnels,
        double reservedShare,
        int storedRecords,
        List<OfDestination> destinations,
        Map<String, Long> counters) {

    public boolean ready() {
        return awaited == null;
    }

    /** Whether the round trips of a restart would alone take about the 45 s of promise 4. */
    public boolean isLineTooSlowForRestarts() {
        return slowLineMillis > RestartTimers.SLOWEST_LINE;
    }

    /**
     * One destination's part of it.
     *
     * @param duplicated whether another router was recently online with the same keys
     * @param foreignSlots those in which its keys were recently online, though they are not known to be its owner's
     * @param waiting the streams that have a message waiting for admission
     * @param heldBackBy what has kept its messages waiting in the last few seconds, if anything has
     */
    public record OfDestination(
            boolean ready,
            int inboundTunnels,
            int outboundTunnels,
            int streams,
            boolean duplicated,
            SlotSet foreignSlots,
            int waiting,
            @Nullable Bottleneck heldBackBy) {
        /** One that nothing holds back. */
        public OfDestination(boolean ready, int inboundTunnels, int outboundTunnels, int streams, boolean duplicated) {
            this(ready, inboundTunnels, outboundTunnels, streams, duplicated, SlotSet.NONE, 0, null);
        }
    }
}
