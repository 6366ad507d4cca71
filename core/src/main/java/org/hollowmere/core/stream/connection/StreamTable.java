package org.hollowmere.core.stream.connection;

import java.util.LinkedHashSet;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.stream.memory.AcceptedPlaces;
import org.hollowmere.core.stream.memory.Occupant;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.hollowmere.core.stream.memory.StreamPlaces;
import org.hollowmere.core.stream.schedule.Slices;
import org.hollowmere.core.stream.schedule.StreamEnvironment;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.Lease;

/** A destination's streams: the open ones, and ended ones that linger to repeat END. */
final class StreamTable {
    private static final double FILLING = 3 / 4.0;

    private record Router(Address address, int slot) {}

    private record Found(long incarnation, List<Lease> leases) {}

    private final Timers timers;
    private final OpenStreams open;
    private final LinkedHashSet<StreamConnection> lingering = new LinkedHashSet<>(2);
    private final ExpiringMap<Router, Found> lastFound;
    private final ExpiringMap<Address, SlotRotation> rotations;

    /** Apart from the application's own, which strangers therefore cannot push out. */
    final AcceptedPlaces acceptedPlaces;

    final StreamPlaces connectedPlaces;

    /** A peer that missed the END of a stream which loses its place here times out. */
    final StreamPlaces lingeringPlaces;

    StreamTable(StreamEnvironment env, StreamMemory memory) {
        this.timers = env.timers();
        this.rotations = new ExpiringMap<>(timers, Stream.OUTCOME_WITHIN_MILLIS, 256);
        this.lastFound = new ExpiringMap<>(timers, Stream.OUTCOME_WITHIN_MILLIS, 256);
        this.open = new OpenStreams(timers);
        this.acceptedPlaces = new AcceptedPlaces(timers, env.random(), memory.open);
        this.connectedPlaces = new StreamPlaces(timers, memory.open, stream -> stream.abort(Reason.PEER_FULL));
        this.lingeringPlaces = new StreamPlaces(timers, memory.lingering, Occupant::forget);
    }

    /** If so, abandoned streams should time out quickly. */
    boolean isFilling() {
        return acceptedPlaces.isFull(FILLING);
    }

    int count() {
        return open.count();
    }

    List<StreamConnection> open() {
        return open.all();
    }

    OpenStreams.Entry add(StreamConnection stream) {
        return open.add(stream);
    }

    void onTunnelsChanged() {
        open.onTunnelsChanged();
    }

    /** A restart is told to all streams, so that none need time out. */
    void onFound(Address peer, LeaseSet found) {
        var router = new Router(peer, found.slot().number());
        Found before = lastFound.get(router);
        lastFound.put(router, new Found(found.incarnation(), found.leases()));
        if (before == null || before.incarnation == found.incarnation()) return;
        List<StreamConnection> toPeer = open().stream()
                .filter(stream -> stream.peer().equals(peer) && stream.hasSession())
                .toList();
        Slices.visit(timers, toPeer, stream -> stream.learn(found));
    }

    /** The leases that any stream's lookup has lately found for this incarnation of the peer. */
    List<Lease> leasesFound(Address peer, Slot slot, long incarnation) {
        Found found = lastFound.get(new Router(peer, slot.number()));
        return found != null && found.incarnation == incarnation ? found.leases : List.of();
    }

    /** A new one begins at the slot that a floodfill has drawn. */
    SlotRotation rotationOf(Address peer, Slot found) {
        SlotRotation rotation = rotations.get(peer);
        if (rotation == null) rotation = new SlotRotation(found.number());
        rotations.put(peer, rotation);
        return rotation;
    }

    void onEnded(StreamConnection stream) {
        acceptedPlaces.cancelNotice(stream);
        lingering.add(stream);
    }

    void remove(StreamConnection stream) {
        lingering.remove(stream);
    }

    void forgetEnded() {
        while (!lingering.isEmpty()) lingering.getFirst().sendEndAndForget();
    }
}
