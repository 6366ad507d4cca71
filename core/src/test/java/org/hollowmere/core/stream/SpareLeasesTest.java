package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.stream.wire.Cloves;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The leases that a stream uses die, and the peer has others. */
class SpareLeasesTest {
    enum Death {
        SILENT,
        REPORTED,
        BOTH
    }

    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination bob = world.destination();

    /** A peer has ten leases, of which a stream draws three. Then most of them die, and so do the floodfills. */
    @ParameterizedTest
    @EnumSource
    void everyStreamFindsTheOneLeaseThatWorksWithoutAnotherLookup(Death death) {
        bob.tunnels().addInbound(8);
        List<FakeTunnels.In> ins = bob.tunnels().ins;
        for (int i = 1; i < ins.size(); i++) {
            if (death == Death.SILENT || (death == Death.BOTH && i % 2 == 0)) ins.get(i).dead = true;
            else world.gateways.remove(ins.get(i).id);
        }
        List<Letter> letters = Stream.generate(world::destination)
                .limit(20)
                .map(sender -> sender.app().send(sender.app().connect(bob.address), 100))
                .toList();
        world.run(world.lookupMillis + 1);
        world.lookupTimeout = 1;
        world.run(60_000);

        assertThat(letters).filteredOn(letter -> !letter.delivered).isEmpty();
    }

    /** The peer has told the stream of newer leases, which then die. The retired ones still take new streams. */
    @ParameterizedTest
    @EnumSource(names = {"SILENT", "REPORTED"})
    void anOpenStreamFallsBackOnTheLeasesThatWereLookedUp(Death death) {
        FakeDestination alice = world.destination();
        var stream = alice.app().connect(bob.address);
        alice.app().send(stream, 100);
        world.run(3_000);
        List.copyOf(bob.tunnels().ins).forEach(bob.tunnels()::replace);
        alice.app().send(stream, 100);
        world.run(3_000);
        for (FakeTunnels.In in : bob.tunnels().ins) {
            if (death == Death.SILENT) in.dead = true;
            else world.gateways.remove(in.id);
        }
        world.lookupMillis = 9_000;
        world.lookupTimeout = 1;
        Letter letter = alice.app().send(stream, 100);
        world.run(30_000);

        assertThat(letter.delivered).isTrue();
    }

    @Test
    void whileLookupsAreAnsweredNacksDoNotDriveAStreamThroughEveryLease() {
        bob.tunnels().addInbound(14);
        bob.tunnels().ins.forEach(in -> world.gateways.remove(in.id));
        world.lookupMillis = 5_000;
        FakeDestination alice = world.destination();
        alice.app().send(alice.app().connect(bob.address), 100);
        world.run(2 * world.lookupMillis - 1);

        assertThat(world.wire.stream().map(FakeNetwork.Wire::gateway).distinct())
                .hasSize(Cloves.MAX_LEASES);
    }
}
