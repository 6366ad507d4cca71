package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.cell.Lease;
import org.junit.jupiter.api.Test;

/** A stranger who knows a hidden address does nothing but look it up. */
class WatchedAddressTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 20);

    @Test
    void itsLeasesDoNotShowThatAMessageHasCome() throws Refused {
        assertSameLeasesAfter(20_000);
    }

    @Test
    void norALongOne() throws Refused {
        assertSameLeasesAfter(300_000);
    }

    private void assertSameLeasesAfter(int bytes) throws Refused {
        Machine hidden = network.join(network.bootstrap());
        hidden.becomeHiddenServer();
        App receiver = hidden.host();
        App sender = network.relays.getFirst().host();
        App stranger = network.relays.getLast().host();
        network.run(60_000);
        List<Lease> before = stranger.resolve(receiver).leases();

        sender.tell(receiver, new byte[bytes]);
        network.run(30_000);

        assertThat(stranger.resolve(receiver).leases()).hasSameElementsAs(before);
    }
}
