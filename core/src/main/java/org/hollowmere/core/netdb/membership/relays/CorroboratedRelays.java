package org.hollowmere.core.netdb.membership.relays;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.tunnel.path.RelayList.Entry;

/**
 * The relays on which the lists of two subnets agree. A floodfill knows which router asks it. If its word were enough,
 * it could list a relay of its own with another key or port for each, and so know whose tunnel that relay is in.
 */
final class CorroboratedRelays {
    private record Listing(long registrar, Entry relay) {
        Contact identity() {
            return relay.contact().withoutZeroRttKey();
        }
    }

    private final FloodfillTable table;
    /** By the relay's subnet, and then its position. */
    private final Map<Long, Map<Long, List<Listing>>> listings = new LinkedHashMap<>();

    private final Set<Long> witnesses = new HashSet<>();

    CorroboratedRelays(FloodfillTable table) {
        this.table = table;
    }

    /** The lists must come from different subnets, and name each position once. */
    void add(Contact floodfill, List<RouterInfo> relays) {
        long registrar = table.subnet(floodfill.endpoint());
        for (RouterInfo relay : relays) {
            // Otherwise a relay could register with one honest floodfill, and leave the deciding vote to its neighbour.
            if (table.subnet(relay) == registrar) continue;
            List<Listing> ofPosition = listings.computeIfAbsent(table.subnet(relay), _ -> new LinkedHashMap<>())
                    .computeIfAbsent(table.position(relay), _ -> new ArrayList<>());
            ofPosition.add(new Listing(registrar, relay.asRelay()));
            if (ofPosition.size() > 1) ofPosition.forEach(listing -> witnesses.add(listing.registrar));
        }
    }

    /**
     * For a network with one subnet of floodfills, whose list no other can confirm: the relays in it that this router also
     * knows from elsewhere. Nobody confirms their 0-RTT keys or capacities, so they have none, and all the same.
     */
    void addSecondWitness(BiPredicate<Contact, Long> isKnownApartFrom) {
        List<List<Listing>> all = listings.values().stream()
                .flatMap(members -> members.values().stream())
                .toList();
        int[] claims = all.stream()
                .mapToInt(named -> named.getFirst().relay.upKbit())
                .sorted()
                .toArray();
        for (List<Listing> named : all) {
            Listing only = named.getFirst();
            if (named.size() > 1 || !isKnownApartFrom.test(only.identity(), only.registrar)) continue;
            var confirmed = new Listing(only.registrar, new Entry(only.identity(), claims[claims.length / 2]));
            named.clear();
            named.addAll(List.of(confirmed, confirmed)); // The floodfill's word, and the witness's.
        }
    }

    /** How many of the lists overlap another. */
    int overlappingLists() {
        return witnesses.size();
    }

    /** By position. */
    Map<Long, Entry> membersOf(long subnet) {
        var members = new LinkedHashMap<Long, Entry>();
        listings.getOrDefault(subnet, Map.of())
                .forEach((position, named) -> agreed(subnet, named).ifPresent(relay -> members.put(position, relay)));
        return members;
    }

    /** Between competitors the nearest registrar decides, since one can register at a more distant one. */
    private static Optional<Entry> agreed(long subnet, List<Listing> named) {
        return named.stream()
                .sorted(Comparator.comparing(listing -> listing.registrar ^ subnet, Long::compareUnsigned))
                .map(listing -> named.stream()
                        .filter(other -> other.identity().equals(listing.identity()))
                        .map(Listing::relay)
                        .toList())
                .filter(same -> same.size() > 1)
                .findFirst()
                .map(CorroboratedRelays::whatTwoSay);
    }

    /** A 0-RTT key is a mark too, and so is a capacity that only one router is told. */
    private static Entry whatTwoSay(List<Entry> same) {
        List<Contact> contacts = same.stream().map(Entry::contact).toList();
        Contact contact = contacts.stream()
                .filter(named -> Collections.frequency(contacts, named) > 1)
                .findFirst()
                .orElseGet(contacts.getFirst()::withoutZeroRttKey);
        int[] claims = same.stream().mapToInt(Entry::upKbit).sorted().toArray();
        return new Entry(contact, claims[claims.length - 2]);
    }
}
