package org.hollowmere.node.bridge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** A bridge's sessions, indexed so that no hello costs more on a full bridge than on an empty one. */
final class SessionTable implements Session.Listener {
    private final Map<String, Session> byName = new HashMap<>();
    private final Map<Session, String> names = new HashMap<>();
    private final Map<String, List<Session>> byClaim = new HashMap<>();

    /** The origin that each connected session counts for. */
    private final Map<Session, Long> connected = new HashMap<>();

    private final Map<Long, Integer> connectedByOrigin = new HashMap<>();

    /** Those with no connection, in the order in which they lost it. */
    private final SequencedSet<Session> lingering = new LinkedHashSet<>();

    /** A session that it has already gets the new name. */
    void put(String name, Session session) {
        String earlier = names.put(session, name);
        if (earlier != null) byName.remove(earlier);
        else
            byClaim.computeIfAbsent(session.claimName(), _ -> new ArrayList<>()).add(session);
        byName.put(name, session);
    }

    @Nullable
    Session named(String name) {
        return byName.get(name);
    }

    List<Session> claiming(String claimName) {
        return List.copyOf(byClaim.getOrDefault(claimName, List.of()));
    }

    List<Session> all() {
        return List.copyOf(byName.values());
    }

    Optional<Session> longestLingering() {
        return lingering.stream().findFirst();
    }

    int size() {
        return byName.size();
    }

    int connected() {
        return connected.size();
    }

    int connectedFrom(long origin) {
        return connectedByOrigin.getOrDefault(origin, 0);
    }

    @Override
    public void onConnectionsChanged(Session session) {
        uncount(session);
        if (session.isConnected()) {
            connected.put(session, session.origin());
            connectedByOrigin.merge(session.origin(), 1, Integer::sum);
        } else {
            lingering.add(session);
        }
    }

    @Override
    public void onEnded(Session session) {
        uncount(session);
        byName.remove(names.remove(session));
        byClaim.computeIfPresent(
                session.claimName(), (_, others) -> others.remove(session) && others.isEmpty() ? null : others);
    }

    private void uncount(Session session) {
        lingering.remove(session);
        Long origin = connected.remove(session);
        if (origin != null) connectedByOrigin.computeIfPresent(origin, (_, count) -> count == 1 ? null : count - 1);
    }
}
