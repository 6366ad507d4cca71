package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DuplicateKeysTest {
    private final Town town = new Town(6, 20);

    @Test
    void bothRoutersLearnThatTheKeysAreOnlineTwiceUntilOneCloses() {
        App first = town.relays.get(0).host();
        town.run(60_000);
        App second = town.relays.get(1).host(first.keys);

        town.run(45_000);
        for (int checks = 0; checks < 30; checks++) {
            assertThat(isDuplicated(first)).isTrue();
            assertThat(isDuplicated(second)).isTrue();
            town.run(10_000);
        }

        second.destination().close();
        town.run(180_000);
        assertThat(isDuplicated(first)).isFalse();
        assertThat(first.destination().isReady()).isTrue();
    }

    @Test
    void aQuickRestartIsNoDuplicate() {
        Machine machine = town.relays.getFirst();
        App app = machine.host();
        for (int restarts = 0; restarts < 5; restarts++) {
            machine.restart();
            app = machine.host(app.keys);
        }
        town.run(60_000);

        assertThat(isDuplicated(app)).isFalse();
    }

    private static boolean isDuplicated(App app) {
        return app.destination().status().duplicated();
    }
}
