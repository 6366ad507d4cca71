package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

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

    private static boolean isDuplicated(App app) {
        return app.destination().status().duplicated();
    }
}
