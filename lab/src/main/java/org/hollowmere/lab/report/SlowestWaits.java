package org.hollowmere.lab.report;

import static org.hollowmere.lab.check.Timeline.NEVER;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hollowmere.core.tunnel.client.TunnelObserver.Ending;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Fate;
import org.hollowmere.lab.check.Transcript;
import org.hollowmere.lab.check.Tunnels;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;

/**
 * What the slowest 1% of waits have in common. A wait may have several traits; one that is much commoner among the
 * slowest than among all is a likely cause.
 */
final class SlowestWaits {
    private static final int BY = Kind.RESOLVED.column("by");
    private static final int TOOK = Kind.RESOLVED.column("took_ms");
    private static final int CACHED = Kind.RESOLVED.column("cached");
    private static final long SLOW_LOOKUP_MS = 1_000;

    /** How long others may go on using a lease whose owner has given it up. */
    private static final long STALE_LEASE_MS = 30_000;

    /** How long after a message is scheduled a lookup may begin, and still count as its own. */
    private static final long LOOKUP_BEGINS_WITHIN_MS = 250;

    private static final long LONGEST_LOOKUP_MS = 15_000;

    private enum Trait {
        FAILED,
        FIRST_CONTACT,
        SLOW_LOOKUP,
        BEHIND_FIRST_CONTACT,
        BEHIND_EARLIER_MESSAGE,
        DEAD_HOP_AT_SENDER,
        DEAD_HOP_AT_TARGET,
        LIVE_TUNNEL_GIVEN_UP,
        SIZE_1_TO_4_KB,
        SIZE_OVER_4_KB,
        NONE_OF_THESE
    }

    private enum Leg {
        LOOKUP,
        THERE,
        BACK
    }

    /** By owner, the few tunnels that broke or were given up. */
    private final List<List<Tunnels.Lifecycle>> badTunnels;

    private final Table resolved;
    private final Map<Trait, Distribution> traits = new EnumMap<>(Trait.class);
    private final Map<Leg, Distribution> legs = new EnumMap<>(Leg.class);

    SlowestWaits(Checker checker) {
        badTunnels = IntStream.range(0, checker.timeline().destinations())
                .mapToObj(owner -> checker.tunnels().of(owner).stream()
                        .filter(life -> life.brokeInService() || life.ending() == Ending.LOST)
                        .toList())
                .toList();
        resolved = checker.network().of(Kind.RESOLVED);
        for (Trait trait : Trait.values()) traits.put(trait, new Distribution());
        for (Leg leg : Leg.values()) legs.put(leg, new Distribution());
    }

    void add(Transcript conversation, Fate fate, long wait) {
        long from = fate.scheduledAt();
        long to = Math.min(from + 60_000, Math.min(fate.deliveredAt(), fate.gaveUpAt()));
        long lookup = fate.isFirstContact() ? lookupTime(resolved, conversation, from, to) : 0;
        boolean behindFirst =
                !fate.isFirstContact() && conversation.messages().getFirst().deliveredAt() > from;
        boolean behindEarlier = !behindFirst && !fate.isFirstContact() && isHeldUp(conversation, fate);

        boolean any = note(Trait.FAILED, wait, wait == NEVER);
        any |= note(Trait.FIRST_CONTACT, wait, fate.isFirstContact());
        any |= note(Trait.SLOW_LOOKUP, wait, lookup > SLOW_LOOKUP_MS);
        any |= note(Trait.BEHIND_FIRST_CONTACT, wait, behindFirst);
        any |= note(Trait.BEHIND_EARLIER_MESSAGE, wait, behindEarlier);
        any |= note(Trait.DEAD_HOP_AT_SENDER, wait, hadBadTunnel(conversation.sender(), from, to, true));
        any |= note(Trait.DEAD_HOP_AT_TARGET, wait, hadBadTunnel(conversation.target(), from, to, true));
        any |= note(
                Trait.LIVE_TUNNEL_GIVEN_UP,
                wait,
                hadBadTunnel(conversation.sender(), from, to, false)
                        || hadBadTunnel(conversation.target(), from, to, false));
        any |= note(Trait.SIZE_1_TO_4_KB, wait, fate.size() > 1024 && fate.size() <= 4096);
        any |= note(Trait.SIZE_OVER_4_KB, wait, fate.size() > 4096);
        note(Trait.NONE_OF_THESE, wait, !any);

        if (wait == NEVER || fate.handedAt() == NEVER) return;
        legs.forEach((leg, sums) -> sums.add(
                wait,
                switch (leg) {
                    case LOOKUP -> lookup;
                    case THERE -> fate.handedAt() - from - lookup;
                    case BACK -> fate.deliveredAt() - fate.handedAt();
                }));
    }

    void write(ObjectNode out, Distribution all) {
        Integer p99 = all.percentile(99);
        long threshold = p99 == null ? NEVER : p99;
        long count = all.countFrom(threshold);
        out.put("from_ms", p99).put("count", count);
        traits.forEach((trait, waits) -> out.withObject("/traits/" + Kind.code(trait))
                .put("among_slowest", Ratio.of(waits.countFrom(threshold), count))
                .put("among_all", Ratio.of(waits.count(), all.count())));
        long failed = all.countFrom(NEVER);
        legs.forEach((leg, sums) -> out.withObject("/mean_ms/" + Kind.code(leg))
                .put("among_slowest", Ratio.of(sums.countFrom(threshold), count - failed))
                .put("among_all", Ratio.of(sums.count(), all.count() - failed)));
    }

    private boolean note(Trait trait, long wait, boolean applies) {
        if (applies) traits.computeIfAbsent(trait, _ -> new Distribution()).add(wait);
        return applies;
    }

    /** Whether it suffered head-of-line blocking: it was delivered together with a message sent well before it. */
    static boolean isHeldUp(Transcript conversation, Fate fate) {
        Fate previous = conversation.messages().get(fate.number() - 1);
        return fate.handedAt() != NEVER
                && fate.handedAt() - previous.handedAt() <= 1
                && fate.scheduledAt() - previous.scheduledAt() > 10;
    }

    static long lookupTime(Table resolved, Transcript conversation, long from, long to) {
        int target = conversation.target();
        long last = Math.min(to, from + LONGEST_LOOKUP_MS);
        for (int row = resolved.seek(target, from); row < resolved.size(); row++) {
            if (resolved.who(row) != target || resolved.time(row) > last) break;
            if (resolved.get(row, BY) != conversation.sender()) continue;
            boolean itsOwn = resolved.time(row) - resolved.get(row, TOOK) <= from + LOOKUP_BEGINS_WITHIN_MS;
            return resolved.is(row, CACHED) && itsOwn ? 0 : resolved.time(row) - from;
        }
        return 0;
    }

    /**
     * Whether a tunnel of the owner's was broken in that span; or, if not {@code broken}, working but abandoned as
     * lost.
     */
    private boolean hadBadTunnel(int owner, long from, long to, boolean broken) {
        for (Tunnels.Lifecycle life : badTunnels.get(owner)) {
            if (life.brokeInService() != broken) continue;
            long since = broken ? life.brokenAt() : life.outOfServiceAt();
            long until = Math.min(life.outOfServiceAt(), life.orphanedAt());
            if (since <= to && from - (life.inbound() ? STALE_LEASE_MS : 0) <= until) return true;
        }
        return false;
    }
}
