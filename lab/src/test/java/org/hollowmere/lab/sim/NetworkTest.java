package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenario.Line;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Test;

/** The simulated network against the scenario format, with no routers on it. */
class NetworkTest {
    private static final byte[] PACKET = new byte[972];

    private final SplittableRandom random = new SplittableRandom(1);
    private final Plan plan;
    private final Wires wires;
    private final Postbag postbag;

    NetworkTest() throws BadScenario {
        plan = Scenarios.plan(
                "everyday",
                "routers=10",
                "network.regions=[{\"name\":\"one\",\"share\":1}]",
                "network.rtt_ms=[[100]]",
                "network.jitter_ms=0",
                "network.loss=0");
        wires = new Wires(plan);
        postbag = new Postbag(Layout.of(plan, wires, 1));
    }

    @Test
    void theUplinkQueuesFor200MillisecondsAndThenDrops() {
        Socket thin = socket(0, 800, false);
        for (int i = 0; i < 30; i++) thin.send(0, 1, PACKET, PACKET.length, postbag);
        assertThat(arrivals(socket(1, 800, false), 0))
                .isEqualTo(IntStream.rangeClosed(1, 20)
                        .mapToObj(place -> 50L + 10L * place)
                        .toList());
    }

    @Test
    void natHearsOnlyThoseThatItSentToInTheLast30Seconds() {
        Socket hidden = socket(0, 100_000, true);
        Socket friend = socket(1, 100_000, false);
        hidden.send(0, 1, PACKET, 1, postbag);
        assertThat(arrivals(friend, 0)).containsExactly(50L);
        friend.send(29_900, 0, PACKET, 1, postbag);
        friend.send(29_960, 0, PACKET, 1, postbag);
        socket(2, 100_000, false).send(29_910, 0, PACKET, 1, postbag);
        assertThat(arrivals(hidden, 29_900)).containsExactly(29_950L);
    }

    @Test
    void aPartitionHoldsBothWaysUnlessItIsOneWay() {
        for (int router : List.of(0, 1)) wires.apply(new Fault(0, router, 0, new Change.Cut(false)));
        wires.apply(new Fault(0, 2, 1, new Change.Cut(true)));
        assertThat(List.of(reaches(0, 1), reaches(3, 2), reaches(3, 4))).containsOnly(true);
        assertThat(List.of(reaches(0, 3), reaches(3, 0), reaches(2, 3), reaches(0, 2)))
                .containsOnly(false);
        wires.apply(new Fault(0, 0, 0, new Change.Heal()));
        assertThat(List.of(reaches(0, 3), reaches(0, 1))).containsExactly(true, false);
    }

    @Test
    void aDegradedRouterSuffersBothWaysUntilItIsMended() {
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

    @Test
    void everyRouterIsFoundAtItsEndpoint() {
        var directory = new Directory(plan, new StandInCrypto());
        int routers = plan.routers().size();
        for (int router = 0; router < routers; router++) {
            assertThat(directory.router(Directory.endpoint(router))).isEqualTo(router);
        }
        assertThat(directory.router(Directory.endpoint(routers))).isNegative();
    }

    private boolean reaches(int from, int to) {
        return wires.journey(from, to, random) != Wires.LOST;
    }

    private Socket socket(int router, int upKbit, boolean nat) {
        return new Socket(router, new Line("line", 1, upKbit, nat), wires, random);
    }

    /** When {@code socket} hears each packet that is in flight. */
    private List<Long> arrivals(Socket socket, long from) {
        List<Long> times = new ArrayList<>();
        for (long now = from; now < from + 300; now++) {
            for (Packet packet = postbag.collect(now, 0); packet != null; ) {
                Packet next = packet.next;
                socket.expect(packet);
                packet = next;
            }
            while (socket.receive(now, postbag) != null) times.add(now);
        }
        return times;
    }
}
