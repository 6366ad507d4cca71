package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.hollowmere.core.crypto.Seed;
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
}
