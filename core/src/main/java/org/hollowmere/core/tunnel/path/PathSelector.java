package org.hollowmere.core.tunnel.path;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.tunnel.cell.Onion;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.path.RelayRoles.Role;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.jspecify.annotations.Nullable;

/**
 * Draws relays at random, weighted by capped capacity and observed reliability, and never by latency or location. A
 * subnet is drawn as often as its heaviest member would be alone, and its members divide that share in proportion to
 * their weights.
 */
public final class PathSelector {
    /**
     * Capacity claims are trusted up to at least this. Otherwise, where most uplinks are slow, they would be overloaded
     * while fast relays were idle.
     */
    static final long ORDINARY_KBIT = 8_000;

    /**
     * The most that a middle hop may weigh, in usual caps. Moving that hop to servers relieves home lines nearly as well
     * as moving all three. It sees neither end, but does learn a guard, so only a router whose address is public does
     * this. See journal/decisions/capacity-weights.md.
     */
    private static final int WIDER_MIDDLE = 16;

    /** More than one lost tunnel counts for. */
    private static final double FAILURES_TO_STOP_WIDENING = 1.6;

    /** Two tunnels in one direction need different far ends, and one may be the peer's. */
    private static final int MIN_OTHER_FAR_ENDS = 3;

    /** Below that of any relay in the role that is not banned. */
    private static final double WEIGHT_OUT_OF_ROLE = 1e-10;

    @FunctionalInterface
    public interface Preference {
        double LAST_RESORT = 1e-6;

        double weight(Contact relay, Role role);
    }

    private final RandomGenerator random;
    private final Internet internet;
    private final RelayList relays;
    private final Reputation reputation;
    private final RelayRoles roles;
    private final PathPolicy policy;
    private final Set<Contact> cards;
    private final Supplier<List<Contact>> holders;

    private @Nullable Guard mostFailed;

    public PathSelector(
            RandomGenerator random, Internet internet, RelayList relays, Reputation reputation, PathPolicy policy) {
        this.random = random;
        this.internet = internet;
        this.relays = relays;
        this.reputation = reputation;
        this.policy = policy;
        PathPolicy.Exposure exposure = policy.exposure();
        cards = exposure == null ? Set.of() : exposure.cards();
        holders = exposure == null ? List::of : exposure.holders();
        PathPolicy.Errand errand = policy.errand();
        roles = new RelayRoles(internet, reputation, errand == null ? null : errand.known());
    }

    public RelayRoles roles() {
        return roles;
    }

    void onUnreachable(Contact relay) {
        reputation.onUnreachable(relay.id());
    }

    public PathPolicy policy() {
        return policy;
    }

    /** A guard that may have become a far end would prevent an errand's calls, now and at each start. */
    public boolean mayDial(Contact guard) {
        return policy.errand() == null || !roles.mayBeFarEndEvenIfNoneIsDead(guard.endpoint());
    }

    /**
     * The guard and two more, no two from one subnet. Each relay's chance is multiplied by the destination's
     * {@code preference} for it. They come from the destination's {@code own} relays, if it has enough.
     */
    public @Nullable List<Contact> pathFrom(
            Guard guard, RateClass rateClass, List<RelayList.Entry> own, Preference preference) {
        return pathFrom(guard, rateClass, own, null, preference);
    }

    /** The same, with a middle hop from {@code lasting} if one suits. Only the destination's own relays join those. */
    public @Nullable List<Contact> pathFrom(
            Guard guard,
            RateClass rateClass,
            List<RelayList.Entry> own,
            @Nullable LastingMiddles lasting,
            Preference preference) {
        boolean hasOwn = roles.areFilledBy(own);
        List<RelayList.Entry> from = hasOwn ? own : relays.candidates();
        var path = new ArrayList<>(List.of(guard.contact()));
        RelayList.Entry kept = lasting == null ? null : drawAgain(lasting, rateClass, path, preference);
        if (kept != null) path.add(kept.contact());
        while (path.size() < Onion.HOPS) {
            Role role = Role.values()[path.size()];
            boolean wider = role == Role.MIDDLE && mayWidenMiddle(guard);
            RelayList.Entry next = draw(
                    role == Role.FAR_END ? withoutWitnesses(awayFromBridges(from)) : from,
                    rateClass,
                    path,
                    role,
                    wider,
                    preference);
            if (next == null) return null;
            if (role == Role.MIDDLE && lasting != null && hasOwn) lasting.onDrawn(next);
            path.add(next.contact());
        }
        if (lasting != null && kept != null) lasting.onReused(kept.contact());
        return path;
    }

    /** Not one that is banned, or that the destination would take only as a last resort. */
    private RelayList.@Nullable Entry drawAgain(
            LastingMiddles lasting, RateClass rateClass, List<Contact> apartFrom, Preference preference) {
        return draw(lasting.candidates(), rateClass, apartFrom, Role.MIDDLE, false, (relay, role) -> {
            double weight = preference.weight(relay, role);
            return weight <= Preference.LAST_RESORT || reputation.isBanned(relay.id()) ? 0 : weight;
        });
    }

    /** Not while paths fail, or relays that overstate their lines could make honest guards seem as bad as a hostile one. */
    private boolean mayWidenMiddle(Guard guard) {
        if (mostFailed == null || guard.failures() > mostFailed.failures()) mostFailed = guard;
        return policy.exposure() == null && mostFailed.failures() < FAILURES_TO_STOP_WIDENING;
    }

    /**
     * Whether a call through this router could be seen by whoever runs one of our bridges. So it could through any, if a
     * relay beside a bridge may be a far end of the peer. A bridge with no relay beside it is nobody's far end.
     */
    public boolean couldBridgeSee(Contact router) {
        for (Endpoint bridge : policy.bridges()) {
            long operator = roles.operatorOf(bridge);
            if (operator == roles.operatorOf(router)) return true;
            if (roles.mayBeFarEndEvenIfNoneIsDead(bridge)
                    && relays.candidates().stream().anyMatch(relay -> roles.operatorOf(relay.contact()) == operator))
                return true;
        }
        return false;
    }

    private List<RelayList.Entry> awayFromBridges(List<RelayList.Entry> from) {
        Set<Long> avoided = policy.bridges().stream().map(internet::subnet).collect(Collectors.toSet());
        if (avoided.isEmpty()) return from;
        return from.stream()
                .filter(relay -> !avoided.contains(subnet(relay.contact())))
                .toList();
    }

    private List<RelayList.Entry> withoutWitnesses(List<RelayList.Entry> from) {
        List<RelayList.Entry> others =
                without(Stream.concat(cards.stream(), holders.get().stream()).toList(), from);
        return others.size() < from.size() ? others : without(cards, from);
    }

    /** They stay if they are most of the working far ends, or the few others, who may be hostile, would end every tunnel. */
    private List<RelayList.Entry> without(Collection<Contact> witnesses, List<RelayList.Entry> from) {
        if (witnesses.isEmpty()) return from;
        Set<Long> avoided = witnesses.stream().map(this::subnet).collect(Collectors.toSet());
        Set<Long> farEnds = from.stream()
                .map(RelayList.Entry::contact)
                .filter(relay -> roles.allow(relay, Role.FAR_END) && !reputation.isBanned(relay.id()))
                .map(this::subnet)
                .collect(Collectors.toSet());
        long others =
                farEnds.stream().filter(subnet -> !avoided.contains(subnet)).count();
        if (others < MIN_OTHER_FAR_ENDS || 2 * others < farEnds.size()) return from;
        return from.stream()
                .filter(relay -> !avoided.contains(subnet(relay.contact())))
                .toList();
    }

    private long subnet(Contact relay) {
        return internet.subnet(relay.endpoint());
    }

    RelayList.@Nullable Entry drawGuard(RateClass rateClass, List<Contact> apartFrom, Predicate<Contact> test) {
        return draw(
                roles.guardsAmong(relays),
                rateClass,
                apartFrom,
                Role.GUARD,
                false,
                (relay, _) -> test.test(relay) ? 1 : 0);
    }

    /** Whether a listed relay has been left out of those from which guards are drawn. */
    boolean isPassedOverAsGuard(Contact relay) {
        return isListed(relay)
                && roles.guardsAmong(relays).stream()
                        .noneMatch(entry -> entry.contact().id().equals(relay.id()));
    }

    RelayList relays() {
        return relays;
    }

    boolean isListed(Contact relay) {
        return relays.candidates().stream()
                .map(RelayList.Entry::contact)
                .anyMatch(listed ->
                        listed.id().equals(relay.id()) && listed.endpoint().equals(relay.endpoint()));
    }

    private RelayList.@Nullable Entry draw(
            List<RelayList.Entry> candidates,
            RateClass rateClass,
            List<Contact> apartFrom,
            Role role,
            boolean wider,
            Preference preference) {
        if (candidates.isEmpty()) return null;
        int[] claims = RelayList.largestOfEachSubnet(candidates, internet).stream()
                .mapToInt(RelayList.Entry::upKbit)
                .sorted()
                .toArray();
        long cap = capacityCap(claims, rateClass);
        long wideCap = wider ? Math.clamp(claims[(claims.length - 1) * 2 / 3], cap, WIDER_MIDDLE * cap) : cap;
        RelayList.Entry chosen = null;
        double total = 0;
        for (List<RelayList.Entry> members : RelayList.bySubnet(candidates, internet)) {
            if (!roles.allow(members.getFirst().contact(), role)) continue;
            double[] weights = new double[members.size()];
            double heaviest = 0;
            double sum = 0;
            for (int i = 0; i < weights.length; i++) {
                RelayList.Entry member = members.get(i);
                if (!rateClass.fits(member.upKbit()) || isNear(member.contact(), apartFrom)) continue;
                RouterId id = member.contact().id();
                // A claim above the usual cap counts only until the relay has slowed or failed one of our tunnels.
                double reliability = reputation.weight(id);
                weights[i] = Math.clamp(member.upKbit(), 1, reliability < 1 ? cap : wideCap)
                        * reliability
                        * preference.weight(member.contact(), role)
                        * (roles.isLastResort(member.contact(), role) ? WEIGHT_OUT_OF_ROLE : 1);
                heaviest = Math.max(heaviest, weights[i]);
                sum += weights[i];
            }
            for (int i = 0; i < weights.length; i++) {
                if (weights[i] == 0) continue;
                double weight = weights[i] / sum * heaviest;
                total += weight;
                if (random.nextDouble() * total < weight) chosen = members.get(i);
            }
        }
        return chosen;
    }

    /**
     * The cap is the lower quartile of the claims, since liars could move a median. An ordinary relay then gains
     * nothing by overstating its capacity. Large tunnels need fast uplinks, so their cap is twice as high.
     */
    public static long capacityCap(int[] claims, RateClass rateClass) {
        return Math.max(ORDINARY_KBIT, (rateClass == RateClass.CHAT ? 1L : 2L) * claims[(claims.length - 1) / 4]);
    }

    boolean mayBeOneOperator(Contact one, Contact other) {
        return one.id().equals(other.id()) || subnet(one) == subnet(other);
    }

    private boolean isNear(Contact candidate, List<Contact> others) {
        for (Contact other : others) {
            if (mayBeOneOperator(candidate, other)) return true;
        }
        return false;
    }
}
