package org.hollowmere.node.bridge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.hollowmere.core.flow.RttEstimator;

/**
 * The connections of one session. A lost TCP segment holds up all that follows it on its connection, so each record
 * joins the shortest queue. A link's resend then overtakes the stuck original, as it would over UDP.
 */
final class Lanes {
    /** The parcels of one record. More would save headers, but all wait for the last segment. */
    private static final int RECORD_BYTES = 4_000;

    private final List<Lane> all = new ArrayList<>();
    private final RttEstimator roundTrip = new RttEstimator(1 / 8f, 1 / 4f);
    private final Comparator<Lane> bestFirst = Comparator.comparing(this::isOverdue)
            .thenComparingInt(Lane::bytesInFlight)
            .thenComparing(lane -> !lane.owesAck());

    void add(Lane lane) {
        all.add(lane);
    }

    /** Closes it too. */
    void remove(Lane lane) {
        if (all.remove(lane)) lane.close();
    }

    /** A copy, oldest first. */
    List<Lane> all() {
        return List.copyOf(all);
    }

    void onRoundTrip(long millis) {
        if (roundTrip.isKnown()) roundTrip.add((float) millis);
        else roundTrip.start((float) millis, 0);
    }

    /** 0 until one is measured. */
    long roundTripMillis() {
        return roundTrip.isKnown() ? (long) roundTrip.mean() : 0;
    }

    /** Returns how many were dropped, because no lane would take them. Links repair that like any other loss. */
    int send(List<Parcel> parcels) {
        for (int from = 0, to = 0; from < parcels.size(); from = to) {
            Lane lane = all.stream().filter(Lane::isWritable).min(bestFirst).orElse(null);
            if (lane == null) return parcels.size() - from;
            for (int bytes = 0; to < parcels.size() && to - from < BridgeRecord.MAX_PARCELS && bytes < RECORD_BYTES; )
                bytes += parcels.get(to++).size();
            lane.send(parcels.subList(from, to));
        }
        return 0;
    }

    /** Whether there is none, or the other end has been silent on each for twice as long as its answer should take. */
    boolean areAllStuck() {
        return all.stream().allMatch(lane -> lane.stalledMillis() > 2 * (roundTripMillis() + Lane.ACK_DELAY_MILLIS));
    }

    private boolean isOverdue(Lane lane) {
        return lane.waitedMillis() > roundTripMillis() + Lane.ACK_DELAY_MILLIS;
    }
}
