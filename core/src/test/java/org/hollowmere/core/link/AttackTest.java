package org.hollowmere.core.link;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.link.Link.Priority.EXPEDITED;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.link.Network.Packet;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AttackTest {
    private static final int CAPACITY = MemoryPlan.SHIPPED.count(MemoryPlan.Use.LINKS, LinkTable.BYTES_PER_LINK);

    /** Of the shortest. */
    private static final int MAX_FRAMES =
            MemoryPlan.SHIPPED.count(MemoryPlan.Use.FRAMES, 64 + OutgoingFrame.STATE_BYTES);

    private static final Endpoint VICTIM = Endpoint.ipv4(0x0b000001, 53);

    private final Network network = new Network();
    private final Node a = network.add();
    private final Node b = network.add();

    @Test
    void garbageGetsNoAnswerAndChangesNothing() {
        Link link = a.connect(b);
        byte[] genuine = network.sentBy(a).getLast().bytes();
        network.log.clear();
        for (int i = 0; i < 20_000; i++) {
            byte[] garbage = Bytes.random(network.random, network.random.nextInt(i % 2 == 0 ? 120 : 1500));
            if (garbage.length > 9 && i % 3 == 0) System.arraycopy(genuine, 0, garbage, 0, 9);
            if (garbage.length > 0 && i % 5 > 0) garbage[0] = (byte) network.random.nextInt(0x11, 0x18);
            network.inject(a.endpoint, b.endpoint, garbage);
            network.inject(b.endpoint, a.endpoint, garbage);
        }
        network.run(100);
        assertThat(network.log).isEmpty();
        assertThat(b.counter("packets_rejected")).isEqualTo(20_000);
        assertThat(b.links.count()).isEqualTo(1);
        link.send(Node.frame(1, 4));
        network.run(100);
        assertThat(b.received).containsExactly(1);
    }

    @Test
    void linksThatAcknowledgeNothingCannotFillTheHeap() {
        Link honest = network.add().connect(b);
        honest.send(Node.frame(0, 4));
        network.run(100);
        Link toHonest = b.lastHeardOn();
        var toDeaf = new ArrayList<Link>();
        while (toDeaf.size() < 200) {
            requireNonNull(a.links.dialApart(b.contact())).send(Node.frame(0, 4));
            network.run(60);
            toDeaf.add(b.lastHeardOn());
        }
        network.run(200);
        a.frozen = true;
        for (Link link : toDeaf) Node.send(link, 0, 2 * MAX_FRAMES / toDeaf.size(), EXPEDITED);
        honest.send(Node.frame(1, 4));
        toHonest.send(Node.frame(2, 4));
        network.run(100);
        assertThat(toDeaf.stream().mapToInt(Link::queued).sum()).isBetween(1, MAX_FRAMES / 2);
        assertThat(toHonest.isAlive()).isTrue();
    }

    @Test
    void manyLinksThatEachHoldLittleCannotPushOutABusyOne() {
        Node reader = network.add();
        var toDeaf = new ArrayList<Link>();
        while (toDeaf.size() < 300) {
            requireNonNull(a.links.dialApart(b.contact())).send(Node.frame(0, 4));
            network.run(60);
            toDeaf.add(b.lastHeardOn());
        }
        Link busy = b.connect(reader);
        a.frozen = true;
        for (Link link : toDeaf) Node.send(link, 0, MAX_FRAMES / toDeaf.size(), EXPEDITED);
        network.run(1_100);
        Node.send(busy, 0, 1_000, EXPEDITED);
        network.run(300);
        assertThat(b.counter("link_evictions")).isPositive();
        assertThat(busy.isAlive()).isTrue();
    }

    @Test
    void changedAndShortenedCopiesThatArriveFirstDoNoHarm() {
        network.drop = packet -> {
            for (int at = 0; at < packet.bytes().length; at++) {
                byte[] changed = packet.bytes().clone();
                changed[at] ^= (byte) (1 << network.random.nextInt(8));
                network.inject(packet.from(), packet.to(), changed);
                network.inject(packet.from(), packet.to(), Arrays.copyOf(packet.bytes(), at));
            }
            return false;
        };
        Link link = a.dial(b);
        link.send(Node.frame(1, 40));
        network.run(300);
        link.send(Node.frame(2, 40));
        b.lastHeardOn().send(Node.frame(3, 40));
        network.run(300);
        assertThat(b.received).containsExactly(1, 2);
        assertThat(a.received).containsExactly(3);
        assertThat(link.queued()).isZero();
    }

    @Test
    void aReplayedConversationDeliversNothingAtAnyTimeFromAnywhere() {
        Link link = a.dial(b);
        Node.send(link, 0, 3, EXPEDITED);
        network.run(200);
        link.send(Node.frame(3, 4));
        network.run(200);
        List<Packet> recorded = network.sentBy(a);
        a.frozen = true;
        b.lastHeardOn().send(Node.frame(0, 4)); // So the link fails while its initiation is still fresh.
        for (int second = 0; second < 200; second++) {
            if (second == 180) b.restart();
            for (Packet packet : recorded) {
                network.inject(second % 2 == 0 ? a.endpoint : VICTIM, b.endpoint, packet.bytes());
            }
            network.run(1_000);
        }
        assertThat(b.closings).first().isEqualTo(true);
        assertThat(b.received).containsExactly(0, 1, 2, 3);
    }

    @Test
    void aFreshInitiationDeliversNothingAfterARestart() {
        a.dial(b).send(Node.frame(1, 4));
        network.run(200);
        b.restart();
        network.inject(a.endpoint, b.endpoint, network.sentBy(a).getFirst().bytes());
        network.run(200);
        assertThat(b.links.count()).isEqualTo(1);
        assertThat(b.received).containsExactly(1);
    }

    @Test
    void aDiallerThatSleptThroughItsDialDoesNotSendItsEarlyFramesAgain() {
        Link link = a.dial(b);
        link.send(Node.frame(1, 4));
        network.run(1);
        a.frozen = true;
        network.run(200_000);
        a.frozen = false;
        network.run(3_000);
        assertThat(link.isAlive()).isFalse();
        assertThat(b.received).containsExactly(1);
    }

    @Test
    void aForgedSourceGetsAtMostThreeTimesWhatItSent() {
        network.drop = packet -> packet.from().equals(a.endpoint);
        a.dial(b).send(Node.frame(1, 600));
        network.run(1);
        byte[] initiation = network.sentBy(a).getFirst().bytes();
        network.inject(VICTIM, b.endpoint, initiation);
        network.runUntil(() -> !b.received.isEmpty());
        Node.send(b.lastHeardOn(), 0, 100, EXPEDITED);
        network.runUntil(() -> b.links.count() == 0);
        assertThat(network.sentBy(b).stream()
                        .mapToInt(packet -> packet.bytes().length)
                        .sum())
                .isBetween(initiation.length, 3 * initiation.length);
    }

    @Test
    void underAFloodFromForgedSourcesHonestDiallersGetInWithCookies() throws Malformed {
        for (int millis = 0; millis < 500; millis++) {
            for (int i = 0; i < (millis == 0 ? 600 : 4); i++) {
                var forged = new InitiatorHandshake(
                        network.crypto, network.random, a, b.contact().withoutZeroRttKey());
                network.inject(Endpoint.ipv4(network.random.nextInt(), 1), b.endpoint, forged.initiation());
            }
            // Several at once, since one alone may be lucky and get the next place that needs no cookie.
            for (int i = 0; millis == 100 && i < 5; i++) {
                requireNonNull(a.links.dialApart(b.contact())).send(Node.frame(i, 4));
            }
            network.run(1);
        }
        assertThat(b.received).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
        assertThat(network.sentBy(b))
                .anyMatch(packet -> packet.to().equals(a.endpoint) && packet.bytes()[0] == Packets.COOKIE);
        long forgedAnswered = b.counter("handshakes") - b.received.size();
        assertThat(forgedAnswered).isLessThanOrEqualTo(HandshakeRateLimiter.OPEN_PER_SECOND);
    }

    @Test
    void aFloodFromARealAddressIsHeldToItsSubnetsShare() {
        for (int millis = 0; millis < 1_000; millis++) {
            for (int i = 0; i < 3; i++) a.links.dialApart(b.contact().withoutZeroRttKey());
            network.run(1);
        }
        assertThat(b.counter("cookies_sent")).isPositive();
        assertThat(b.counter("handshakes"))
                .isLessThanOrEqualTo(
                        3 * HandshakeRateLimiter.OPEN_PER_SECOND / 2 + 3 * HandshakeRateLimiter.SUBNET_PER_SECOND);
    }

    /** Each of the flood's initiations has the right MAC, and would fail its key agreement. */
    @Test
    void oneAddressCannotUseUpTheCookies() throws Malformed {
        byte[] junk = new InitiatorHandshake(
                        network.crypto, network.random, a, b.contact().withoutZeroRttKey())
                .initiation();
        junk[Packets.MAC_AT - 1] ^= 1;
        network.crypto.seal(
                Packets.macKey(network.crypto, b.contact().id()), Packets.id(junk), junk, 0, Packets.MAC_AT, 0);
        Node flooder = network.add();
        for (int millis = 0; millis < 1_500; millis++) {
            for (int i = 0; i < 50; i++) network.send(flooder, b.endpoint, junk, junk.length);
            if (millis == 500) a.dial(b).send(Node.frame(0, 4));
            network.run(1);
        }
        assertThat(b.received).containsExactly(0);
    }

    @Test
    void aSubnetThatHoldsTheWholeTableCannotKeepOthersOutOrPushThemOut() {
        Link honest = network.add().connect(b);
        honest.hold();
        for (int i = 1; i < CAPACITY; i++) {
            requireNonNull(a.links.dialApart(b.contact().withoutZeroRttKey())).hold();
            network.run(1);
        }
        network.run(1_000);
        assertThat(b.links.count()).isEqualTo(CAPACITY);
        var newcomers = new ArrayList<Link>();
        for (int i = 0; i < 20; i++) {
            newcomers.add(network.add().dial(b));
            // So that it proves its address. Until then it could be a forgery, and is rightly the first to go.
            newcomers.getLast().hold();
            newcomers.getLast().send(Node.frame(i, 4));
            network.run(200);
        }
        assertThat(b.received).hasSize(20);
        assertThat(b.links.count()).isEqualTo(CAPACITY);
        assertThat(honest.isAlive()).isTrue();
        assertThat(newcomers).allMatch(Link::isAlive);
        assertThat(a.closings).as("told at once").hasSize(20);
    }

    /** A newcomer needs a round trip to prove its address, and each of the subnet's new links looks for a victim. */
    @Test
    void norByOpeningEverMoreLinks() {
        network.memory = new MemoryPlan(MemoryPlan.SHIPPED.heapBytes() + (2976L << 20), false);
        Node stranger = network.add();
        var newcomers = new ArrayList<Link>();
        for (int i = 0; i < CAPACITY + 4_000; i++, network.run(1)) {
            requireNonNull(stranger.links.dialApart(b.contact().withoutZeroRttKey()))
                    .hold();
            if (i < CAPACITY || i % 100 != 0) continue;
            newcomers.add(network.add().dial(b));
            newcomers.getLast().hold();
            newcomers.getLast().send(Node.frame(i, 4));
        }
        network.run(10_000);
        assertThat(newcomers.stream().filter(link -> !link.isAlive()).count())
                .as("of %d", newcomers.size())
                .isZero();
    }

    /** An endpoint's link to a gateway is not held, but what is on it came through tunnels that were accepted. */
    @Test
    void norCostAnyFrameOfALinkIntoThatSubnetWhoseAckIsLate() {
        network.memory = new MemoryPlan(MemoryPlan.SHIPPED.heapBytes() + (2976L << 20), false);
        Node gateway = network.add();
        List<Link> crowd = dialMany(gateway, CAPACITY);
        Link loaded = b.connect(gateway);
        network.drop = packet -> Packets.id(packet.bytes()) == loaded.id();
        Node.send(loaded, 0, 4, EXPEDITED);
        crowd.stream().filter(Link::isAlive).forEach(link -> link.send(Node.frame(0, 4)));
        dialMany(gateway, 1_200);
        network.drop = _ -> false;
        network.run(3_000);

        assertThat(b.counter("link_evictions")).isGreaterThan(1_000);
        assertThat(gateway.received).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void aFullTableGivesUpIdleLinksBeforeNewDialsThatHaveFrames() {
        network.memory = MemoryPlan.BASE;
        Node relay = network.add();
        List<Node> gateways = Stream.generate(network::add).limit(300).toList();
        int capacity = MemoryPlan.BASE.count(MemoryPlan.Use.LINKS, LinkTable.BYTES_PER_LINK);
        for (int i = 0; i < capacity; i++, network.run(1))
            requireNonNull(relay.links.dialApart(gateways.get(i % 200).contact()))
                    .send(Node.frame(0, 4));
        network.run(1_000);
        assertThat(relay.links.count()).isEqualTo(capacity);

        List<Node> newcomers = gateways.subList(200, 300);
        for (Node gateway : newcomers)
            relay.dial(gateway.contact().withoutZeroRttKey()).send(Node.frame(1, 4));
        network.run(1_000);
        assertThat(newcomers).allMatch(gateway -> gateway.received.equals(List.of(1)));
    }

    @Test
    void aSubnetThatLeavesFramesOnEveryLinkOfTheTableStillCannotKeepOthersOut() {
        network.memory = MemoryPlan.BASE;
        Node relay = network.add();
        var links = new ArrayList<Link>();
        while (links.size() < MemoryPlan.BASE.count(MemoryPlan.Use.LINKS, LinkTable.BYTES_PER_LINK)) {
            links.add(requireNonNull(relay.links.dialApart(a.contact())));
            links.getLast().send(Node.frame(0, 4));
            network.run(1);
        }
        network.run(500);
        a.frozen = true;
        for (Link link : links) link.send(Node.frame(1, 4));
        network.run(100);

        b.dial(relay).send(Node.frame(2, 4));
        network.run(500);
        assertThat(relay.received).containsExactly(2);
    }

    private List<Link> dialMany(Node crowd, int count) {
        var links = new ArrayList<Link>();
        for (; links.size() < count; network.run(1)) {
            links.add(requireNonNull(crowd.links.dialApart(b.contact().withoutZeroRttKey())));
            links.getLast().hold();
        }
        return links;
    }
}
