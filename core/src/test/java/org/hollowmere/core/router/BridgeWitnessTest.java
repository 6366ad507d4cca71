package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.link.Carrier;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

/** A bridge sees its client's address, so no relay beside it may see where that client's tunnels or calls lead. */
class BridgeWitnessTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 0);
    private final List<Contact> lowestFirst = RelayRoles.unlikelyFarEnds(
            network.floodfills.stream().map(Machine::contact).toList(), 12, Internet.PUBLIC);
    private final Contact farEnd = lowestFirst.getLast();

    @Test
    void noTunnelEndsInTheSubnetOfABridge() {
        Machine server = behindBridgeAt(beside(farEnd.endpoint()));
        server.becomeHiddenServer();
        App site = server.host();
        network.run(1_800_000);

        assertThat(site.paths)
                .hasSizeGreaterThan(10)
                .noneMatch(path -> path.getLast().id().equals(farEnd.id()));
    }

    @Test
    void aSourceDoesNotCallWhileARelayBesideItsBridgeMayBeAFarEnd() {
        Machine laptop = behindBridgeAt(beside(farEnd.endpoint()));
        laptop.becomeClient();

        assertThat(laptop.hostUnpublished().destination().lacksSafeRoute()).isTrue();
    }

    @Test
    void norDoesTheNextRouterOnThatMachineThoughItHasNoBridge() throws Malformed {
        Machine laptop = behindBridgeAt(beside(farEnd.endpoint()));
        laptop.becomeClient();
        laptop.hostUnpublished();
        byte[] witnesses = laptop.router().savedWitnesses();
        laptop.carrier = Carrier.UDP;
        laptop.becomeClient();
        laptop.router().restoreWitnesses(witnesses);

        assertThat(laptop.hostUnpublished().destination().lacksSafeRoute()).isTrue();
    }

    /** Half of all addresses have the position of a far end here, and no call could be made through bridges at those. */
    @Test
    void aBridgeWithNoRelayBesideItPreventsNoCall() throws Refused {
        App host = network.floodfills.getLast().host();
        for (int visit = 0; visit < 8; visit++) {
            Machine laptop = behindBridgeAt(beside(network.newSubnet()));
            laptop.becomeClient();
            App source = laptop.hostUnpublished();

            assertThat(source.destination().lacksSafeRoute()).isFalse();
            source.tell(host, new byte[100]);
            network.evict(laptop.endpoint);
        }
    }

    private Machine behindBridgeAt(Endpoint bridge) {
        Machine machine = network.join(network.bootstrap());
        machine.carrier = new Carrier() {
            @Override
            public List<Endpoint> bridges() {
                return List.of(bridge);
            }
        };
        return machine;
    }

    private static Endpoint beside(Endpoint relay) {
        return new Endpoint(relay.high(), relay.low() + 1, 0);
    }
}
