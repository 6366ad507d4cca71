package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ManyPoolsTest {
    /** No relay is left to build through, so all that the router does is wait. */
    @Test
    void waitingCostsNoMoreForManyPoolsThanForAFew() {
        assertThat(triesWithoutRelays(400)).isLessThan(2 * triesWithoutRelays(20));
    }

    private static int triesWithoutRelays(int pools) {
        var network = new VirtualNetwork(4, 20);
        var owner = new TunnelOwner(network, 100_000);
        owner.relays.clear();
        for (int i = 0; i < pools; i++) owner.newPool();
        network.run(5_000);
        int before = owner.timesListed;
        network.run(10_000);
        return owner.timesListed - before;
    }
}
