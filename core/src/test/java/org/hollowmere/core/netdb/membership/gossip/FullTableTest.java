package org.hollowmere.core.netdb.membership.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.MembershipSync.Answer;
import org.hollowmere.core.netdb.membership.MembershipSync.Question;
import org.hollowmere.core.netdb.membership.NetworkSize;
import org.hollowmere.core.netdb.membership.Registrars;
import org.hollowmere.core.netdb.membership.ShortIds;
import org.hollowmere.core.netdb.membership.relays.RelaySample;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One real router among 2,400 scripted floodfills, which share a table and serve nothing else. */
@Tag("slow")
class FullTableTest {
    private static final int FLOODFILLS = 2_400;
    private static final int RELAYS = 22_000;
    private static final long AWAKE_MILLIS = 10_000;

    private final VirtualNetwork network = new VirtualNetwork(0, 0);
    private final LyingFloodfill issuer = new LyingFloodfill(network, network.newSubnet());
    private final FloodfillTable truth = new FloodfillTable(Internet.PUBLIC);
    private final Map<Endpoint, Peer> peers = new LinkedHashMap<>();
    private final Map<Endpoint, RouterInfo> relayInfos = new HashMap<>();
    private final List<Peer> cards =
            Stream.generate(this::addFloodfill).limit(FLOODFILLS).toList().subList(0, 20);

    private final Set<Endpoint> asked = new HashSet<>();
    private int listsServed;
    private boolean dialsBack;

    FullTableTest() {
        for (int i = 0; i < RELAYS; i++) {
            Endpoint relay = Endpoint.ipv4((0x8000 + i) << 16 | 1, 7117);
            if (!Internet.PUBLIC.mayDial(relay)) continue;
            for (RouterInfo registrar : Registrars.of(truth, truth.subnet(relay)))
                Objects.requireNonNull(peers.get(registrar.contact().endpoint()))
                        .registered
                        .add(relay);
        }
    }

    /** It used to take 3.5 MB, which is nine times the table. */
    @Test
    void aSourceFetchesTheTableOnce() {
        List<VirtualNetwork.Packet> packets = network.capture();
        Machine laptop = start();
        network.run(30_000);

        assertThat(laptop.netDb().floodfills().all()).isEqualTo(truth.all());
        assertThat(bytesOf(laptop, packets)).isLessThan(700_000);
    }

    /** The table's checks were nearly a third of a restart's CPU. */
    @Test
    void aRestartChecksOnlyWhatIsNewAndStillFollowsTheVote() {
        Machine relay = network.join(bootstrap());
        millisToJoin(relay);
        assertThat(relay.routerInfosChecked).isGreaterThan(FLOODFILLS);
        for (int i = 0; i < 30; i++) replaceOne();
        relay.routerInfosChecked = 0;
        listsServed = 0;

        relay.restart();
        millisToJoin(relay);

        assertThat(relay.netDb().floodfills().all()).isEqualTo(truth.all());
        assertThat(relay.routerInfosChecked)
                .isBetween(30, 30 + listsServed * MembershipSync.MAX_RELAYS)
                .isLessThan(FLOODFILLS / 3);
    }

    @Test
    void cardsThatWithholdTheRouterInfosOnlyCostItSeconds() {
        cards.forEach(card -> card.withholds = true);
        long startedAt = network.now();
        Machine laptop = start();

        assertThat(network.now() - startedAt).isLessThan(10_000);
        assertThat(laptop.netDb().floodfills().all()).isEqualTo(truth.all());
    }

    /** It used to take its queued answers for lost, and ask for so many more that the table never arrived. */
    @Test
    void aSourceOnASlowLineJoins() {
        Machine laptop = laptop();
        network.settle(laptop.endpoint, new Downlink(laptop, 300, _ -> true));

        assertThat(millisToJoin(laptop)).isLessThan(30_000);
    }

    /** Its parts must not pass for those of a slow line, for which the router would wait much longer. */
    @Test
    void aProxyThatTricklesItsPartsOnlyCostsItSeconds() {
        Machine laptop = laptop();
        var heard = new LinkedHashSet<Endpoint>();
        network.settle(laptop.endpoint, new Downlink(laptop, 25, from -> {
            heard.add(from);
            return from.equals(heard.getFirst());
        }));

        assertThat(millisToJoin(laptop)).isLessThan(15_000);
    }

    @Test
    void whatOnlyItsProxiesGiveItNeverEntersTheTable() {
        RouterInfo mark = issuer.invent(network.newSubnet(), true);
        cards.forEach(card -> card.addsToWholeBuckets = List.of(mark));
        Machine laptop = start();

        assertThat(laptop.netDb().floodfills().all()).isEqualTo(truth.all());
    }

    /** A fifth of the floodfills each name one of their own by its id, and hand it over when asked. */
    @Test
    void norDoesWhatOnlyOneFloodfillNames() {
        Machine laptop = start();
        for (Peer liar : List.copyOf(peers.values()).subList(0, FLOODFILLS / 5))
            liar.adds = List.of(issuer.invent(network.newSubnet(), true));
        for (int second = 0; second < 1_200; second += 5) {
            network.run(5_000);
            assertThat(laptop.netDb().floodfills().size()).isEqualTo(FLOODFILLS);
        }

        assertThat(peers.values()).anyMatch(liar -> !liar.adds.isEmpty() && liar.wasAskedForEntries);
    }

    /** 15% of the floodfills are replaced in an hour. That used to cost over 100 MB a day. */
    @Test
    void anIdleClientFollowsChurnCheaply() {
        Machine laptop = start();
        network.run(60_000);
        List<VirtualNetwork.Packet> packets = network.capture();
        for (int second = 0; second < 1_200; second += 10) {
            replaceOne();
            network.run(10_000);
        }
        long bytesADay = 72 * bytesOf(laptop, packets);
        network.run(300_000);

        assertThat(bytesADay).isLessThan(15_000_000);
        assertThat(laptop.netDb().floodfills().all()).isEqualTo(truth.all());
    }

    /** Its relays do not exist, so only its packets to and from floodfills count. */
    @Test
    void aSleepingDeviceCatchesUpCheaplyAtEachCall() {
        Machine laptop = network.join(bootstrap());
        laptop.becomeSleepingDevice(86_400_000);
        Sleep sleep = laptop.router().sleep();
        network.runUntil(sleep::isAsleep);

        for (int call = 0; call < 3; call++) {
            for (int i = 0; i < 90; i++) replaceOne();
            laptop.skip(900_000);
            List<VirtualNetwork.Packet> packets = network.capture();
            sleep.wake();
            network.runUntil(sleep::isAsleep);

            packets.removeIf(packet -> !peers.containsKey(packet.from()) && !peers.containsKey(packet.to()));
            assertThat(bytesOf(laptop, packets)).isLessThan(75_000);
            assertThat(laptop.netDb().floodfills().all()).isEqualTo(truth.all());
        }
    }

    /** A new floodfill denies records after 45 s, and expects their owners to know of it by then. */
    @Test
    void andStillLearnsOfALargeChangeWithin45Seconds() {
        Machine laptop = start();
        for (int change = 0; change < 4; change++) {
            network.run(100_000);
            for (int i = 0; i < FLOODFILLS / 4; i++) addFloodfill();
            network.run(45_000);

            assertThat(laptop.netDb().floodfills().size()).isEqualTo(truth.size());
        }
    }

    /** It would show its address to ten holders of backups, which only a small network needs. */
    @Test
    void shortListsOfRelaysDoNotMakeTheNetworkSeemSmall() {
        peers.values().forEach(peer -> peer.registered.removeIf(relay -> (relay.low() >> 16) % 50 != 0));
        Machine laptop = start();

        assertThat(((RelaySample) laptop.netDb().relays()).isThin()).isTrue();
        assertThat(laptop.netDb().knowsNearlyAllRelays()).isFalse();
    }

    /** Each costs milliseconds of CPU, at every router at once, and just when they all need it to repair tunnels. */
    @Test
    void anOutageMakesARelayFetchAndMergeFewLists() {
        Machine relay = network.join(cards.stream().map(card -> card.routerInfo).toList());
        network.run(60_000);
        List<Endpoint> dying = List.copyOf(peers.keySet()).subList(FLOODFILLS * 4 / 5, FLOODFILLS);
        dying.forEach(network::evict);
        listsServed = 0;

        int merges = 0;
        for (Endpoint dead : dying) {
            truth.remove(Objects.requireNonNull(peers.get(dead)).routerInfo);
            List<RelayList.Entry> before = relay.netDb().relays().candidates();
            network.run(125);
            if (!relay.netDb().relays().candidates().equals(before)) merges++;
        }

        assertThat(listsServed).isBetween(3, 15);
        assertThat(merges).isBetween(1, 12);
    }

    /** Short lists are fetched by the dozen. Each used to cause a merge of all. */
    @Test
    void aStartMergesItsListsOnlyAFewTimes() {
        peers.values().forEach(peer -> peer.registered.removeIf(relay -> (relay.low() >> 16) % 5 != 0));
        Machine relay = network.join(bootstrap());
        millisToJoin(relay);
        network.run(2_000);
        assertThat(listsServed).isGreaterThan(40);
        assertThat(relay.merges).isLessThan(10);
    }

    /** It used to take its own lag for others' silence, and ask more of them in each turn, which made the turns longer. */
    @Test
    void aStarvedRouterAsksFewMoreThanAnyOther() {
        List<RouterInfo> known = truth.all().subList(0, NetworkSize.MAX_SAVED_PEERS);
        Machine quick = network.join(known);
        millisToJoin(quick);
        network.evict(quick.endpoint);
        int usual = asked.size();
        asked.clear();
        Machine starved = network.join(known);
        network.settle(starved.endpoint, new Starved(starved, 2_200));

        assertThat(millisToJoin(starved)).isLessThan(45_000);
        assertThat(asked).hasSizeLessThan(2 * usual);
    }

    @Test
    void norDoesItAskTheSameOnesAgainAndAgain() {
        List<VirtualNetwork.Packet> packets = network.capture();
        Machine quick = network.join(bootstrap());
        millisToJoin(quick);
        network.evict(quick.endpoint);
        Machine starved = network.join(bootstrap());
        network.settle(starved.endpoint, new Starved(starved, 1_400));

        assertThat(millisToJoin(starved)).isLessThan(30_000);
        assertThat(bytesOf(starved, packets)).isLessThan(2 * bytesOf(quick, packets));
    }

    /** Each ping is a handshake, and every floodfill would send one. */
    @Test
    void aFloodfillTakesOneThatReturnsWithoutAPing() {
        FloodfillTable table = startFloodfill();
        Peer last = List.copyOf(peers.values()).getLast();
        RouterInfo update = last.announceAt(last.endpoint);
        network.runUntil(() -> table.all().contains(update));
        truth.remove(update);
        Peer returning = leave(table);
        network.settle(returning.endpoint, new Dozing(returning));

        RouterInfo reissued = returning.announceAt(returning.endpoint);
        network.run(15_000);

        assertThat(table.all()).contains(reissued);
        assertThat(returning.pings).isZero();
    }

    @Test
    void butOnlyOnceIfItNeverAnswers() {
        FloodfillTable table = startFloodfill();
        Peer ghost = leave(table);
        RouterInfo first = ghost.announceAt(ghost.endpoint);
        network.runUntil(() -> table.holds(first.contact()));
        truth.remove(first);
        network.runUntil(() -> !table.holds(first.contact()));

        for (int second = 0; second < 700; second += 5) {
            ghost.announceAt(ghost.endpoint);
            network.run(5_000);
            assertThat(table.holds(first.contact())).isFalse();
        }
    }

    @Test
    void andNeitherAtAnotherAddressNorByItsOldRouterInfo() {
        FloodfillTable table = startFloodfill();
        Peer gone = leave(table);
        RouterInfo elsewhere = gone.announceAt(network.newSubnet());
        truth.put(gone.routerInfo);

        for (int second = 0; second < 60; second++) {
            network.run(1_000);
            assertThat(table.all()).doesNotContain(elsewhere, gone.routerInfo);
        }
    }

    @Test
    void afterAPartitionAFloodfillPingsOnlyASample() {
        FloodfillTable table = startFloodfill();
        List<Peer> apart = leave(table, 400);
        for (Peer peer : apart) {
            network.settle(peer.endpoint, new Dozing(peer));
            truth.put(peer.routerInfo);
        }

        network.runUntil(() -> table.size() > FLOODFILLS);

        assertThat(apart.stream().mapToInt(peer -> peer.pings).sum()).isLessThan(apart.size() / 4);
    }

    @Test
    void andTakesNoneBackIfTheSampleIsSilent() {
        FloodfillTable table = startFloodfill();
        List<Peer> dead = leave(table, 400);
        dead.forEach(peer -> truth.put(peer.routerInfo));
        for (int second = 0; second < 60; second++) {
            network.run(1_000);
            assertThat(dead).noneMatch(peer -> table.holds(peer.routerInfo.contact()));
        }
    }

    /** It used to ping it in every round, as did all others, until it was too busy to answer. */
    @Test
    void aFloodfillSeldomPingsALiveOneThatOthersLack() {
        startFloodfill();
        Peer suspect = List.copyOf(peers.values()).getLast();
        truth.remove(suspect.routerInfo);
        suspect.pings = 0;
        network.run(120_000);
        assertThat(suspect.pings).isBetween(2, 3);
    }

    /** Returns its table, once it no longer takes whatever it hears of. */
    private FloodfillTable startFloodfill() {
        dialsBack = true;
        Machine floodfill = network.startFloodfill(Seed.generate(network.random), network.newSubnet());
        floodfill.router().introduce(bootstrap());
        network.run(70_000);
        assertThat(floodfill.netDb().isFloodfill()).isTrue();
        return floodfill.netDb().floodfills();
    }

    private Peer leave(FloodfillTable table) {
        return leave(table, 1).getFirst();
    }

    private List<Peer> leave(FloodfillTable table, int count) {
        List<Peer> leaving = List.copyOf(peers.values()).subList(FLOODFILLS - count, FLOODFILLS);
        for (Peer peer : leaving) {
            assertThat(table.holds(peer.routerInfo.contact())).isTrue();
            network.evict(peer.endpoint);
            truth.remove(peer.routerInfo);
            peer.pings = 0;
        }
        network.runUntil(() -> leaving.stream().noneMatch(peer -> table.holds(peer.routerInfo.contact())));
        return leaving;
    }

    private Machine start() {
        Machine laptop = laptop();
        millisToJoin(laptop);
        return laptop;
    }

    private long millisToJoin(Machine laptop) {
        long startedAt = network.now();
        network.runUntil(() -> laptop.netDb().awaited() == null);
        return network.now() - startedAt;
    }

    private Machine laptop() {
        Machine laptop = network.join(bootstrap());
        laptop.becomePersonalRouter();
        return laptop;
    }

    private List<RouterInfo> bootstrap() {
        return cards.stream().map(card -> card.routerInfo).toList();
    }

    private Peer addFloodfill() {
        var peer = new Peer();
        peers.put(peer.endpoint, peer);
        truth.put(peer.routerInfo);
        network.settle(peer.endpoint, new Dozing(peer));
        return peer;
    }

    private void replaceOne() {
        RouterInfo leaving = truth.all().get(network.random.nextInt(truth.size()));
        truth.remove(leaving);
        if (cards.stream().noneMatch(card -> card.routerInfo.equals(leaving)))
            network.evict(leaving.contact().endpoint());
        addFloodfill();
    }

    private static long bytesOf(Machine router, List<VirtualNetwork.Packet> packets) {
        long bytes = packets.stream()
                .filter(packet ->
                        packet.from().equals(router.endpoint) || packet.to().equals(router.endpoint))
                .mapToLong(packet -> packet.bytes().length + 28)
                .sum();
        System.out.printf("a client with the full table: %,d bytes%n", bytes);
        return bytes;
    }

    /** A narrow line with a queue, for the packets of some senders. */
    private final class Downlink implements VirtualNetwork.Resident {
        private static final int QUEUE_PACKETS = 60;

        private final Machine machine;
        private final int kbit;
        private final Predicate<Endpoint> isSlowed;
        private final Queue<VirtualNetwork.Packet> queue = new ArrayDeque<>();
        private long freeAt;

        Downlink(Machine machine, int kbit, Predicate<Endpoint> isSlowed) {
            this.machine = machine;
            this.kbit = kbit;
            this.isSlowed = isSlowed;
        }

        @Override
        public void hear(VirtualNetwork.Packet packet) {
            if (!isSlowed.test(packet.from())) machine.hear(packet);
            else if (queue.size() < QUEUE_PACKETS) queue.add(packet);
        }

        @Override
        public void turn() {
            if (!queue.isEmpty() && network.now() >= freeAt) {
                freeAt = network.now() + 8L * queue.element().bytes().length / kbit;
                machine.hear(queue.remove());
            }
            machine.turn();
        }
    }

    /** A thread that seldom gets a core, and then reads as many packets as the daemon does. */
    private final class Starved implements VirtualNetwork.Resident {
        private static final int PACKETS_PER_TURN = 128;

        private final Machine machine;
        private final Queue<VirtualNetwork.Packet> unread = new ArrayDeque<>();
        private final long turnMillis;
        private long turnAt;

        Starved(Machine machine, long turnMillis) {
            this.turnMillis = turnMillis;
            this.machine = machine;
        }

        @Override
        public void hear(VirtualNetwork.Packet packet) {
            unread.add(packet);
        }

        @Override
        public void turn() {
            if (network.now() < turnAt) return;
            turnAt = network.now() + turnMillis;
            machine.router().reportLag(turnMillis);
            for (int i = 0; i < PACKETS_PER_TURN && !unread.isEmpty(); i++) machine.hear(unread.remove());
            machine.turn();
        }
    }

    /** Gives a peer turns only after a packet. Thousands of idle ones would be most of the tests' time. */
    private final class Dozing implements VirtualNetwork.Resident {
        private final Peer peer;
        private long awakeUntil;

        Dozing(Peer peer) {
            this.peer = peer;
        }

        @Override
        public void hear(VirtualNetwork.Packet packet) {
            if (network.now() >= awakeUntil) peer.turn();
            awakeUntil = network.now() + AWAKE_MILLIS;
            peer.hear(packet);
        }

        @Override
        public void turn() {
            if (network.now() < awakeUntil) peer.turn();
        }
    }

    private final class Peer extends LyingFloodfill {
        final List<Endpoint> registered = new ArrayList<>();
        List<RouterInfo> adds = List.of();
        List<RouterInfo> addsToWholeBuckets = List.of();
        int pings;
        boolean withholds;
        boolean wasAskedForEntries;

        Peer() {
            super(FullTableTest.this.network, FullTableTest.this.network.newSubnet());
        }

        /** Gives all other peers a newer router info with its key. */
        RouterInfo announceAt(Endpoint at) {
            RouterInfo reissued = RouterInfo.issue(
                    network.crypto.signer(seed.reveal()),
                    new Contact(routerInfo.id(), at, null),
                    FloodfillPolicy.ALWAYS,
                    100_000,
                    routerInfo.issuedAt() + network.now(),
                    network.crypto);
            truth.put(reissued);
            return reissued;
        }

        @Override
        protected void onFrame(Link link, int type, WireReader body) throws Malformed {
            if (type == NetDbFrame.PING) pings++;
            if (type == NetDbFrame.PING || type == NetDbFrame.SYNC) asked.add(endpoint);
            byte[] bytes = body.rest();
            if (type == NetDbFrame.SYNC) {
                var call = new WireReader(bytes);
                byte[] dialBack = DialBack.packet(call.i64());
                Question question = Question.read(call);
                if (withholds && question.ids() == null) return;
                if (dialsBack && question.wantsProbe())
                    network.send(network.newSubnet(), link.endpoint(), dialBack, dialBack.length);
            }
            super.onFrame(link, type, new WireReader(bytes));
        }

        @Override
        protected Answer answer(Endpoint asker, Question question) {
            if (question.wantsRelays()) listsServed++;
            ShortIds ids = question.ids();
            wasAskedForEntries |= ids != null && !ids.wanted().isEmpty();
            var buckets = new LinkedHashMap<Integer, List<RouterInfo>>();
            for (int i = 0, count = 0; i < question.digests().length && count < MembershipSync.MAX_FLOODFILLS; i++) {
                int bucket = question.bucket(i);
                var named = new ArrayList<>(ids == null ? addsToWholeBuckets : adds);
                named.removeIf(added -> truth.bucket(added) != bucket);
                if (named.isEmpty() && question.matches(truth, i)) continue;
                named.addAll(truth.inBucket(bucket));
                buckets.put(bucket, named);
                count += named.size();
            }
            List<RouterInfo> listed = registered.stream()
                    .filter(_ -> question.wantsRelays())
                    .map(relay -> relayInfos.computeIfAbsent(relay, at -> issuer.invent(at, false)))
                    .limit(MembershipSync.MAX_RELAYS)
                    .toList();
            var whole = new Answer(true, buckets, listed);
            return ids == null ? whole : whole.shortened(ids, network.crypto);
        }
    }
}
