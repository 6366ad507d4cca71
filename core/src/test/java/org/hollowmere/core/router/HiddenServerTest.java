package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.relay.Relay;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An unlisted router that hosts an address. Whoever sees it restart, and knows the address, has found it. */
@Tag("slow")
class HiddenServerTest {
    @Test
    void onlyItsCardsAndGuardsSeeItRestart() {
        var network = new VirtualNetwork(20, 100);
        List<Machine> cards = network.relays.subList(0, 3);
        Machine server = hiddenServer(network, cards);
        Seed keys = Seed.generate(network.random);
        server.host(keys);
        network.run(30_000);

        Set<Endpoint> seenBy = whoSeesARestart(network, server, keys);

        cards.forEach(card -> seenBy.remove(card.endpoint));
        server.guards().forEach(guard -> seenBy.remove(guard.endpoint()));
        assertThat(seenBy).isEmpty();
    }

    @Test
    void itsCardsNeedNotWhileItsGuardsAreUp() {
        var network = new VirtualNetwork(8, 24);
        Machine server = hiddenServer(network, network.relays.subList(0, 8));
        Seed keys = Seed.generate(network.random);
        server.host(keys);
        network.run(30_000);

        Set<Endpoint> seenBy = whoSeesARestart(network, server, keys);

        server.guards().forEach(guard -> seenBy.remove(guard.endpoint()));
        assertThat(network.relays.subList(0, 8)).noneMatch(card -> seenBy.contains(card.endpoint));
    }

    @Test
    void itsPeerListsStayFreshThoughItDialsNoCard() {
        var network = new VirtualNetwork(8, 24);
        List<Machine> cards = network.relays.subList(0, 3);
        Machine server = hiddenServer(network, cards);
        server.host();
        // For the first ten minutes it measures its line by those that it dialled first.
        network.run(720_000);

        List<VirtualNetwork.Packet> packets = network.capture();
        network.run(120_000);

        var dialled = new HashSet<Endpoint>();
        for (VirtualNetwork.Packet packet : packets)
            if (packet.from().equals(server.endpoint)) dialled.add(packet.to());
        server.guards().forEach(guard -> dialled.remove(guard.endpoint()));
        assertThat(cards).noneMatch(card -> dialled.contains(card.endpoint));
        assertThat(server.router().status().counters().get("peer_list_age_s")).isLessThan(60);
    }

    @Test
    @ExpectedToFail("journal/bugs/few-see-every-restart.md")
    void inASmallNetworkOnlyItsGuardsSeeItRestart() {
        var network = new VirtualNetwork(8, 24);
        Machine server = hiddenServer(network, network.relays.subList(0, 3));
        Seed keys = Seed.generate(network.random);
        server.host(keys);
        network.run(60_000);

        assertThat(whoSeesARestart(network, server, keys)).hasSizeLessThanOrEqualTo(4);
    }

    /** One of its cards then survives the death of half, so it needs no other holder. */
    @Test
    void soTheyDoIfItsListNamesMostRelays() {
        var network = new VirtualNetwork(8, 24);
        Machine server = hiddenServer(network, network.relays);
        Seed keys = Seed.generate(network.random);
        server.host(keys);
        network.run(60_000);

        assertThat(whoSeesARestart(network, server, keys)).hasSizeLessThanOrEqualTo(4);
    }

    /** Until most lists have come, the bounds between the roles are off, and may shut a saved guard out. */
    @Test
    void aRestartDrawsNoGuardWhileTheListsOfRelaysAreStillComing() {
        var network = new VirtualNetwork(8, 14);
        List<Machine> servers = Stream.generate(() -> hiddenServer(network, network.relays))
                .limit(8)
                .toList();
        servers.forEach(Machine::hostUnpublished);
        network.run(30_000);
        List<List<Contact>> before = servers.stream().map(Machine::guards).toList();
        for (int i = 0; i < network.floodfills.size(); i++)
            network.uplinkDelays.put(network.floodfills.get(i).endpoint, 50 * i);

        for (int restart = 0; restart < 4; restart++) {
            for (Machine server : servers) {
                server.restart();
                server.hostUnpublished();
            }
        }

        assertThat(servers.stream().map(Machine::guards).toList()).isEqualTo(before);
    }

    /** There it also has holders for its peer backups. If they changed, every relay would soon have been one. */
    @Test
    void inASmallNetworkTheSameFewSeeEveryRestart() {
        var network = new VirtualNetwork(8, 40);
        Machine server = hiddenServer(network, network.relays.subList(0, 3));
        Seed keys = Seed.generate(network.random);
        server.host(keys);
        network.run(60_000);

        var seenBy = new HashSet<Endpoint>();
        for (int restart = 0; restart < 5; restart++) seenBy.addAll(whoSeesARestart(network, server, keys));

        assertThat(seenBy.size()).as("three cards, four guards and ten holders").isLessThanOrEqualTo(17);
    }

    @Test
    void itKeepsItsHoldersWhenItsOwnLineFails() {
        var network = new VirtualNetwork(8, 40);
        Machine server = hiddenServer(network, network.relays.subList(0, 3));
        server.host();
        network.run(120_000);
        // While it has no guards it makes up the ten with others, once.
        cutOff(server, network, 60_000);
        Set<Endpoint> before = holdersOf(server, network);

        cutOff(server, network, 20_000);
        cutOff(server, network, 100_000);

        Set<Endpoint> added = holdersOf(server, network);
        assertThat(added).hasSizeGreaterThanOrEqualTo(10);
        added.removeAll(before);
        server.guards().forEach(guard -> added.remove(guard.endpoint()));
        assertThat(added).isEmpty();
    }

    /** It still hears others, and its dials fail. */
    @Test
    void orOnlyItsUplink() {
        var network = new VirtualNetwork(8, 40);
        Machine server = hiddenServer(network, network.relays.subList(0, 3));
        server.host();
        network.run(120_000);
        Set<Endpoint> before = holdersOf(server, network);

        for (int stall = 0; stall < 30; stall++) {
            network.stallUplink(server.endpoint, 12_000);
            network.run(4_000);
        }
        network.run(90_000);

        Set<Endpoint> added = holdersOf(server, network);
        assertThat(added).hasSizeGreaterThanOrEqualTo(10);
        added.removeAll(before);
        assertThat(added.size()).as("one for each guard that was down, once").isLessThanOrEqualTo(4);
    }

    @Test
    void stallsOfItsUplinkCostItNoGuardInASmallNetwork() throws Refused {
        var network = new VirtualNetwork(5, 19);
        App peer = network.relays.getLast().host();
        for (int start = 0; start < 4; start++) {
            Machine server = hiddenServer(network, network.floodfills);
            App caller = server.hostUnpublished();
            network.run(15_000);
            int before = server.guards().size();
            for (int millis = 5_000; millis <= 12_000; millis += 1_000) {
                caller.connect(peer).send(new Message(new byte[1]));
                network.stallUplink(server.endpoint, millis);
                network.run(22_000 - millis);
            }
            assertThat(server.guards().size()).isEqualTo(before);
            network.evict(server.endpoint);
        }
    }

    /** All three possible guards are in use, so any relay that is missed moves the bound past a fourth. */
    @Test
    void norDoStallsAndOutagesAmongNineRelays() throws Refused {
        var network = new VirtualNetwork(5, 4);
        App peer = network.relays.getLast().host();
        for (int start = 0; start < 6; start++) {
            Machine server = hiddenServer(network, network.floodfills);
            App caller = server.hostUnpublished();
            network.run(15_000);
            List<Contact> before = server.guards();
            for (int millis = 5_000; millis <= 12_000; millis += 1_000) {
                caller.connect(peer).send(new Message(new byte[1]));
                if (start % 2 == 1) network.cutOff.add(server.endpoint);
                network.stallUplink(server.endpoint, millis);
                network.cutOff.clear();
                network.run(22_000 - millis);
            }
            assertThat(server.guards()).isEqualTo(before);
            network.evict(server.endpoint);
        }
    }

    /** Tunnels through every guard carry nothing then. */
    @Test
    void norDoStallsInQuickSuccessionBringInAReserve() throws Refused {
        var network = new VirtualNetwork(5, 19);
        App peer = network.relays.getLast().host();
        Machine server = hiddenServer(network, network.floodfills);
        App caller = server.hostUnpublished();
        network.run(15_000);
        List<Contact> before = server.guards();
        for (int stall = 0; stall < 30; stall++) {
            caller.connect(peer).send(new Message(new byte[1]));
            network.stallUplink(server.endpoint, 9_000);
            network.run(4_000);
        }

        assertThat(server.guards()).isEqualTo(before);
    }

    /** One server alone may escape by luck. */
    @Test
    void norAtAnyOfSeveralServers() throws Refused {
        var network = new VirtualNetwork(5, 19);
        App peer = network.relays.getLast().host();
        for (int servers = 0; servers < 8; servers++) {
            Machine server = hiddenServer(network, network.floodfills);
            App caller = server.hostUnpublished();
            network.run(15_000);
            List<Contact> before = server.guards();
            for (int stall = 0; stall < 30; stall++) {
                caller.connect(peer).send(new Message(new byte[1]));
                network.stallUplink(server.endpoint, 9_000);
                network.run(4_000);
            }

            assertThat(server.guards()).isEqualTo(before);
            network.evict(server.endpoint);
        }
    }

    /** One answer ends the suspicion, and the line is gone again before the guards can answer. */
    @Test
    void norDoesALineThatComesBackOnlyForMoments() {
        var network = new VirtualNetwork(5, 19);
        List<Machine> servers = Stream.generate(() -> hiddenServer(network, network.floodfills))
                .limit(10)
                .toList();
        servers.forEach(Machine::hostUnpublished);
        network.run(15_000);
        List<List<Contact>> before = servers.stream().map(Machine::guards).toList();
        for (int outage = 0; outage < 6; outage++) {
            servers.forEach(server -> network.cutOff.add(server.endpoint));
            network.run(20_000);
            network.cutOff.clear();
            network.run(600);
        }

        assertThat(servers.stream().map(Machine::guards).toList()).isEqualTo(before);
    }

    @Test
    void andAddsNoneWhileItsGuardsCarryNoTunnels() {
        var network = new VirtualNetwork(8, 40);
        Machine server = hiddenServer(network, network.floodfills.subList(0, 3));
        server.host();
        network.run(120_000);
        Set<Endpoint> before = holdersOf(server, network);
        server.guards().forEach(guard -> before.add(guard.endpoint()));

        cutOff(server, network, 60_000);

        assertThat(holdersOf(server, network)).hasSizeGreaterThanOrEqualTo(10).isSubsetOf(before);
    }

    /** It would see a tunnel and the server's link fall silent together, and so whose tunnel that was. */
    @Test
    void noHolderIsAFarEndOfItsTunnels() {
        var network = new VirtualNetwork(8, 16);
        for (int start = 0; start < 10; start++) {
            Machine server = hiddenServer(network, network.floodfills.subList(0, 3));
            App first = server.host();
            network.run(60_000);
            App second = server.host();

            assertThat(holdersOf(server, network))
                    .hasSizeGreaterThanOrEqualTo(10)
                    .doesNotContainAnyElementsOf(Stream.concat(first.paths.stream(), second.paths.stream())
                            .map(path -> path.getLast().endpoint())
                            .toList());
            network.evict(server.endpoint);
        }
    }

    @Test
    void norAmongTwelveRelays() {
        var network = new VirtualNetwork(4, 8);
        Machine server = hiddenServer(network, network.floodfills.subList(0, 3));
        App app = server.host();
        network.run(60_000);

        assertThat(app.paths)
                .noneMatch(path ->
                        holdersOf(server, network).contains(path.getLast().endpoint()));
    }

    @Test
    void butReplacesThoseThatDie() {
        var network = new VirtualNetwork(8, 40);
        Machine server = hiddenServer(network, network.floodfills.subList(0, 3));
        server.host();
        network.run(120_000);

        Set<Endpoint> dead = holdersOf(server, network);
        dead.forEach(network::evict);
        network.run(180_000);

        Set<Endpoint> holders = holdersOf(server, network);
        holders.removeAll(dead);
        assertThat(holders).hasSizeGreaterThanOrEqualTo(10);
    }

    /** A holder becomes a guard by chance, so there are twenty servers in each of five networks. */
    @Test
    void aHolderThatBecomesAGuardIsCountedOnce() {
        for (int seconds = 0; seconds < 5; seconds++) assertTenHoldersOfServersThatJoinAfter(seconds);
    }

    private static void assertTenHoldersOfServersThatJoinAfter(int seconds) {
        var network = new VirtualNetwork(8, 40);
        network.run(seconds * 1_000L);
        var servers = new ArrayList<Machine>();
        for (int i = 0; i < 20; i++) servers.add(hiddenServer(network, network.floodfills.subList(0, 3)));
        servers.forEach(Machine::host);
        network.run(120_000);
        assertThat(servers).map(server -> holdersOf(server, network).size()).allMatch(holders -> holders >= 10);

        Set<Endpoint> dead = holdersOf(servers.getFirst(), network);
        dead.forEach(network::evict);
        network.run(180_000);

        for (Machine server : servers) {
            Set<Endpoint> holders = holdersOf(server, network);
            holders.removeAll(dead);
            assertThat(holders).hasSizeGreaterThanOrEqualTo(10);
        }
    }

    @Test
    void itComesBackInTimeWithAnEmptyDiskWhenItsCardsAndHalfOfAllRoutersAreDead() {
        var network = new VirtualNetwork(8, 16);
        List<Machine> cards = network.relays.subList(0, 3);
        Machine server = hiddenServer(network, cards);
        Seed keys = Seed.generate(network.random);
        server.host(keys);
        network.run(60_000);

        var dead = new ArrayList<>(network.relays.subList(0, 8));
        dead.addAll(network.floodfills.subList(0, 4));
        dead.forEach(router -> network.cutOff.add(router.endpoint));
        long startedAt = network.now();
        server.wipe().host(keys);

        assertThat(network.now() - startedAt).isLessThan(35_000);
    }

    /** The relays of this network refuse promotion. */
    @Test
    void andWhenOneFloodfillIsLeft() {
        var network = new VirtualNetwork(4, 8);
        Machine server = hiddenServer(network, network.floodfills);
        Seed keys = Seed.generate(network.random);
        server.host(keys);
        network.run(60_000);

        network.floodfills.subList(0, 3).forEach(floodfill -> network.cutOff.add(floodfill.endpoint));
        long startedAt = network.now();
        server.wipe().host(keys);

        assertThat(network.now() - startedAt).isLessThan(35_000);
    }

    private static void cutOff(Machine server, VirtualNetwork network, long millis) {
        network.cutOff.add(server.endpoint);
        network.run(millis);
        network.cutOff.clear();
        network.run(90_000);
    }

    private static Set<Endpoint> holdersOf(Machine server, VirtualNetwork network) {
        String address = Relay.describe(server.endpoint);
        return Stream.concat(network.floodfills.stream(), network.relays.stream())
                .filter(relay -> relay.router().relayRecords().stream()
                        .anyMatch(record ->
                                "peer_backup".equals(record.get("kind")) && address.equals(record.get("address"))))
                .map(relay -> relay.endpoint)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static Machine hiddenServer(VirtualNetwork network, List<Machine> cards) {
        Machine server = network.join(cards.stream().map(Machine::introduction).toList());
        server.becomeHiddenServer();
        return server;
    }

    private static Set<Endpoint> whoSeesARestart(VirtualNetwork network, Machine server, Seed keys) {
        List<VirtualNetwork.Packet> packets = network.capture();
        server.restart();
        server.host(keys);
        network.run(20_000);
        return packets.stream()
                .filter(packet -> packet.from().equals(server.endpoint))
                .map(VirtualNetwork.Packet::to)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
