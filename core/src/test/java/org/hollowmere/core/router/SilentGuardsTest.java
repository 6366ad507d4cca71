package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.relay.RelayInstruments;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A router's four guards accept every build, but forward nothing. The network is too large for the roles to move. */
@Tag("slow")
class SilentGuardsTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 120);

    @Test
    void aRestartedDestinationIsReachedThroughAReserve() {
        assertReachedThroughAReserve(network.relays.getFirst());
    }

    @Test
    void soIsOneOnAClientOnlyRouterThatSavesItsGuardsAsADeskDoes() {
        Machine desk = network.join(network.bootstrap());
        desk.becomeClient();
        assertReachedThroughAReserve(desk);
    }

    private void assertReachedThroughAReserve(Machine machine) {
        App before = machine.host();
        List<Contact> guards = machine.guards();
        assertThat(guards).hasSize(4);
        Stream.concat(network.floodfills.stream(), network.relays.stream())
                .filter(relay -> guards.stream().map(Contact::endpoint).anyMatch(relay.endpoint::equals))
                .forEach(SilentGuardsTest::silence);

        machine.restart();
        App after = machine.open(before.keys);
        network.run(45_000);

        assertThat(after.destination().isReady()).isTrue();
        assertThat(machine.guards()).hasSizeLessThanOrEqualTo(6);
    }

    private static void silence(Machine relay) {
        relay.conduct = new RelayInstruments() {
            @Override
            public void forward(Onward onward, byte[] buffer, int offset, int length) {}
        };
    }
}
