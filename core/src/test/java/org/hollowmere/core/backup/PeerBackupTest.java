package org.hollowmere.core.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.tunnel.relay.Relay;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class PeerBackupTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 10, 100_000, FloodfillPolicy.IF_NEEDED);
    private final Seed keys = Seed.generate(network.random);

    /** Where an attacker sends lists from, and would like to be dialled. */
    private final Endpoint attacker = network.newSubnet();

    /** The first is back before its holders' links fail, and the second long after. */
    @ParameterizedTest
    @ValueSource(longs = {0, 120_000})
    void aWipedRouterWhoseBootstrapListIsDeadComesBack(long downMillis) {
        Machine machine = network.relays.getFirst();
        machine.host(keys);
        network.run(30_000);
        network.floodfills.forEach(floodfill -> network.evict(floodfill.endpoint));
        network.evict(machine.endpoint);
        network.run(downMillis);

        App app = machine.wipe().open(keys);
        network.run(20_000);

        assertThat(app.destination().isReady()).isTrue();
    }

    @Test
    void aRouterThatIsWipedHalfASecondAfterItsFirstStartComesBack() {
        Machine newcomer = network.join(network.bootstrap());
        network.run(500);
        network.floodfills.forEach(floodfill -> network.evict(floodfill.endpoint));
        network.evict(newcomer.endpoint);
        network.run(10_000);

        App app = newcomer.wipe().open(keys);
        network.run(20_000);

        assertThat(app.destination().isReady()).isTrue();
    }

    /** Nobody sends to this router first, as if it were behind a NAT that had forgotten it. */
    @Test
    void aRouterWithNoHolderGetsAListFromAWipedBootstrapPeer() {
        List<RouterInfo> bootstrap = network.bootstrap();
        network.run(30_000);
        network.floodfills.forEach(floodfill -> network.evict(floodfill.endpoint));
        network.floodfills.getFirst().wipe();

        App app = network.join(bootstrap).open(keys);
        network.run(25_000);

        assertThat(app.destination().isReady()).isTrue();
    }

    @Test
    void aRelayThatHasRestoredAListOffersItToTheOthersInIt() {
        network.run(30_000);
        network.floodfills.forEach(floodfill -> network.evict(floodfill.endpoint));
        Machine restored = network.floodfills.getFirst().wipe();
        List<VirtualNetwork.Packet> packets = network.capture();
        network.run(15_000);

        assertThat(packets)
                .filteredOn(packet ->
                        packet.bytes()[0] == BackupFormat.OFFER && packet.from().equals(restored.endpoint))
                .extracting(VirtualNetwork.Packet::to)
                .containsAll(
                        network.relays.stream().map(relay -> relay.endpoint).toList());
    }

    @Test
    void aListOutlivesItsSignerOnDisk() {
        Machine machine = network.join(network.bootstrap());
        machine.host(keys);
        network.floodfills.forEach(floodfill -> network.evict(floodfill.endpoint));
        network.relays.forEach(Machine::restart);
        machine.restart();
        machine.host(keys);
        network.run(10_000);

        assertThat(backupsOf(machine)).isNotEmpty();
    }

    @Test
    void aRouterThatPublishesNothingLeavesBackupsTooUnlessItIsClientOnly() {
        Machine client = network.join(network.bootstrap());
        client.becomeClient();
        client.hostUnpublished();
        Machine other = network.join(network.bootstrap());
        other.hostUnpublished();
        network.run(30_000);

        assertThat(backupsOf(client)).isEmpty();
        assertThat(backupsOf(other)).isNotEmpty();
    }

    /** So a holder that later steals the destination's key has nothing to test it against. */
    @Test
    void aBackupIsAListThatItsSignerGivesToAnyone() throws Malformed {
        Machine owner = network.join(network.bootstrap());
        owner.host(keys);
        network.run(5_000);

        assertThat(backupsOf(owner)).isNotEmpty();
        for (Map<String, Object> backup : backupsOf(owner)) {
            PeerList list = PeerList.read(HexFormat.of().parseHex((String) requireNonNull(backup.get("list"))));
            assertThat(list.isAuthentic(network.crypto)).isTrue();
            assertThat(network.bootstrap()).extracting(RouterInfo::id).contains(list.signer());
        }
    }

    @Test
    void aClientOnlyRouterHoldsNoBackups() {
        Machine client = network.join(network.bootstrap());
        client.becomeClient();
        Link link = new Intruder(network).dial(client);
        network.run(500);
        link.send(BackupFormat.withList(BackupFormat.DEPOSIT, lure(keys, 0)));
        network.run(500);

        assertThat(link.isProven()).isTrue();
        assertThat(client.router().relayRecords()).noneMatch(record -> "peer_backup".equals(record.get("kind")));
    }

    @Test
    void linksThatMoveFromPortToPortGetOnlyTheShareOfTheSubnetWhereTheyBegan() {
        assertThat(roomFor(attacker)).isBetween(BackupStore.MIN_PER_SUBNET, BackupStore.MAX_PER_SUBNET);
    }

    /** With a known quota, a shortfall of one would show a stranger that a router in its subnet has a backup here. */
    @Test
    void aSubnetsQuotaCannotBePredicted() {
        assertThat(Stream.generate(() -> roomFor(attacker)).limit(20).distinct())
                .hasSizeGreaterThan(5);
    }

    /** The holder has no bootstrap peers, and so no lists of its own that it would send as a mirror. */
    @Test
    void aBackupGoesOnlyToItsOwnerAndAtMostOnceASecond() {
        var owner = new Intruder(network);
        Machine holder = network.join(List.of());
        Link link = deposit(owner, holder, List.of());
        List<VirtualNetwork.Packet> packets = network.capture();
        for (int i = 0; i < 10; i++) {
            for (Endpoint asker : List.of(attacker, owner.endpoint)) {
                send(asker, holder.endpoint, request(link.id()));
                for (byte[] sent : sentTo(owner.endpoint, packets))
                    send(asker, holder.endpoint, request(Links.idIn(sent)));
            }
            network.run(50);
        }

        assertThat(packets)
                .filteredOn(packet -> packet.bytes()[0] == BackupFormat.BACKUP)
                .isNotEmpty()
                .allMatch(packet -> packet.to().equals(owner.endpoint))
                .extracting(VirtualNetwork.Packet::from)
                .doesNotHaveDuplicates();
    }

    /** It deposits the longest list, leaves the address, and then forges requests from it with all that it has learnt. */
    @Test
    void whoeverHasLeftAnAddressCannotAimListsAtIt() {
        var tenant = new Intruder(network);
        Endpoint holder = network.relays.getFirst().endpoint;
        Link link = deposit(
                tenant,
                network.relays.getFirst(),
                Collections.nCopies(PeerList.MAX_PEERS, network.relays.getLast().contact()));
        List<VirtualNetwork.Packet> seen = network.capture();
        send(tenant.endpoint, holder, request(link.id()));
        network.run(100);
        network.evict(tenant.endpoint);
        network.run(10_000);
        List<VirtualNetwork.Packet> packets = network.capture();
        List<VirtualNetwork.Packet> learnt = seen.stream()
                .filter(packet -> packet.sentAt() < network.now() - 10_000)
                .toList();
        for (int second = 0; second < 60; second++) {
            send(tenant.endpoint, holder, request(link.id()));
            returnCookies(learnt);
            network.run(1_000);
        }
        assertThat(sentTo(tenant.endpoint, packets)).isNotEmpty().noneMatch(bytes -> bytes[0] == BackupFormat.BACKUP);
    }

    @Test
    void offersAreAtMostThreeTimesWhatWasDeposited() {
        var tenant = new Intruder(network);
        deposit(tenant, network.relays.getFirst(), List.of());
        network.evict(tenant.endpoint);
        List<VirtualNetwork.Packet> packets = network.capture();
        network.run(BackupOffers.OFFER_FOR_MILLIS + 120_000);
        assertThat(sentTo(tenant.endpoint, packets))
                .filteredOn(bytes -> bytes[0] == BackupFormat.OFFER)
                .hasSizeBetween(1, 7); // Of 53 bytes each, for a list of 106.
    }

    private Link deposit(Intruder depositor, Machine holder, List<Contact> peers) {
        Link link = depositor.dial(holder);
        link.hold();
        network.run(500);
        PeerList list = PeerList.sign(network.crypto.signer(keys.reveal()), 0, 0, peers);
        link.send(BackupFormat.withList(BackupFormat.DEPOSIT, list));
        network.run(500);
        return link;
    }

    @Test
    void aRelayGivesItsOwnListsOnlyToAnAddressThatReturnsItsCookie() {
        Endpoint relay = network.relays.getFirst().endpoint;
        Endpoint bystander = network.newSubnet();
        List<VirtualNetwork.Packet> packets = network.capture();
        send(attacker, relay, request(0));
        network.run(100);
        assertThat(sentTo(attacker, packets)).as("before it names a signer").isEmpty();

        var signers = network.bootstrap().stream().map(RouterInfo::id).toList();
        send(attacker, relay, BackupFormat.requestNaming(signers, 0, network.crypto));
        network.run(100);
        long cookie = Links.idIn(sentTo(attacker, packets).getFirst());
        send(bystander, relay, request(cookie));
        send(attacker, relay, request(cookie));
        network.run(100);

        assertThat(sentTo(bystander, packets)).isEmpty();
        assertThat(sentTo(attacker, packets)).anyMatch(bytes -> bytes[0] == BackupFormat.BACKUP);
    }

    /** If a forged request used up one of a holder's answers, a stranger could ask any relay whose guard it is. */
    @Test
    void aRequestInAnotherRoutersNameDoesNotShowWhetherItLeftABackup() {
        Machine owner = network.relays.getFirst();
        Contact guard = owner.host(keys).paths.getLast().getFirst();
        network.run(30_000);
        Map<Endpoint, Link> strangers = new LinkedHashMap<>();
        while (strangers.size() < 20) {
            var stranger = new Intruder(network);
            Link link = requireNonNull(stranger.links.dial(guard));
            link.hold();
            network.run(500);
            link.send(BackupFormat.withList(BackupFormat.DEPOSIT, lure(keys, 0)));
            strangers.put(stranger.endpoint, link);
        }

        long usual = answersAfterForging(attacker, guard.endpoint(), strangers);
        assertThat(usual).isBetween(1L, strangers.size() - 1L);
        assertThat(answersAfterForging(owner.endpoint, guard.endpoint(), strangers))
                .isEqualTo(usual);
    }

    @Test
    void aRouterThatHasAWayInIgnoresAuthenticLists() {
        PeerList list = lure(network.floodfills.getFirst().seed, 0);
        Machine kept = network.relays.getFirst();
        kept.restart();
        assertThat(follows(kept, list)).as("with its disk").isFalse();
        assertThat(follows(kept.wipe(), list)).as("with a live bootstrap list").isFalse();
    }

    @Test
    void aRouterWithSavedPeersIgnoresBackupsEvenIfNobodyAnswers() {
        Machine machine = network.relays.getFirst();
        machine.restart();
        network.floodfills.forEach(other -> network.evict(other.endpoint));
        network.relays.stream().skip(1).forEach(other -> network.evict(other.endpoint));

        assertThat(follows(machine, lure(network.floodfills.getFirst().seed, 0)))
                .isFalse();
    }

    @Test
    void onlyARecentListFromABootstrapPeerIsUsed() {
        Seed signer = Seed.generate(network.random);
        Machine stranded = strandedWithout(signer);

        assertThat(follows(stranded, lure(keys, 0))).as("another signer's").isFalse();
        assertThat(follows(stranded, lure(signer, BackupRestorer.MAX_AGE_MILLIS + 1)))
                .as("old")
                .isFalse();
        assertThat(follows(stranded, lure(signer, 0))).isTrue();
    }

    @Test
    void aStrandedRouterAnswersNoGarbage() {
        Machine stranded = strandedWithout(keys);
        network.run(5_000);
        List<VirtualNetwork.Packet> packets = network.capture();
        for (int type = 0; type < 256; type++) {
            byte[] garbage = Bytes.random(network.random, BackupFormat.SMALL_SIZE);
            garbage[0] = (byte) type;
            send(attacker, stranded.endpoint, garbage);
        }
        network.run(100);

        assertThat(sentTo(attacker, packets)).isEmpty();
    }

    @Test
    void aRouterThatRestartsWhileStrandedIsStillStranded() {
        Seed signer = Seed.generate(network.random);
        Machine stranded = strandedWithout(signer);
        network.run(5_000);
        stranded.restart();

        assertThat(follows(stranded, lure(signer, 0))).isTrue();
    }

    @Test
    void anOlderListThatArrivesFirstIsNotUsed() {
        Seed signer = Seed.generate(network.random);
        Machine stranded = strandedWithout(signer);
        List<VirtualNetwork.Packet> packets = network.capture();
        network.run(RestartTimers.FIRST_PEERS_TIMEOUT);
        send(attacker, stranded.endpoint, BackupFormat.withList(BackupFormat.BACKUP, lure(signer, 60_000)));
        network.run(RestartTimers.BACKUP_OFFER_INTERVAL - 200);
        Machine honest = network.floodfills.getFirst();
        send(
                honest.endpoint,
                stranded.endpoint,
                BackupFormat.withList(BackupFormat.BACKUP, list(signer, 0, honest.contact())));
        network.run(5_000);

        assertThat(sentTo(
                        honest.endpoint,
                        packets.stream()
                                .filter(packet -> packet.from().equals(stranded.endpoint))
                                .toList()))
                .isNotEmpty();
        assertThat(sentTo(attacker, packets)).isEmpty();
    }

    private Machine strandedWithout(Seed deadBootstrapPeer) {
        return network.join(List.of(RouterInfo.introduction(deadBootstrapPeer, network.newSubnet(), network.crypto)));
    }

    /** How many of a hundred links from one address can deposit at a new holder. */
    private int roomFor(Endpoint origin) {
        var holder = new Intruder(network);
        var store = new BackupStore(holder.env, Internet.PUBLIC, holder.links);
        PeerList list = lure(keys, 0);
        for (int port = 1; port <= 100; port++) {
            Map<String, Object> answers =
                    Map.of("isProven", true, "id", (long) port, "origin", origin, "endpoint", Endpoint.ipv4(1, port));
            var link = (Link) Proxy.newProxyInstance(
                    Link.class.getClassLoader(),
                    new Class<?>[] {Link.class},
                    (_, method, _) -> answers.get(method.getName()));
            store.onDeposit(link, list);
        }
        return store.records().size();
    }

    private long answersAfterForging(Endpoint source, Endpoint holder, Map<Endpoint, Link> strangers) {
        network.run(5_000);
        List<VirtualNetwork.Packet> packets = network.capture();
        send(source, holder, request(0));
        strangers.forEach((stranger, link) -> send(stranger, holder, request(link.id())));
        network.run(100);
        returnCookies(packets);
        network.run(400);
        return packets.stream()
                .filter(packet -> packet.bytes()[0] == BackupFormat.BACKUP && strangers.containsKey(packet.to()))
                .count();
    }

    /** Answers every offer among these packets, as a stranded router would. */
    private void returnCookies(List<VirtualNetwork.Packet> packets) {
        for (VirtualNetwork.Packet packet : List.copyOf(packets)) {
            if (packet.bytes()[0] == BackupFormat.OFFER)
                send(packet.to(), packet.from(), request(Links.idIn(packet.bytes())));
        }
    }

    private static byte[] request(long linkId) {
        return BackupFormat.withToken(BackupFormat.REQUEST, linkId);
    }

    /** A list that names only the attacker. */
    private PeerList lure(Seed signer, long ageMillis) {
        return list(
                signer,
                ageMillis,
                RouterInfo.introduction(Seed.generate(network.random), attacker, network.crypto)
                        .contact());
    }

    private PeerList list(Seed signer, long ageMillis, Contact peer) {
        long signedAt = VirtualNetwork.EPOCH + network.now() - ageMillis;
        return PeerList.sign(network.crypto.signer(signer.reveal()), signedAt, 0, List.of(peer));
    }

    private boolean follows(Machine victim, PeerList lure) {
        List<VirtualNetwork.Packet> packets = network.capture();
        for (int i = 0; i < 50; i++) {
            send(attacker, victim.endpoint, BackupFormat.withList(BackupFormat.BACKUP, lure));
            network.run(200);
        }
        return !sentTo(attacker, packets).isEmpty();
    }

    private static List<byte[]> sentTo(Endpoint to, List<VirtualNetwork.Packet> packets) {
        return packets.stream()
                .filter(packet -> packet.to().equals(to))
                .map(VirtualNetwork.Packet::bytes)
                .toList();
    }

    private List<Map<String, Object>> backupsOf(Machine owner) {
        return network.relays.stream()
                .flatMap(relay -> relay.router().relayRecords().stream())
                .filter(record -> "peer_backup".equals(record.get("kind")))
                .filter(record -> Relay.describe(owner.endpoint).equals(record.get("address")))
                .toList();
    }

    private void send(Endpoint from, Endpoint to, byte[] packet) {
        network.send(from, to, packet, packet.length);
    }
}
