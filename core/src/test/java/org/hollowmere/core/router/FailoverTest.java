package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.Tunnel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay stops answering  for a second. */
class FailoverTest {
    private final Town town = new Town(4, 24);
    private final Machine home = town.relays.getFirst();
    private final App alice = home.host();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aStalledTunnelIsAvoidedAtOnceAndKeptIfItRecovers(int hop) {
        Tunnel.Outbound tunnel = alice.tunnels().outbound().getFirst();
        Contact relay = pathOf(tunnel).get(hop);
        town.run(6_000);
        town.cutOff.add(relay.endpoint());
        tunnel.suspect();
        town.run(1_000);
        assertThat(tunnel.isStalled()).isTrue();
        assertThat(alice.tunnels().outbound().getFirst()).isNotSameAs(tunnel);

        town.cutOff.clear();
        town.run(3_000);
        assertThat(tunnel.isStalled()).isFalse();
        assertThat(tunnel.isInService()).isTrue();
    }

    private List<Contact> pathOf(Tunnel.Outbound tunnel) {
        return alice.paths.stream()
                .filter(path -> tunnel.hasGuard(path.get(0))
                        && tunnel.hasInnerHop(path.get(1))
                        && tunnel.endpoint().id().equals(path.get(2).id()))
                .findFirst()
                .orElseThrow();
    }
}
