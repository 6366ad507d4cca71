package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.relay.RelayInstruments;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A tunnel whose hops are alive but pass nothing on looks congested, and must not be waited for as if it were. */
@Tag("slow")
class StuckTunnelTest {
    /** In virtual time. Its hops give it up only after 20 s. */
    private static final long REPLACED_WITHIN_MILLIS = 5_000;

    private final VirtualNetwork network = new VirtualNetwork(4, 24);

    /** The same relays may be hops of the sender's tunnels. */
    @Test
    void inboundTunnelsThatAreAllStuckUnderLoadAreReplaced() throws Refused {
        App sender = network.relays.getFirst().host();
        App receiver = network.relays.getLast().host();
        network.run(20_000);

        assertThat(millisToReplace(receiver.tunnels().inbound(), sender, receiver))
                .isLessThan(REPLACED_WITHIN_MILLIS);
    }

    @Test
    void soAreTheyWhenTheSenderIsNotAffected() throws Refused {
        App receiver = network.relays.getLast().host();
        List<App> senders = network.relays.stream().limit(8).map(Machine::host).toList();
        network.run(20_000);
        // One whose own tunnels were stuck too would put no load on the receiver's until it had replaced them.
        App sender = senders.stream()
                .filter(app -> app.callingTunnels().outbound().stream()
                        .noneMatch(out ->
                                receiver.tunnels().inbound().stream().anyMatch(in -> out.hasInnerHop(middleOf(in)))))
                .findFirst()
                .orElseThrow();

        assertThat(millisToReplace(receiver.tunnels().inbound(), sender, receiver))
                .isLessThan(REPLACED_WITHIN_MILLIS);
    }

    @Test
    void outboundTunnelsThatAreAllStuckUnderLoadAreReplaced() throws Refused {
        App sender = network.relays.getFirst().host();
        App receiver = network.relays.getLast().host();
        network.run(20_000);

        assertThat(millisToReplace(sender.callingTunnels().outbound(), sender, receiver))
                .isLessThan(REPLACED_WITHIN_MILLIS);
    }

    /** Their middle hops swallow cells from now on, while the sender opens five streams a second. */
    private long millisToReplace(List<? extends Tunnel> tunnels, App sender, App receiver) throws Refused {
        sender.tell(receiver, new byte[1]);
        for (Tunnel tunnel : tunnels) {
            Contact middle = middleOf(tunnel);
            Stream.concat(network.relays.stream(), network.floodfills.stream())
                    .filter(relay -> relay.endpoint.equals(middle.endpoint()))
                    .forEach(relay -> relay.conduct = new RelayInstruments() {
                        @Override
                        public void forward(Onward onward, byte[] buffer, int offset, int length) {}
                    });
        }
        long start = network.now();
        while (tunnels.stream().anyMatch(tunnel -> !((OwnedTunnel) tunnel).isFailing() && tunnel.isInService())) {
            var stream = sender.connect(receiver);
            if (stream.hasRoomFor(10_000)) stream.send(new Message(new byte[10_000]));
            network.run(200);
        }
        return network.now() - start;
    }

    private static Contact middleOf(Tunnel tunnel) {
        return ((OwnedTunnel) tunnel).circuit.hops.get(1);
    }
}
