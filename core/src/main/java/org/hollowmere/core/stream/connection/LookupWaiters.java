package org.hollowmere.core.stream.connection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.hollowmere.core.crypto.Address;

/**
 * The streams that want a newer lease set of their peer, and may not ask for one yet. They are kept by the version that they
 * have, so that a lookup which brings nothing new visits none of them.
 */
final class LookupWaiters {
    private final Map<Address, TreeMap<Long, Set<StreamConnection>>> byPeer = new HashMap<>(0);
    private final Map<StreamConnection, Long> versions = new HashMap<>(0);

    void add(StreamConnection stream, long version) {
        Long before = versions.get(stream);
        if (before != null && before == version) return;
        remove(stream);
        versions.put(stream, version);
        byPeer.computeIfAbsent(stream.peer(), _ -> new TreeMap<>())
                .computeIfAbsent(version, _ -> new LinkedHashSet<>(2))
                .add(stream);
    }

    void remove(StreamConnection stream) {
        Long version = versions.remove(stream);
        TreeMap<Long, Set<StreamConnection>> ofPeer = byPeer.get(stream.peer());
        if (version == null || ofPeer == null) return;
        ofPeer.computeIfPresent(version, (_, streams) -> streams.remove(stream) && streams.isEmpty() ? null : streams);
        if (ofPeer.isEmpty()) byPeer.remove(stream.peer());
    }

    /** Removes and returns those for which that version is news. */
    List<StreamConnection> takeOlderThan(Address peer, long version) {
        TreeMap<Long, Set<StreamConnection>> ofPeer = byPeer.get(peer);
        if (ofPeer == null) return List.of();
        var taken = new ArrayList<StreamConnection>();
        ofPeer.headMap(version).values().forEach(taken::addAll);
        taken.forEach(this::remove);
        return taken;
    }
}
