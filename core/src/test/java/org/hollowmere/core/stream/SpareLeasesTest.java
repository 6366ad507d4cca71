package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A peer has ten leases, of which a stream draws three. Then most of them die, and so do the floodfills. */
class SpareLeasesTest {
    enum Death {
        SILENT,
        REPORTED,
        BOTH
    }

    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination bob = world.destination();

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
}
