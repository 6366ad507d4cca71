package org.hollowmere.core.tunnel.path;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.tunnel.cell.Onion;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which relays may be guards and which may be far ends, as in a stratified mix network. No relay is both, so a
 * sender's first hop is never the receiver's gateway, and a peer that names gateways learns nothing about our guards.
 *
 * <p>Every subnet has a public position. The top third of positions are far ends, and the rest are guards and middle
 * hops. Where that would leave a role short of working relays, the bounds move until guards have the lowest third and
 * far ends the highest. Routers need not agree on who is working: two lists that differ by up to half of the relays
 * still give no relay both roles, because the middle third lies between them. A role whose relays all have slow
 * lines takes more from that margin.
 */
public final class RelayRoles {
    public enum Role {
        GUARD,
        MIDDLE,
        FAR_END
    }

    private static final long POSITIONS = 1L << 32;
    /** A tunnel has one hop above it and two below, so relays on both sides fill up together. */
    private static final long USUAL_BOUND = POSITIONS / 3 * 2;

    /** With this many working relays in a role, and as many to spare, the bounds stay where they usually are. */
    private static final int ENOUGH_IN_ROLE = 6;

    /** With fewer subnets than this there are not two in each role and two as the margin. */
    private static final int SCARCE_BELOW = 6;

    /** Up to this many subnets may always be taken for dead, since half of a small network may hold most of its relays. */
    private static final int MAY_BE_DEAD = 12;

    private static final int MIN_TO_DRAW_FROM = 3;

    /** With this many floodfills on each side of the usual bound, that is the bound of records too. */
    private static final int ENOUGH_ON_A_SIDE = 8;

    /** Each role carries a third of all hops, and needs at least half of that share of the capacity. */
    private static final double MIN_CAPACITY_SHARE = 1.0 / Onion.HOPS / 2;

    private record Subnet(RouterId best, List<RelayList.Entry> members) {}

    private final Internet internet;
    private final Reputation reputation;
    private long guardsBelow = USUAL_BOUND;
    private long farEndsFrom = USUAL_BOUND;

    /** Halfway between the bounds, by count. A tunnel is kept until its guard or far end is on the wrong side of it. */
    private long midpoint = USUAL_BOUND;

    /** The bound of a router to which no listed relay seems dead. */
    private long listedFarEndsFrom = USUAL_BOUND;

    /** Null unless it expects relays to return, as an errand does. */
    private final @Nullable KnownPositions everKnown;
    /** The part of those that it has seen listed in this run. The rest are cards and saved peers. */
    private final KnownPositions everListed = new KnownPositions(new long[0]);

    /** The lower of two guesses, since some of the relays that it has ever known may be gone for good. */
    private long midpointIfAllReturn = POSITIONS;

    private boolean scarce;

    /** True for a relay that is one of only two that are no far ends. It has no other middle hop. */
    private boolean farEndsAreMiddles;

    /** True among four or five subnets, where one relay at home may otherwise have to be on every path. */
    private boolean farEndsAreLastMiddles;

    /** {@code expectedBack} is {@link PathPolicy.Errand#known}, or null in a router that is no errand. */
    RelayRoles(Internet internet, Reputation reputation, @Nullable Collection<Contact> expectedBack) {
        this.internet = internet;
        this.reputation = reputation;
        everKnown = expectedBack == null
                ? null
                : new KnownPositions(
                        expectedBack.stream().mapToLong(this::position).toArray());
    }

    /**
     * For a router that knows no relays yet: those of these that are unlikely to be anyone's far ends, if they are all
     * the relays or a sample of them. It returns at least {@code fewest}, if there are so many.
     */
    public static List<Contact> unlikelyFarEnds(List<Contact> oneOfEachSubnet, int fewest, Internet internet) {
        long belowUsualBound = oneOfEachSubnet.stream()
                .filter(relay -> position(relay.endpoint(), internet) < USUAL_BOUND)
                .count();
        return oneOfEachSubnet.stream()
                .sorted(Comparator.comparingLong(relay -> position(relay.endpoint(), internet)))
                .limit(Math.max(fewest, Math.min(belowUsualBound, oneOfEachSubnet.size() / 2)))
                .toList();
    }

    /** The lowest of the {@link #unlikelyFarEnds}, which could be guards. They stay safe while relays die and join. */
    public static List<Contact> likelyGuards(List<Contact> oneOfEachSubnet, int fewest, Internet internet) {
        int count = oneOfEachSubnet.size();
        int guards = Math.max(Math.ceilDiv(count, 3), count - 2 * ENOUGH_IN_ROLE);
        return unlikelyFarEnds(oneOfEachSubnet, fewest, internet).stream()
                .limit(Math.max(fewest, guards))
                .toList();
    }

    /** Whether a relay is nobody's far end among these others, even for a router whose list lacks the highest. */
    public static boolean staysBelowMidpoint(Contact relay, List<Contact> others, Internet internet) {
        long[] all = Stream.concat(Stream.of(relay), others.stream())
                .mapToLong(each -> position(each.endpoint(), internet))
                .distinct()
                .sorted()
                .toArray();
        return all.length <= Onion.HOPS
                || position(relay.endpoint(), internet) < halfwayAmong(Arrays.copyOf(all, all.length - 1));
    }

    /**
     * The lowest position that keeps records, given those of the floodfills' subnets in any order. It is that of the far
     * ends, which no unlisted router needs to dial. Few floodfills may be all the relays there are, so then it moves until
     * the highest third are above it, and the rest below.
     */
    public static long boundOfRecords(long[] floodfills) {
        int above = Math.min(Math.ceilDiv(floodfills.length, 3), ENOUGH_ON_A_SIDE);
        int below = Math.min(floodfills.length - above, ENOUGH_ON_A_SIDE);
        if (below == 0) return 0;
        long high = Arrays.stream(floodfills).filter(RelayRoles::isUsualFarEnd).count();
        if (high >= above && floodfills.length - high >= below) return USUAL_BOUND; // Spares a large table the sort.
        return boundLeaving(Arrays.stream(floodfills).sorted().toArray(), below, above);
    }

    /** Whether a relay at this {@linkplain #positionAt position} is a far end in every large network. */
    public static boolean isUsualFarEnd(long position) {
        return position >= USUAL_BOUND;
    }

    /** Places the bounds among the relays that are listed now. */
    public void update(RelayList relays) {
        var capacities = new TreeMap<Long, Long>();
        List<RelayList.Entry> working = working(relays);
        working.forEach(relay -> capacities.merge(
                position(relay.contact()), Math.min(relay.upKbit(), PathSelector.ORDINARY_KBIT), Math::max));
        long[] positions =
                capacities.keySet().stream().mapToLong(Long::longValue).toArray();
        int count = positions.length;
        if (count < Onion.HOPS) return;
        int inRole = inRoleAmong(count);
        int withMargin = withMarginAmong(count);
        guardsBelow = boundLeaving(positions, inRole, withMargin);
        farEndsFrom = boundLeaving(positions, withMargin, inRole);
        widenNarrowRoles(capacities);
        scarce = count < SCARCE_BELOW;
        farEndsAreLastMiddles = scarce && count > Onion.HOPS;
        farEndsAreMiddles = capacities.headMap(farEndsFrom).size() == 2
                && relays.self()
                        .filter(self -> position(self.contact()) < farEndsFrom)
                        .isPresent();
        long halfway = halfwayAmong(positions);
        midpoint = Math.clamp(halfway, guardsBelow, farEndsFrom);
        long[] listed = listedPositions(relays);
        listedFarEndsFrom = boundLeaving(listed, withMarginAmong(listed.length), inRoleAmong(listed.length));
        if (everKnown != null) {
            everKnown.add(listed);
            everListed.add(listed);
            long ofSeen = halfwayAmong(everListed.sorted());
            long ofAll = Math.max(halfwayAmong(everKnown.sorted()), Math.min(ofSeen, aboveFullSetOfGuards(positions)));
            // Slow lines below have moved the guards' bound so far, and they stay slow when the others return.
            midpointIfAllReturn = guardsBelow > halfway ? midpoint : Math.min(halfwayAmong(listed), ofAll);
        }
        assert guardsBelow <= farEndsFrom : "no relay may be both a guard and a far end";
    }

    /** Whether the network is so large that every router has the same bounds, whichever relays it knows. */
    public boolean areUsual() {
        return guardsBelow == USUAL_BOUND && farEndsFrom == USUAL_BOUND;
    }

    /**
     * Whether so few relays work that a middle hop must be allowed as a recipient too. It then learns the tunnel's guard,
     * which is one of two in any case, but not whose tunnel it is.
     */
    public boolean areScarce() {
        return scarce;
    }

    public boolean allow(Contact relay, Role role) {
        return switch (role) {
            case GUARD -> position(relay) < guardsBelow;
            case MIDDLE -> position(relay) < farEndsFrom || farEndsAreMiddles || farEndsAreLastMiddles;
            case FAR_END -> position(relay) >= farEndsFrom;
        };
    }

    /** Whether it is a far end that should be a middle hop only when the others have refused. */
    boolean isLastResort(Contact relay, Role role) {
        return role == Role.MIDDLE && position(relay) >= farEndsFrom && !farEndsAreMiddles;
    }

    /** Also true of the upper half of the margin, since another router may list other relays, or keep an older path. */
    public boolean mayBeAnyonesFarEnd(Endpoint relay) {
        return position(relay, internet) >= midpoint;
    }

    /** Also if the relays that seem dead to us are not, since a stall of our own makes them seem so. */
    public boolean mayBeFarEndEvenIfNoneIsDead(Endpoint relay) {
        return mayBeAnyonesFarEnd(relay) || position(relay, internet) >= listedFarEndsFrom;
    }

    /** Whether it may be anyone's far end once a partition has healed. Never, except in an errand. */
    boolean mayBeFarEndIfAllReturn(Contact relay) {
        return position(relay) >= midpointIfAllReturn;
    }

    /** Whether a path that was drawn under earlier bounds may stay in use. */
    public boolean tolerate(List<Contact> path) {
        return position(path.get(0)) < midpoint && allow(path.get(1), Role.MIDDLE) && position(path.get(2)) >= midpoint;
    }

    /** The relays that new guards are drawn from: those that the list prefers, unless too few of them work. */
    List<RelayList.Entry> guardsAmong(RelayList relays) {
        List<RelayList.Entry> preferred = guardsIn(relays.guardCandidates(), relays);
        long working = subnetsOf(preferred.stream()
                .filter(relay -> !reputation.seemsDead(relay.contact().id()))
                .toList());
        return working >= MIN_TO_DRAW_FROM ? preferred : guardsIn(relays.lastResortGuards(), relays);
    }

    private List<RelayList.Entry> guardsIn(List<RelayList.Entry> some, RelayList relays) {
        return inRole(some, Role.GUARD).stream()
                .filter(relay -> !relays.keepsRecords(relay.contact()))
                .toList();
    }

    /** Whether a list has enough of each role to draw paths from. */
    boolean areFilledBy(List<RelayList.Entry> relays) {
        int farEnds = subnetsOf(inRole(relays, Role.FAR_END));
        return Math.min(farEnds, subnetsOf(relays) - farEnds) >= MIN_TO_DRAW_FROM;
    }

    /**
     * Whether {@code recipient} counts as {@code hop}: one operator can have many identities at nearby addresses. Never
     * by identity, since a peer can write any beside a far end's address. In a large network only by the /24, since
     * floodfills have every position there, and one would learn the subnet of a guard by being in it.
     */
    public boolean countsAs(Contact hop, Contact recipient) {
        return operatorOf(hop) == operatorOf(recipient);
    }

    /** Equal for two relays exactly when one {@linkplain #countsAs counts as} the other. */
    public long operatorOf(Contact relay) {
        return operatorOf(relay.endpoint());
    }

    public long operatorOf(Endpoint relay) {
        return areUsual() ? internet.site(relay) : internet.subnet(relay);
    }

    /**
     * The bound that admits as many guards as a router uses, or 0 if the role has fewer. Dead cards cost an attacker
     * nothing, so they must not push the bound below this, and leave all tunnels to the lowest two relays.
     */
    private long aboveFullSetOfGuards(long[] positions) {
        boolean full = positions.length >= GuardSet.IN_USE && positions[GuardSet.IN_USE - 1] < guardsBelow;
        return full ? positions[GuardSet.IN_USE - 1] + 1 : 0;
    }

    private long[] listedPositions(RelayList relays) {
        return Stream.concat(relays.self().stream(), relays.counted().stream())
                .mapToLong(relay -> position(relay.contact()))
                .distinct()
                .sorted()
                .toArray();
    }

    private static long halfwayAmong(long[] positions) {
        int spanned = inRoleAmong(positions.length) + withMarginAmong(positions.length);
        return boundLeaving(positions, Math.ceilDiv(spanned, 2), spanned / 2);
    }

    private static int inRoleAmong(int count) {
        return Math.min(Math.ceilDiv(count, 3), ENOUGH_IN_ROLE);
    }

    private static int withMarginAmong(int count) {
        return Math.min(count - inRoleAmong(count), 2 * ENOUGH_IN_ROLE);
    }

    /** Moves each bound into the margin, one subnet at a time, until its role has enough of the capacity. */
    private void widenNarrowRoles(NavigableMap<Long, Long> capacities) {
        double needed = sum(capacities) * MIN_CAPACITY_SHARE;
        for (long position : capacities.subMap(guardsBelow, farEndsFrom).keySet()) {
            if (sum(capacities.headMap(guardsBelow)) < needed) guardsBelow = position + 1;
        }
        if (capacities.size() == Onion.HOPS) return; // A second far end would leave no middle hop.
        for (long position :
                capacities.subMap(guardsBelow, farEndsFrom).reversed().keySet()) {
            if (sum(capacities.tailMap(farEndsFrom)) < needed) farEndsFrom = position;
        }
    }

    private static long sum(Map<Long, Long> capacities) {
        return capacities.values().stream().mapToLong(Long::longValue).sum();
    }

    /**
     * The members of the subnets that work, each judged by its best member. Leaves out those that seem dead, but never
     * more than half: then the fault is more likely our own. One that refuses builds counts, or whoever filled the
     * relays could move the bounds past our guards.
     */
    private List<RelayList.Entry> working(RelayList relays) {
        var bySubnet = new LinkedHashMap<Long, List<RelayList.Entry>>();
        Stream.concat(relays.self().stream(), relays.counted().stream())
                .forEach(relay -> bySubnet.computeIfAbsent(position(relay.contact()), _ -> new ArrayList<>())
                        .add(relay));
        Comparator<RouterId> order =
                Comparator.comparing(reputation::seemsDead).thenComparingLong(reputation::bannedSince);
        List<Subnet> longestWorkingFirst = bySubnet.values().stream()
                .map(members -> new Subnet(
                        members.stream()
                                .map(member -> member.contact().id())
                                .min(order)
                                .orElseThrow(),
                        members))
                .sorted(Comparator.comparing(Subnet::best, order))
                .toList();
        long working = longestWorkingFirst.stream()
                .filter(subnet -> !reputation.seemsDead(subnet.best))
                .count();
        int fewest = Onion.HOPS + (relays.self().isPresent() ? 1 : 0);
        int listed = longestWorkingFirst.size();
        long counted = Math.max(Math.max(working, fewest), listed - Math.max(listed / 2, MAY_BE_DEAD));
        return longestWorkingFirst.stream()
                .limit(counted)
                .flatMap(subnet -> subnet.members.stream())
                .toList();
    }

    private int subnetsOf(List<RelayList.Entry> relays) {
        return RelayList.bySubnet(relays, internet).size();
    }

    private List<RelayList.Entry> inRole(List<RelayList.Entry> relays, Role role) {
        return relays.stream().filter(relay -> allow(relay.contact(), role)).toList();
    }

    /** The bound nearest to the usual one that has at least so many of the sorted positions on each side. */
    private static long boundLeaving(long[] positions, int below, int above) {
        return Math.min(Math.max(USUAL_BOUND, positions[below - 1] + 1), positions[positions.length - above]);
    }

    private long position(Contact relay) {
        return position(relay.endpoint(), internet);
    }

    private static long position(Endpoint relay, Internet internet) {
        return positionAt(internet.place(relay));
    }

    /** The low half of the place, because the high half decides which floodfills list a relay. */
    public static long positionAt(long place) {
        return place & (POSITIONS - 1);
    }
}
