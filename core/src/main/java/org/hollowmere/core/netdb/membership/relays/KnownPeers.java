package org.hollowmere.core.netdb.membership.relays;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.clock.NetworkClock;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.NetworkSize;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.tunnel.path.RelayList;

/**
 * The peers that a router can ask about the network. <i>Introducers</i> are its saved and bootstrap peers. They only
 * determine whom it asks first, so stale ones do no harm. Each subnet is drawn equally often, however many peers it
 * has.
 */
public final class KnownPeers {

    private final Environment env;
    private final FloodfillTable table;
    private final RelaySample relays;
    private final RouterId self;
    private final List<Contact> introducers;
    /** Those that it began with. Any that are added later may rest on one peer's word, and are not saved. */
    private final List<Contact> atStart;

    private final boolean founder;

    public KnownPeers(
            Environment env, FloodfillTable table, RelaySample relays, RouterId self, List<Contact> introducers) {
        this.env = env;
        this.table = table;
        this.relays = relays;
        this.self = self;
        this.introducers = new ArrayList<>(introducers);
        founder = this.introducers.removeIf(peer -> peer.id().equals(self)) || introducers.isEmpty();
        atStart = List.copyOf(this.introducers);
    }

    /** Up to {@code count} different routers, of both kinds, since the floodfills may all be gone at the next start. */
    public List<Contact> toSave(int count) {
        var peers = new LinkedHashMap<RouterId, Contact>();
        // Not all that the lists name: a liar could fill the honest routers' subnets with relays that do not exist.
        List<Contact> checked = shuffled(
                relays.corroborated().stream().map(RelayList.Entry::contact).toList());
        Stream.of(floodfills(count / 2), checked, floodfills(count), atStart)
                .flatMap(List::stream)
                .forEach(peer -> peers.putIfAbsent(peer.id(), peer.withoutZeroRttKey()));
        peers.remove(self);
        return peers.values().stream().limit(count).toList();
    }

    /** Up to {@code count} of these relays and the floodfills, in random order, and in as many subnets as possible. */
    public List<Contact> mixedWithFloodfills(Stream<Contact> others, int count) {
        List<Contact> all = Stream.concat(others, floodfills(count).stream())
                .map(Contact::withoutZeroRttKey)
                .filter(peer -> !peer.id().equals(self))
                .distinct()
                .toList();
        return shuffled(all).stream().limit(count).toList();
    }

    public List<Contact> introducers() {
        return Collections.unmodifiableList(introducers);
    }

    public List<Contact> shuffledIntroducers() {
        return shuffled(introducers);
    }

    /**
     * Whether this router may be the first of its network, which can learn of others only when they dial it. Any other
     * must not join through a caller, since whoever can silence its introducers could then choose its network.
     */
    public boolean isFounder() {
        return founder;
    }

    public void onDialledBy(Contact peer) {
        if (founder) onAnswered(peer);
    }

    /** Tops up a short list of introducers. */
    public void onAnswered(Contact peer) {
        if (introducers.size() < NetworkClock.QUORUM
                && introducers.stream().noneMatch(known -> known.id().equals(peer.id()))) {
            introducers.add(peer.withoutZeroRttKey());
        }
    }

    /** Adds peers from a backup, and returns whether any was new. */
    public boolean restore(List<Contact> peers) {
        int before = introducers.size();
        for (Contact peer : peers) {
            if (introducers.size() < NetworkSize.MAX_INTRODUCERS && !introducers.contains(peer)) introducers.add(peer);
        }
        return introducers.size() > before;
    }

    /** All listed relays in random order, without checking them against the table. */
    public List<Contact> listedRelays() {
        return shuffled(relays.listed().stream()
                .map(relay -> relay.contact().withoutZeroRttKey())
                .toList());
    }

    /**
     * Random floodfills, to check what others have said. Introducers come last, since whoever knows them can tell them
     * all the same story. But not if that would leave the last word to a few others, who may be hostile.
     */
    public List<Contact> witnesses(int count) {
        var order = new ArrayList<>(floodfills(count));
        // A restored list may name most floodfills, and the cards must still come last.
        for (List<Contact> peers : List.of(introducers, atStart)) {
            Set<Long> known = peers.stream()
                    .map(peer -> table.subnet(peer.endpoint()))
                    .filter(subnet -> !table.members(subnet).isEmpty())
                    .collect(Collectors.toSet());
            if (2 * known.size() <= table.subnetCount())
                order.sort(Comparator.comparing(witness -> known.contains(table.subnet(witness.endpoint()))));
        }
        return order;
    }

    /** The first peer of each of the first {@code count} subnets, excluding this router. */
    public List<Contact> oneOfEachSubnet(Stream<Contact> peers, int count) {
        var bySubnet = new LinkedHashMap<Long, Contact>();
        peers.filter(peer -> !peer.id().equals(self))
                .forEachOrdered(peer -> bySubnet.putIfAbsent(table.subnet(peer.endpoint()), peer));
        return bySubnet.values().stream().limit(count).toList();
    }

    public List<Contact> floodfills(int count) {
        return table.any(count, env).stream().map(RouterInfo::contact).toList();
    }

    /** A random order, round robin over subnets. */
    private List<Contact> shuffled(List<Contact> peers) {
        var bySubnet = new LinkedHashMap<Long, List<Contact>>();
        for (Contact peer : env.sample(peers, peers.size())) {
            bySubnet.computeIfAbsent(table.subnet(peer.endpoint()), _ -> new ArrayList<>())
                    .add(peer);
        }
        List<List<Contact>> subnets = env.sample(List.copyOf(bySubnet.values()), bySubnet.size());
        var order = new ArrayList<Contact>(peers.size());
        while (order.size() < peers.size()) {
            subnets.removeIf(List::isEmpty);
            subnets.forEach(members -> order.add(members.removeLast()));
        }
        return order;
    }
}
