package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Neither end can look the other's reply leases up, so each must keep the other told. */
@Tag("slow")
class LongIdleStreamsTest {
    /** Enough that most are parked. */
    private static final int STREAMS = 800;

    private final VirtualNetwork network = new VirtualNetwork(4, 20);

    @Test
    void surviveAnHourOfDeathsAndRenewalsInBothDirections() throws Refused {
        Machine server = network.join(network.bootstrap());
        Machine laptop = network.join(network.bootstrap());
        server.becomeHiddenServer();
        laptop.becomePersonalRouter();
        App room = server.host();
        App member = laptop.hostUnpublished();
        var opened = new ArrayList<Stream>();
        for (int i = 0; i < STREAMS; i++) {
            opened.add(member.connect(room));
            send(opened.getLast());
            network.runUntil(() -> room.heardOn.size() == opened.size());
        }
        List<Stream> accepted = List.copyOf(room.heardOn);

        int used = 0;
        for (int round = 0; round < 20; round++) {
            List<Tunnel.Inbound> inbound =
                    (round % 2 == 0 ? room : member).tunnels().inbound();
            for (Tunnel.Inbound tunnel : round % 4 < 2 ? inbound : inbound.subList(0, 1))
                network.cutOff.add(tunnel.lease().gateway().endpoint());
            for (int step = 0; step < 9; step++, network.run(20_000)) {
                if (step == 6) network.cutOff.clear();
                send(opened.get(used++));
                send(accepted.get(used++));
            }
        }
        for (; used < STREAMS; used++, network.run(20)) send((used % 2 == 0 ? opened : accepted).get(used));
        network.run(Stream.OUTCOME_WITHIN_MILLIS);

        assertThat(member.failureReasons).isEmpty();
        assertThat(room.failureReasons).isEmpty();
        assertThat(member.deliveredAt).hasSize(STREAMS + STREAMS / 2);
        assertThat(room.deliveredAt).hasSize(STREAMS / 2);
    }

    private void send(Stream stream) throws Refused {
        network.runUntil(() -> stream.hasRoomFor(20));
        stream.send(new Message(new byte[20]));
    }
}
