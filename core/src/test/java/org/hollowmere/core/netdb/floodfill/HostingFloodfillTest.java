package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A floodfill that also hosts an address, and whose thread lags. */
@Tag("slow")
class HostingFloodfillTest {
    private static final int CALLERS = 16;

    private final VirtualNetwork network = new VirtualNetwork(12, 20);
    private final Machine floodfill = network.keepers().getFirst();
    private final App own = floodfill.host();

    @Test
    void itLeavesLookupsToTheOthersWhileItsOwnCrowdWaits() throws Refused {
        assertThat(lookupsWhileLagging(true)).isZero();
    }

    /** In a storm all floodfills lag. */
    @Test
    void lagAloneDoesNotStopItsWork() throws Refused {
        assertThat(lookupsWhileLagging(false)).isPositive();
    }

    private long lookupsWhileLagging(boolean hasCrowd) throws Refused {
        App site = network.relays.getLast().host();
        long during = 0;
        for (Machine machine : network.relays.subList(0, CALLERS)) {
            App caller = machine.host();
            floodfill.router().reportLag(1_000);
            if (hasCrowd) own.tunnels().intake().keepTunnels();
            long before = lookups();
            caller.tell(site, new byte[100]);
            during += lookups() - before;
        }
        return during;
    }

    private long lookups() {
        return floodfill.router().status().counters().getOrDefault("floodfill_lookups", 0L);
    }
}
