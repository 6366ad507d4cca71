package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.Tunnel;
import org.hollowmere.core.tunnel.Tunnels;
import org.junit.jupiter.api.Test;

/** So few routers that every floodfill can be a hop of both of a destination's tunnels. */
class HamletTest {
    @Test
    void everyDestinationFindsAWayToItsHomes() {
        var town = new Town(1, 8);
        var apps = new ArrayList<App>();
        for (Machine relay : town.relays) {
            for (int i = 0; i < 8; i++) apps.add(relay.open(Seed.generate(town.random)));
        }
        town.run(45_000);
        assertThat(apps).allMatch(app -> app.destination().isReady());
    }

    /** Every relay is in use here, and often in a spare tunnel too. Hops are drawn at random, so a few tries may fail. */
    @Test
    void oneReplacementNearlyAlwaysMakesWayForARelay() {
        var town = new Town(4, 6);
        var cleared = new ArrayList<Boolean>();
        while (cleared.size() < 40) {
            Destination alone = town.relays.getFirst().host().destination();
            town.run(2_000);
            Tunnels tunnels = ((HostedDestination) alone).pool();
            for (Machine machine : town.relays) {
                Contact relay = machine.contact();
                if (!isHopOfAll(tunnels.inbound(), relay)) continue;
                tunnels.makeWayFor(relay, List.of());
                town.run(1_500);
                cleared.add(!isHopOfAll(tunnels.inbound(), relay));
                break;
            }
            alone.close();
        }
        assertThat(cleared).filteredOn(Boolean::booleanValue).hasSizeGreaterThan(33);
    }

    private static boolean isHopOfAll(List<Tunnel.Inbound> tunnels, Contact relay) {
        return tunnels.stream().allMatch(tunnel -> tunnel.hasHop(relay));
    }
}
