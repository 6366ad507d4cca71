package org.hollowmere.core.stream.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * A destination's one {@link PeerFlow} for each peer. A flow lives for as long as a stream holds it, so the streams bound their
 * number. Only idle ones expire or are evicted.
 */
public final class PeerFlows {
    private static final long IDLE_MILLIS = 60_000;
    private static final int MAX_IDLE = 1024;

    /** A rate that a peer has shown stays true for longer than its windows do. */
    private static final long ALLOWANCE_MILLIS = 600_000;

    private static final int MAX_ALLOWANCES = 256;

    private final Timers timers;
    private final StreamRtt roundTrips;
    private final Consumer<ReadyQueue> onSendable;
    private final Map<PeerKey, PeerFlow> held = new HashMap<>(2);
    private final ExpiringMap<PeerKey, PeerFlow> idle;
    private final ExpiringMap<PeerKey, PeerAllowance> allowances;

    PeerFlows(Timers timers, StreamRtt roundTrips, Consumer<ReadyQueue> onSendable) {
        this.timers = timers;
        this.roundTrips = roundTrips;
        this.onSendable = onSendable;
        idle = new ExpiringMap<>(timers, IDLE_MILLIS, MAX_IDLE);
        allowances = new ExpiringMap<>(timers, ALLOWANCE_MILLIS, MAX_ALLOWANCES);
    }

    /** {@link #release} must follow. */
    public PeerFlow hold(PeerKey peer) {
        PeerFlow flow = find(peer);
        if (flow == null) {
            PeerAllowance known = allowances.get(peer);
            flow = new PeerFlow(timers, roundTrips, known == null ? new PeerAllowance(timers) : known, onSendable);
        }
        if (flow.holders++ == 0) {
            idle.remove(peer);
            held.put(peer, flow);
        }
        return flow;
    }

    public void release(PeerKey peer, PeerFlow flow) {
        assert flow.holders > 0 && held.get(peer) == flow;
        if (--flow.holders > 0) return;
        held.remove(peer);
        idle.put(peer, flow);
        if (flow.allowance.isMeasured()) allowances.put(peer, flow.allowance);
    }

    /** For a caller that does not keep it. */
    public PeerFlow to(PeerKey peer) {
        PeerFlow flow = hold(peer);
        release(peer, flow);
        return flow;
    }

    /** The peer's lease set has this share. */
    public void onShare(PeerKey peer, int share) {
        PeerFlow flow = find(peer);
        if (flow != null) flow.grants.onShare(share);
    }

    public boolean isClosed(PeerKey peer) {
        PeerFlow flow = find(peer);
        return flow != null && flow.grants.isClosed();
    }

    public boolean isBehind(PeerKey peer) {
        PeerFlow flow = find(peer);
        return flow != null && flow.grants.isBehind();
    }

    public boolean isAnyHeld() {
        return !held.isEmpty();
    }

    @Nullable
    PeerFlow find(PeerKey peer) {
        PeerFlow flow = held.get(peer);
        return flow == null ? idle.get(peer) : flow;
    }
}
