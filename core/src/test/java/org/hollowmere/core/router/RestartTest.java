package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RestartTest {
    /** In virtual time: a few round trips, and less than the shortest pause between two rounds of questions. */
    private static final long FIRST_ROUND_MILLIS = 340;

    @Test
    void savedPeersThatAreMostlyPlainRelaysCostNoFurtherRounds() {
        var town = new Town(6, 50);
        for (Machine machine : town.relays.subList(0, 5)) {
            machine.restart();
            town.run(FIRST_ROUND_MILLIS);
            assertThat(machine.router().status().ready()).isTrue();
        }
    }
}
