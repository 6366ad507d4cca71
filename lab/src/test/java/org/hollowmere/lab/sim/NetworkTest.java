package org.hollowmere.lab.sim;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenarios;
import org.hollowmere.lab.scenario.SeededRandom;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

/** The simulated network against the scenario format, with no routers on it. */
class NetworkTest {
    private static final byte[] PACKET = new byte[972];
    /** The first four routers are floodfills, and so on a fast and open line. The others are on the line under test. */
    private static final int HOME = 4;

    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));

    @Test
    void theUplinkQueuesFor200MillisecondsAndThenDrops() throws BadScenario {
        var network = new Network("'up_kbit': 800, 'nat': false");
        for (int i = 0; i < 30; i++) network.send(0, HOME, 0);
        assertThat(network.arrivals(0, 0))
                .isEqualTo(IntStream.rangeClosed(1, 20)
                        .mapToObj(place -> 50L + 10L * place)
                        .toList());
    }

    @Test
    void theDownlinkIsSharedByAllSenders() throws BadScenario {
        var network = new Network("'up_kbit': 100000, 'nat': false, 'down_kbit': 800, 'buffer_ms': 30, 'delay_ms': 5");
        for (int from = 0; from < HOME; from++) network.send(0, from, HOME);
        assertThat(network.arrivals(HOME, 0)).containsExactly(65L, 75L, 85L);
    }

    @Test
    void aStallMayOutlastEveryOtherDelay() throws BadScenario {
        var network = new Network("'up_kbit': 100000, 'nat': false, 'stall_ms': 5000, 'stall_every_s': 0.1");
        network.send(4000, HOME, 0);
        assertThat(network.receive(0, 4000, 4900)).isEmpty();
        assertThat(network.receive(0, 4900, 20_000)).hasSize(1);
    }

    @Test
    void natHearsOnlyThoseThatItSentToInTheLast30Seconds() throws BadScenario {
        var network = new Network("'up_kbit': 100000, 'nat': true");
        network.send(0, HOME, 0);
        assertThat(network.arrivals(0, 0)).containsExactly(50L);
        network.send(29_900, 0, HOME);
        network.send(29_960, 0, HOME);
        network.send(29_910, 1, HOME);
        assertThat(network.arrivals(HOME, 29_900)).containsExactly(29_950L);
    }

    @Test
    void aSymmetricNatHasAPortForEachPeer() throws BadScenario {
        var network = new Network("'up_kbit': 100000, 'nat': 'symmetric'");
        Endpoint seenByFirst = network.seenBy(0, 0);
        Endpoint seenBySecond = network.seenBy(1, 1000);
        assertThat(network.seenBy(0, 2000)).isEqualTo(seenByFirst).isNotEqualTo(seenBySecond);
        network.send(3000, 1, seenByFirst);
        network.send(3010, 1, seenBySecond);
        assertThat(network.arrivals(HOME, 3000)).containsExactly(3060L);
    }

    @Test
    void roamingChangesTheAddressAndLosesTheMappings() throws BadScenario {
        var network = new Network("'up_kbit': 100000, 'nat': true, 'roam_every_s': 100");
        assertThat(IntStream.range(HOME, 1000)
                        .map(router -> network.addresses.moves(router).size())
                        .average()
                        .orElseThrow())
                .isCloseTo((double) network.plan.end() / 100_000, withinPercentage(5));
        Addresses.Move move = network.addresses.moves(HOME).getFirst();
        Endpoint before = network.seenBy(0, move.at() - 300);
        network.send(move.at(), 0, before);
        network.send(move.at(), 0, move.endpoint());
        assertThat(network.arrivals(HOME, move.at())).isEmpty();
        Endpoint after = network.seenBy(0, move.at() + 300);
        assertThat(after).isNotEqualTo(before);
        assertThat(network.addresses.owner(after)).isEqualTo(HOME);
        network.send(move.at() + 600, 0, before);
        network.send(move.at() + 610, 0, after);
        assertThat(network.arrivals(HOME, move.at() + 600)).containsExactly(move.at() + 660);
    }

    @Test
    void routersShareSubnetsButNotSites() throws BadScenario {
        var network = new Network("'up_kbit': 100000, 'nat': false, 'per_subnet': 8");
        List<Endpoint> all =
                IntStream.range(0, 1000).mapToObj(network.addresses::first).toList();
        assertThat(all.stream().collect(groupingBy(Internet.PUBLIC::subnet)).size())
                .isCloseTo(HOME + 1000 / 8, withinPercentage(3));
        assertThat(all.stream().map(Internet.PUBLIC::site)).doesNotHaveDuplicates();
        assertThat(all.stream().map(network.addresses::owner))
                .isEqualTo(IntStream.range(0, 1000).boxed().toList());
        assertThat(network.addresses.owner(Endpoint.ipv4(0xc8000001, Addresses.PORT)))
                .isNegative();
    }

    @Test
    void aPartitionHoldsBothWaysUnlessItIsOneWay() throws BadScenario {
        var network = new Network("'up_kbit': 800, 'nat': false");
        for (int router : List.of(0, 1)) network.wires.apply(new Fault(0, router, 0, new Change.Cut(false)));
        network.wires.apply(new Fault(0, 2, 1, new Change.Cut(true)));
        assertThat(List.of(network.reaches(0, 1), network.reaches(3, 2), network.reaches(3, 4)))
                .containsOnly(true);
        assertThat(List.of(network.reaches(0, 3), network.reaches(3, 0), network.reaches(2, 3), network.reaches(0, 2)))
                .containsOnly(false);
        network.wires.apply(new Fault(0, 0, 0, new Change.Heal()));
        assertThat(List.of(network.reaches(0, 3), network.reaches(0, 1))).containsExactly(true, false);
    }

    @Test
    void aDegradedRouterSuffersBothWaysUntilItIsMended() throws BadScenario {
        Wires wires = new Network("'up_kbit': 800, 'nat': false").wires;
        wires.apply(new Fault(0, 0, 0, new Change.Degrade(OptionalDouble.of(0.3), 25, OptionalInt.of(64))));
        for (int from : List.of(0, 1)) {
            List<Double> journeys = IntStream.range(0, 10_000)
                    .mapToObj(_ -> wires.journey(from, 1 - from, random))
                    .toList();
            assertThat(journeys).containsOnly(75.0, Wires.LOST);
            assertThat(journeys.stream().filter(journey -> journey < 0).count()).isCloseTo(3000, withinPercentage(5));
        }
        assertThat(wires.upKbit(0, 800)).isEqualTo(64);
        wires.apply(new Fault(0, 0, 0, new Change.Mend()));
        assertThat(wires.upKbit(0, 800)).isEqualTo(800);
        assertThat(wires.journey(0, 1, random)).isEqualTo(50);
    }

    private record Heard(long at, Endpoint source) {}

    /** Every packet takes 50 ms between the lines. */
    private final class Network {
        final Plan plan;
        final Addresses addresses;
        final Wires wires;
        private final PacketQueue packetQueue;
        private final List<Socket> sockets;

        Network(String homeLine) throws BadScenario {
            String lines =
                    "[{'name': 'server', 'share': 0, 'up_kbit': 100000, 'nat': false}, {'name': 'home', 'share': 1, "
                            + homeLine + "}]";
            plan = Scenarios.plan(
                    "everyday",
                    "routers=1000",
                    "floodfill_share=0.001",
                    "churn_per_hour=0",
                    "traffic.hot_destinations=0",
                    "network.regions=[{\"name\":\"one\",\"share\":1}]",
                    "network.rtt_ms=[[100]]",
                    "network.jitter_ms=0",
                    "network.loss=0",
                    "network.lines=" + lines.replace('\'', '"'));
            addresses = new Addresses(plan);
            wires = new Wires(plan);
            packetQueue = new PacketQueue(Layout.of(plan, wires, 1));
            sockets = plan.routers().stream()
                    .map(router -> new Socket(
                            router.index(), router.line(), addresses, wires, new SeededRandom(Seeds.of(1)), random))
                    .toList();
        }

        boolean reaches(int from, int to) {
            return wires.journey(from, to, random) != Wires.LOST;
        }

        void send(long now, int from, int to) {
            send(now, from, addresses.first(to));
        }

        void send(long now, int from, Endpoint to) {
            sockets.get(from).send(now, (double) now, to, PACKET, PACKET.length, packetQueue);
        }

        /** Where a packet from {@link #HOME} seems to come from. */
        Endpoint seenBy(int peer, long now) {
            send(now, HOME, peer);
            return receive(peer, now, now + 300).getFirst().source();
        }

        List<Long> arrivals(int router, long from) {
            return receive(router, from, from + 300).stream().map(Heard::at).toList();
        }

        List<Heard> receive(int router, long from, long to) {
            Socket socket = sockets.get(router);
            List<Heard> heard = new ArrayList<>();
            for (long now = from; now < to; now++) {
                for (Packet packet = packetQueue.collect(now, 0); packet != null; ) {
                    Packet next = packet.next;
                    sockets.get(packet.to).expect(packet);
                    packet = next;
                }
                socket.admitUntil(now + 1, packetQueue);
                for (Packet packet; (packet = socket.receive(now, packetQueue)) != null; ) {
                    heard.add(new Heard(now, packet.source));
                }
            }
            return heard;
        }
    }
}
