package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class BusyHiddenAddressTest {
    private static final int CHUNK = 256 << 10;

    private final VirtualNetwork network = new VirtualNetwork(4, 20);

    /** Each middle hop of a new tunnel learns one of the guards. */
    @Test
    void strangersCannotMakeItKeepMoreTunnels() throws Refused {
        Machine hidden = network.join(network.bootstrap());
        hidden.becomeHiddenServer();

        assertThat(inboundTunnelsUnderLoad(hidden.host())).isEqualTo(2);
        assertThat(inboundTunnelsUnderLoad(network.relays.getLast().host())).isGreaterThan(2);
    }

    private int inboundTunnelsUnderLoad(App address) throws Refused {
        var streams = new ArrayList<Stream>();
        for (Machine stranger : network.relays.subList(0, 3))
            streams.add(stranger.host().connect(address));
        int most = 0;
        for (long end = network.now() + 40_000; network.now() < end; network.run(100)) {
            for (Stream stream : streams) while (stream.hasRoomFor(CHUNK)) stream.send(new Message(new byte[CHUNK]));
            most = Math.max(most, address.tunnels().inbound().size());
        }
        assertThat(address.received).isNotEmpty();
        return most;
    }
}
