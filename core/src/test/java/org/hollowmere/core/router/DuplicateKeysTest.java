package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import org.hollowmere.core.netdb.client.Publisher;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DuplicateKeysTest {
    private final VirtualNetwork network = new VirtualNetwork(6, 20);

    @Test
    void bothRoutersLearnThatTheKeysAreOnlineTwiceUntilOneCloses() {
        App first = network.relays.get(0).host();
        network.run(60_000);
        App second = network.relays.get(1).host(first.keys);

        network.run(45_000);
        for (int checks = 0; checks < 30; checks++) {
            assertThat(isDuplicated(first)).isTrue();
            assertThat(isDuplicated(second)).isTrue();
            network.run(10_000);
        }

        second.destination().close();
        network.run(180_000);
        assertThat(isDuplicated(first)).isFalse();
        assertThat(first.destination().isReady()).isTrue();
    }

    @Test
    void aQuickRestartIsNoDuplicate() {
        Machine machine = network.relays.getFirst();
        App app = machine.host();
        for (int restarts = 0; restarts < 5; restarts++) {
            machine.restart();
            app = machine.host(app.keys);
        }
        network.run(60_000);

        assertThat(isDuplicated(app)).isFalse();
    }

    /** A floodfill tells neither of two equal versions that it is superseded, so both routers would forget the other. */
    @Test
    void aRouterNeverAnswersADuplicateWithItsVersion() throws ReflectiveOperationException {
        long usual = versionAfterSeeing(0);

        assertThat(versionAfterSeeing(usual)).isEqualTo(usual + 1);
    }

    /** Each call draws the same network. */
    private static long versionAfterSeeing(long duplicates) throws ReflectiveOperationException {
        var small = new VirtualNetwork(6, 20);
        App app = small.relays.getFirst().host();
        small.run(20_000);
        Field publisher = HostedDestination.class.getDeclaredField("publisher");
        publisher.setAccessible(true);
        ((Publisher) publisher.get(app.destination())).outrankDuplicate(duplicates);
        small.run(2_000);
        return app.leaseSet().version();
    }

    private static boolean isDuplicated(App app) {
        return app.destination().status().duplicated();
    }
}
