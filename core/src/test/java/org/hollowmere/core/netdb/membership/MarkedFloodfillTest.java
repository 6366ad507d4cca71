package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MarkedFloodfillTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 4);

    /** It answers only its victim, so no other floodfill takes it. A lease set that names it is then the victim's. */
    @Test
    @ExpectedToFail("A floodfill takes any router info that answers its ping")
    void aFloodfillDrawsNoHopThatOnlyItHasHeardOf() {
        network.run(60_000);
        Machine victim = network.floodfills.getFirst();
        var mark = new LyingFloodfill(network, network.newSubnet());
        network.settle(mark.endpoint, new VirtualNetwork.Resident() {
            @Override
            public void hear(VirtualNetwork.Packet packet) {
                if (packet.from().equals(victim.endpoint)) mark.hear(packet);
            }

            @Override
            public void turn() {
                mark.turn();
            }
        });
        mark.announceTo(victim);
        for (int second = 0; second < 60; second++) {
            network.run(1_000);
            assertThat(victim.netDb().relays().candidates()).doesNotContain(mark.routerInfo.asRelay());
        }
    }
}
