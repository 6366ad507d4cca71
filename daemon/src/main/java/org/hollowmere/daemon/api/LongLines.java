package org.hollowmere.daemon.api;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Reactor;

/**
 * Lets only a few connections read a long line at a time, first come, first served. Each may then read a line of any
 * allowed length, so they cannot deadlock with half a line each.
 */
final class LongLines {
    /** Counted in ticks, so that a freeze of the router is not held against an application. */
    static final int LONGEST_TURN_SECONDS = 10;

    interface Connection {
        void onTurn();

        /** It has left a line unfinished for too long, while others were waiting. */
        void close();
    }

    private final int turns;
    private final Map<Connection, Integer> secondsInTheWay = new LinkedHashMap<>();
    private final SequencedSet<Connection> waiting = new LinkedHashSet<>();
    private final Timer tick;

    LongLines(int turns, Reactor reactor) {
        this.turns = turns;
        tick = reactor.timer(this::onTick);
    }

    boolean hasTurn(Connection connection) {
        return secondsInTheWay.containsKey(connection);
    }

    /** If it has to wait, {@link Connection#onTurn} follows. */
    boolean request(Connection connection) {
        if (secondsInTheWay.size() < turns) secondsInTheWay.putIfAbsent(connection, 0);
        if (hasTurn(connection)) return true;
        waiting.add(connection);
        if (!tick.isSet()) tick.after(1_000);
        return false;
    }

    void release(Connection connection) {
        waiting.remove(connection);
        if (secondsInTheWay.remove(connection) == null || waiting.isEmpty()) return;
        Connection next = waiting.removeFirst();
        secondsInTheWay.put(next, 0);
        next.onTurn();
    }

    private void onTick() {
        for (Connection holder : List.copyOf(secondsInTheWay.keySet())) {
            if (!waiting.isEmpty() && secondsInTheWay.merge(holder, 1, Integer::sum) > LONGEST_TURN_SECONDS)
                holder.close();
        }
        if (!waiting.isEmpty()) tick.after(1_000);
    }
}
