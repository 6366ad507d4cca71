package org.hollowmere.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

/** An attacker takes all the reservations that a relay will give, from several subnets, and does not use them. */
class SquatterTest {
    private final Town town = new Town(4, 12);

    @Test
    void idleTunnelsMakeWayForAnHonestBuild() throws Malformed {
        Machine relay = town.relays.getFirst();
        squat(relay, RateClass.CHAT);
        assertThat(build(relay)).isInstanceOf(BuildAnswer.Refused.class);
        town.run(10_000);
        assertThat(build(relay)).isInstanceOf(BuildAnswer.Accepted.class);
        assertThat(counter(relay, "tunnels_taken_back")).isEqualTo(512);
    }

    @Test
    void largeTunnelsLeaveRoomForSmallOnes() throws Malformed {
        Machine relay = town.relays.getFirst();
        squat(relay, RateClass.HOT);
        squat(relay, RateClass.BUSY);
        assertThat(relay.router().status().reservedShare()).isBetween(0.4, 0.5);
        assertThat(build(relay)).isInstanceOf(BuildAnswer.Accepted.class);
    }

    /** Or anyone could find out whose tunnels a relay carries, by filling it. */
    @Test
    void theTunnelsOfAnHonestOwnerWithNothingToSayAreNotTakenBack() throws Malformed {
        town.relays.getLast().hostUnpublished();
        town.run(150_000);
        List<Machine> hops = Stream.concat(town.floodfills.stream(), town.relays.stream())
                .filter(relay -> relay.router().status().reservedShare() > 0)
                .toList();
        assertThat(hops).hasSizeGreaterThan(Onion.HOPS);
        for (Machine hop : hops) {
            squat(hop, RateClass.BUSY);
            assertThat(counter(hop, "builds_refused")).isPositive();
            assertThat(counter(hop, "tunnels_taken_back")).isZero();
        }
    }

    /** Each subnet asks for more than its quota. */
    private void squat(Machine relay, RateClass rateClass) throws Malformed {
        var squatters = new ArrayList<HostileOwner>();
        for (int subnet = 0; subnet < 4; subnet++) squatters.add(new HostileOwner(town, relay));
        for (int tunnel = 0; tunnel < 130; tunnel++) {
            for (HostileOwner squatter : squatters) squatter.request(null, rateClass);
            town.run(20);
        }
        town.run(200);
    }

    private BuildAnswer build(Machine relay) throws Malformed {
        var owner = new HostileOwner(town, relay);
        owner.request(null);
        return owner.awaitAnswer();
    }

    private static long counter(Machine relay, String name) {
        return relay.router().status().counters().getOrDefault(name, 0L);
    }
}
