package org.hollowmere.node.bridge;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.time.Timers;
import org.hollowmere.node.bridge.BridgeStatus.Counter;
import org.hollowmere.node.bridge.BridgeStatus.Warning;
import org.slf4j.LoggerFactory;

/** Counts what a bridge does, and makes its {@link BridgeStatus} of that. It has no effect on any packet. */
final class BridgeMeter {
    /** A warning outlasts its last sign by so long, so that a monitor sees it. */
    static final long LASTS_MILLIS = 600_000;

    /**
     * Packets must have left for so long with no answer, and no pause as long. The last ones of a session get no answer
     * either, and a client leaves a silent bridge after 5 s.
     */
    private static final long UNANSWERED_MILLIS = 4_000;

    private static final int UNANSWERED_PACKETS = 8;

    private final Timers timers;
    private final long[] counts = new long[Counter.values().length];
    private final Map<Warning, Long> lastSigns = new EnumMap<>(Warning.class);
    private long unanswered;
    private long unansweredSince;
    private long sentAt;

    BridgeMeter(Timers timers) {
        this.timers = timers;
    }

    void count(Counter counter) {
        counts[counter.ordinal()]++;
        switch (counter) {
            case PACKETS_TO_RELAYS -> onSent();
            case REFUSED_NO_PORT -> set(Warning.NO_PORT, true);
            case SESSIONS_OPENED -> set(Warning.NO_PORT, false);
            case DROPPED_BRIDGE_LIMIT -> set(Warning.AT_LIMIT, true);
            default -> {}
        }
    }

    void onRelayHeard() {
        unanswered = 0;
        set(Warning.NO_RELAY_ANSWERS, false);
    }

    void set(Warning warning, boolean holds) {
        if (holds && !holds(warning)) LoggerFactory.getLogger("bridge").warn(warning.text());
        if (holds) lastSigns.put(warning, timers.now());
        else lastSigns.remove(warning);
    }

    BridgeStatus status(int sessions, int maxSessions) {
        Set<Warning> warnings = EnumSet.noneOf(Warning.class);
        if (sessions >= maxSessions) warnings.add(Warning.FULL);
        lastSigns.keySet().stream().filter(this::holds).forEach(warnings::add);
        var counters = new EnumMap<Counter, Long>(Counter.class);
        for (Counter counter : Counter.values()) counters.put(counter, counts[counter.ordinal()]);
        return new BridgeStatus(sessions, maxSessions, List.copyOf(warnings), counters);
    }

    private boolean holds(Warning warning) {
        Long lastSign = lastSigns.get(warning);
        return lastSign != null && timers.now() - lastSign < LASTS_MILLIS;
    }

    private void onSent() {
        if (timers.now() - sentAt >= UNANSWERED_MILLIS) unanswered = 0;
        sentAt = timers.now();
        if (unanswered++ == 0) unansweredSince = sentAt;
        if (unanswered >= UNANSWERED_PACKETS && sentAt - unansweredSince >= UNANSWERED_MILLIS)
            set(Warning.NO_RELAY_ANSWERS, true);
    }
}
