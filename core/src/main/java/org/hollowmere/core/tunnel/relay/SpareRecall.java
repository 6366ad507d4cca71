package org.hollowmere.core.tunnel.relay;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.cell.RateClass;

/**
 * Asks owners to give back their spare tunnels, when the relay has had to refuse one that may be needed. Only an owner knows
 * which are spares, so the small tunnels are asked in turn. Inbound ones never are: peers would see their leases go.
 */
final class SpareRecall {
    /** Some will be their owners' only ones. */
    private static final int ASKED_FOR_EACH_REFUSAL = 2;

    /** One that was the only one, or was not yet in use, may have become a spare. */
    private static final long ASK_AGAIN_MILLIS = 10_000;

    private final Timers timers;

    /** When each hop may be asked, by the subnet of its neighbour. Those whose turn is next come first. */
    private final SequencedMap<Long, SequencedMap<Hop, Long>> turns = new LinkedHashMap<>(0);

    SpareRecall(Timers timers) {
        this.timers = timers;
    }

    void add(long neighbour, Hop hop) {
        if (hop.terms.inbound() || hop.terms.rateClass() != RateClass.CHAT) return;
        turns.computeIfAbsent(neighbour, _ -> new LinkedHashMap<>(2)).put(hop, timers.now() + ASK_AGAIN_MILLIS);
    }

    void remove(long neighbour, Hop hop) {
        turns.computeIfPresent(neighbour, (_, hops) -> hops.remove(hop) != null && hops.isEmpty() ? null : hops);
    }

    void onRelayFull() {
        for (int i = 0; i < ASKED_FOR_EACH_REFUSAL && !turns.isEmpty(); i++)
            askOneOf(turns.firstEntry().getKey());
    }

    void onQuotaFull(long neighbour) {
        for (int i = 0; i < ASKED_FOR_EACH_REFUSAL; i++) askOneOf(neighbour);
    }

    private void askOneOf(long neighbour) {
        SequencedMap<Hop, Long> hops = turns.get(neighbour);
        if (hops == null) return;
        turns.putLast(neighbour, hops);
        Map.Entry<Hop, Long> next = hops.firstEntry();
        if (timers.now() < next.getValue()) return;
        hops.putLast(next.getKey(), timers.now() + ASK_AGAIN_MILLIS);
        next.getKey().tell(new Notice(Notice.Kind.FULL));
    }
}
