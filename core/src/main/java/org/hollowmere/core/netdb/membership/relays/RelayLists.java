package org.hollowmere.core.netdb.membership.relays;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.Registrars;

/**
 * Floodfills' lists of relays, merged by subnet. A floodfill is trusted only for the subnets near its own, and only for
 * about as many as the other lists suggest, since it can name relays that do not exist.
 */
public final class RelayLists<T> {
    /** What any list may name, however few relays the others show. */
    static final int QUOTA_SLACK = 3;

    private record Listing<T>(long distance, Map<Long, T> members) {}

    /**
     * @param subnets those that the list names and that are not otherwise confirmed
     * @param share the part of the key space that registers with its floodfill
     */
    private record Claim(List<Long> subnets, double share) {}

    private final FloodfillTable table;
    private final LongPredicate confirmed;
    private final Function<T, Contact> contactOf;
    private final Map<Long, Listing<T>> bySubnet = new LinkedHashMap<>();
    private final List<Claim> claims = new ArrayList<>();
    private final Map<Long, Integer> timesListed = new HashMap<>();

    /** @param confirmed true of a subnet that is known to have a router, whatever the lists say */
    public RelayLists(FloodfillTable table, LongPredicate confirmed, Function<T, Contact> contactOf) {
        this.confirmed = confirmed;
        this.table = table;
        this.contactOf = contactOf;
    }

    /** Returns the relays that this floodfill is trusted for. The lists must come from different subnets. */
    public List<T> add(Contact floodfill, List<T> relays) {
        var listed = new LinkedHashMap<Long, Map<Long, T>>();
        for (T relay : relays) {
            long position = table.position(contactOf.apply(relay).endpoint());
            listed.computeIfAbsent(FloodfillTable.subnet(position), _ -> new LinkedHashMap<>())
                    .put(position, relay);
        }
        listed.keySet().removeIf(subnet -> !Registrars.mayList(table, floodfill, subnet));
        if (listed.isEmpty()) return List.of();
        long registrar = table.subnet(floodfill.endpoint());
        claims.add(new Claim(
                listed.keySet().stream()
                        .filter(subnet -> !confirmed.test(subnet))
                        .toList(),
                Registrars.share(table, registrar)));
        listed.forEach((subnet, members) -> {
            timesListed.merge(subnet, 1, Integer::sum);
            // The nearest registrar wins, since a competitor can register at a more distant one that the incumbent does
            // not use.
            bySubnet.merge(
                    subnet,
                    new Listing<>(registrar ^ subnet, members),
                    (one, other) -> Long.compareUnsigned(one.distance, other.distance) < 0 ? one : other);
        });
        return listed.values().stream()
                .flatMap(members -> members.values().stream())
                .toList();
    }

    /**
     * The relays that may be drawn, by subnet and position. They are those in credible subnets, and in any plausible
     * subnet that two lists name, so that one registrar cannot hide a relay.
     */
    public Map<Long, Map<Long, T>> bySubnet() {
        Set<Long> plausible = plausibleSubnets();
        Set<Long> credible = credibleAmong(plausible);
        var merged = new LinkedHashMap<Long, Map<Long, T>>();
        bySubnet.forEach((subnet, listing) -> {
            if (credible.contains(subnet) || (plausible.contains(subnet) && timesListed.getOrDefault(subnet, 0) > 1))
                merged.put(subnet, listing.members);
        });
        return merged;
    }

    /** The subnets that count towards roles and the size of the network. */
    Set<Long> credibleSubnets() {
        return credibleAmong(plausibleSubnets());
    }

    /** How many subnets have a relay, besides the confirmed ones: the median over the lists of length over share. */
    double estimateOfUnconfirmed() {
        double[] estimates = claims.stream()
                .mapToDouble(claim -> claim.subnets.size() / claim.share)
                .sorted()
                .toArray();
        return claims.isEmpty() ? 0 : estimates[(estimates.length - 1) / 2];
    }

    /**
     * The subnets within some list's quota, which is its share of twice the estimate.
     * So floodfills that agree with each other still cannot invent many relays,
     * unless they supply half of the lists. All quotas are filled in one order, so that theirs do not add up.
     */
    private Set<Long> plausibleSubnets() {
        double estimate = estimateOfUnconfirmed();
        var plausible = new HashSet<Long>();
        for (Claim claim : claims) {
            long quota = QUOTA_SLACK + Math.round(2 * estimate * claim.share);
            claim.subnets.stream().sorted().limit(quota).forEach(plausible::add);
        }
        return plausible;
    }

    /**
     * The confirmed subnets, the plausible ones that all of their registrars list, and a limited number of others from
     * each list. The limit comes from the median and upper quartile of the lists, so raising it takes a quarter of them.
     *
     * <p>In a small network we hold every list, so the limit is zero. In a large one lists seldom overlap, so it admits
     * nearly all.
     */
    private Set<Long> credibleAmong(Set<Long> plausible) {
        var credible = new HashSet<Long>();
        timesListed.forEach((subnet, times) -> {
            if (confirmed.test(subnet) || (times >= Registrars.SUBNETS && plausible.contains(subnet)))
                credible.add(subnet);
        });
        List<List<Long>> others = claims.stream()
                .map(claim -> claim.subnets.stream()
                        .filter(subnet -> plausible.contains(subnet) && !credible.contains(subnet))
                        .toList())
                .toList();
        int[] lengths = others.stream().mapToInt(List::size).sorted().toArray();
        // Honest lists differ in length, since floodfills divide the key space unevenly. The median alone can be 0
        // while a third of them have relays whose other registrars we have not asked.
        int last = lengths.length - 1;
        int limit = last < 0 ? 0 : 2 * lengths[last / 2] + lengths[last * 3 / 4];
        for (List<Long> subnets : others) credible.addAll(subnets.subList(0, Math.min(subnets.size(), limit)));
        return credible;
    }
}
