package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.hollowmere.core.link.RawLink;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.Parts;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.relay.Stranger;
import org.hollowmere.core.tunnel.relay.VirtualWorld;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that are cheap to send arrive several times as fast as a floodfill reads them. */
@Tag("slow")
class RequestFloodTest {
    private static final int STORES = 50;
    private static final int STEP_MILLIS = 25;
    private static final int STEPS_BEFORE = 40;
    private static final byte[] JUNK =
            NetDbFrame.of(NetDbFrame.POST, Parts.split(1, new byte[1]).getFirst());

    private final VirtualNetwork network = new VirtualNetwork(2, 12);
    private final Machine floodfill = network.floodfills.getFirst();
    private final LyingFloodfill endpoint = new LyingFloodfill(network, network.newSubnet());

    @Test
    void oneAddressCannotUseUpAFloodfillsRequests() throws Malformed {
        assertThat(storedDuringAFloodFrom(network.newSubnet())).isEqualTo(STORES);
    }

    /** The flood has the endpoint's address, as it would through a tunnel that ends there. */
    @Test
    @ExpectedToFail("The tunnels that end at one relay have one share at a floodfill, and one of them can spend it.")
    void norThoseThatComeThroughOneEndpoint() throws Malformed {
        assertThat(storedDuringAFloodFrom(new Endpoint(endpoint.endpoint.high(), endpoint.endpoint.low(), 1)))
                .isEqualTo(STORES);
    }

    private int storedDuringAFloodFrom(Endpoint source) throws Malformed {
        RawLink link = new Stranger(new VirtualWorld(network), source).connect(floodfill.contact());
        endpoint.dial(floodfill).hold();
        for (int step = -STEPS_BEFORE; step < STORES; step++) {
            link.send(Collections.nCopies(12 * STEP_MILLIS, JUNK));
            if (step >= 0) endpoint.post(floodfill.contact(), new NetDbRequest.Store(endpoint.junk(600), null));
            endpoint.turn(); // So that the store arrives just after the flood, and not just before it.
            network.run(STEP_MILLIS);
        }
        network.run(3_000);
        return floodfill.router().status().storedRecords();
    }
}
