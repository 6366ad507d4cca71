package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.link.Carrier;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Test;

/**
 * A client with only IPv6 once joined through cards that named IPv6 addresses, learned of relays that were listed by
 * IPv4, and called itself ready, although it could reach no guard.
 */
class NoRouteTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 0);
    private final Set<Endpoint> unrouted = new HashSet<>();
    private final List<Contact> lowerHalf = RelayRoles.unlikelyFarEnds(
            network.floodfills.stream().map(Machine::contact).toList(), 6, Internet.PUBLIC);

    @Test
    void aRouterThatKnowsTheNetworkButCanReachNoGuardIsNotReady() {
        lowerHalf.forEach(relay -> unrouted.add(relay.endpoint()));
        Machine client = client();
        network.run(20_000);

        assertThat(client.router().status().knownRelays()).isEqualTo(12);
        assertThat(client.router().status().awaited()).isEqualTo(Awaited.ROUTE);

        unrouted.clear();
        assertThat(client.router().status().ready()).isTrue();
    }

    @Test
    void oneWithNoRouteToAnyCardSaysSoAndDoesNotBlameThem() {
        network.floodfills.forEach(relay -> unrouted.add(relay.endpoint));

        assertThat(client().router().status().awaited()).isEqualTo(Awaited.ROUTE);
    }

    @Test
    void guardsAreDrawnAmongTheRelaysThatItCanReach() throws Refused {
        lowerHalf.subList(0, 2).forEach(relay -> unrouted.add(relay.endpoint()));
        App host = network.floodfills.getLast().host();
        Machine client = client();
        client.hostUnpublished().tell(host, new byte[100]);

        assertThat(client.guards()).isNotEmpty().noneMatch(guard -> unrouted.contains(guard.endpoint()));
    }

    private Machine client() {
        Machine client = network.join(network.bootstrap());
        client.carrier = new Carrier() {
            @Override
            public boolean hasRouteTo(Endpoint relay) {
                return !unrouted.contains(relay);
            }
        };
        client.becomePersonalRouter();
        return client;
    }
}
