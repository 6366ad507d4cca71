package org.hollowmere.core.tunnel;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Allowance;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/** What a router's destinations cannot help having in common: its guards, its links to them, and its view of relays. */
public final class Circuits {
    private static final long SCARCE_MILLIS = 60_000;
    /**
     * A tunnel pays for this many tries. With half the network dead one in eight succeeds, before anything is learnt.
     */
    private static final int TRIES_PER_TUNNEL = 12;

    private static final long BEHIND_MILLIS = 250;

    private final Essentials essentials;
    private final Links links;
    /** Each lane has a budget too, but a router that is cut off would spend them all. */
    private final Allowance tries;

    private final Reputation reputation;
    private final PathChooser chooser;
    private final Guards guards;
    private final Set<Circuit> all = new LinkedHashSet<>();
    private final LongObjectHashMap<Circuit> byId = new LongObjectHashMap<>();
    private final Map<TunnelObserver.BuildResult, Long> results = new EnumMap<>(TunnelObserver.BuildResult.class);
    private long scarceUntil = Long.MIN_VALUE;

    public Circuits(Essentials essentials, Internet internet, Links links, RelayList relays) {
        this.essentials = essentials;
        this.links = links;
        tries = new Allowance(essentials.timers(), 2, 240);
        reputation = new Reputation(essentials.timers());
        chooser = new PathChooser(essentials.random(), internet, relays, reputation);
        guards = new Guards(essentials, links, chooser);
    }

    /** False if the frame is not for one of our own tunnels. */
    public boolean onFrame(Link link, byte[] buffer, int offset, int length) throws Malformed {
        if (length < TunnelFrame.HEADER || link.dialled() == null) return false;
        Circuit circuit = byId.get(Bytes.i64(buffer, offset + 1));
        if (circuit == null || circuit.link != link) return false;
        circuit.onFrame(buffer[offset], buffer, offset + TunnelFrame.HEADER, length - TunnelFrame.HEADER);
        return true;
    }

    public void onFailed(Link link) {
        guards.onFailed(link);
        for (Circuit circuit : List.copyOf(all)) {
            if (circuit.link == link && all.contains(circuit)) circuit.onLinkFailed();
        }
    }

    /** When a network grows large enough to keep to {@link Rings}, the tunnels that do not are replaced. */
    public void onFloodfillsCounted(int count) {
        if (!rings().onFloodfillsCounted(count)) return;
        for (Circuit circuit : List.copyOf(all)) circuit.checkRings();
    }

    public List<RelayList.Entry> savedGuards() {
        return guards.saved();
    }

    public void restoreGuards(List<RelayList.Entry> saved) {
        guards.restore(saved);
    }

    /** Builds a tunnel that is left unused until it expires, through whichever guard, willing or not. */
    public void buildUnneeded() {
        Guard guard = guards.any();
        if (guard == null) return;
        build(
                guard,
                false,
                RateClass.CHAT,
                List.of(),
                _ -> 1,
                _ -> false,
                (circuit, _) -> essentials.timers().after(Hop.LIFETIME_MILLIS, circuit::close));
    }

    public void addCounters(Map<String, Long> into) {
        for (TunnelObserver.BuildResult result : TunnelObserver.BuildResult.values()) {
            into.put("own_builds_" + result.name().toLowerCase(Locale.ROOT), results.getOrDefault(result, 0L));
        }
    }

    /** Whether another build may be tried now. */
    boolean mayTry() {
        return tries.has();
    }

    /** Whether even prompt frames have a long wait for this router's uplink. */
    boolean isLineBehind() {
        return links.backlogMillis() > BEHIND_MILLIS;
    }

    boolean isLineNarrowed() {
        return links.isNarrowed();
    }

    /** Null if no path can be drawn just now. */
    @Nullable
    Circuit build(
            Guard guard,
            boolean inbound,
            RateClass rateClass,
            List<RelayList.Entry> own,
            ToDoubleFunction<RouterId> liking,
            Predicate<Contact> isFarEnd,
            Circuit.Builder builder) {
        List<Contact> hops =
                essentials.time().isSure() ? chooser.pathFrom(guard.contact(), rateClass, own, liking) : null;
        Link link = hops == null ? null : guard.link();
        if (hops == null || link == null) return null;
        // Two leases at one gateway are barred together, and die together.
        if (isFarEnd.test(hops.getLast()) && !rings().arePreferred()) {
            hops = List.of(hops.get(0), hops.get(2), hops.get(1));
        }
        var circuit = new Circuit(this, guard, link, hops, inbound, rateClass, (built, result) -> {
            results.merge(result, 1L, Long::sum);
            if (result == TunnelObserver.BuildResult.REFUSED && rateClass == RateClass.CHAT) {
                scarceUntil = essentials.now() + SCARCE_MILLIS;
            }
            guard.onBuildEnded(result == TunnelObserver.BuildResult.BUILT);
            if (result == TunnelObserver.BuildResult.BUILT) tries.spend(-TRIES_PER_TUNNEL);
            builder.onBuildEnded(built, result);
        });
        circuit.build();
        tries.take();
        all.add(circuit);
        byId.put(circuit.id, circuit);
        return circuit;
    }

    void forget(Circuit circuit) {
        all.remove(circuit);
        byId.remove(circuit.id);
    }

    /** Whether relays have lately had no room even for the smallest tunnel. */
    boolean areScarce() {
        return essentials.now() < scarceUntil;
    }

    int knownRelays() {
        return chooser.knownRelays();
    }

    Guards guards() {
        return guards;
    }

    Rings rings() {
        return chooser.rings();
    }

    boolean countsAs(Contact hop, Contact recipient) {
        return rings().areStrict() ? rings().areNeighbours(hop, recipient) : chooser.mayBeOneOperator(hop, recipient);
    }

    Reputation reputation() {
        return reputation;
    }

    Essentials essentials() {
        return essentials;
    }
}
