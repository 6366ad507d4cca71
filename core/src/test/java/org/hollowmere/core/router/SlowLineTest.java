package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A router whose own line adds seconds to every round trip, as a full modem does. */
@Tag("slow")
class SlowLineTest {
    private final VirtualNetwork network = new VirtualNetwork(6, 12);
    private final Machine machine = network.relays.getFirst();

    @Test
    void aRelayIsReachedAfterARestart() throws Refused {
        assertReachedAfterRestart(2_200);
    }

    @Test
    void soIsAnUnlistedServer() throws Refused {
        machine.becomeHiddenServer();
        assertReachedAfterRestart(2_200);
    }

    @Test
    void alsoIfARoundTripTakesOverThreeSeconds() throws Refused {
        assertReachedAfterRestart(3_200);
    }

    @Test
    void soIsAnUnlistedServerOnSuchALine() throws Refused {
        machine.becomeHiddenServer();
        assertReachedAfterRestart(3_200);
    }

    @Test
    void orOverFour() throws Refused {
        assertReachedAfterRestart(4_200);
    }

    @Test
    void beyondFiveItStillComesBack() throws Refused {
        assertReachedAfterRestart(6_000, 120);
    }

    /** Its links to its guards stay open, so it gives up no dial that could show the delay. */
    @Test
    void aServerGetsTheTimeAgainOnALineThatHasSlowedSinceItsStart() throws Refused {
        machine.becomeHiddenServer();
        App site = machine.host();
        App sender = network.relays.getLast().hostUnpublished();
        network.run(15_000);
        for (int delay = 200; delay <= 3_200; delay += 200, network.run(1_000))
            network.uplinkDelays.put(machine.endpoint, delay);
        network.run(8_000);
        machine.stepWallClock(1_000);

        assertReachedWithin(45, sender, site);
    }

    @ParameterizedTest
    @CsvSource({"3200, false", "5200, true", "7500, true"})
    void itsStatusSaysWhetherTheLineIsTooSlowForThat(int delayMillis, boolean tooSlow) {
        network.uplinkDelays.put(machine.endpoint, delayMillis);
        machine.restart();
        for (long millis : new long[] {15_000, 300_000}) {
            network.run(millis);

            assertThat(machine.router().status().isLineTooSlowForRestarts()).isEqualTo(tooSlow);
        }
    }

    /** The first passes on some draws, and the last on none. */
    @Test
    @ExpectedToFail("journal/bugs/round-trips-over-five-seconds.md")
    void andIfARoundTripTakesOverFiveSeconds() throws Refused {
        assertReachedAfterRestart(5_200);
        new SlowLineTest().assertReachedAfterRestart(7_800);
    }

    private void assertReachedAfterRestart(int delayMillis) throws Refused {
        assertReachedAfterRestart(delayMillis, 45);
    }

    private void assertReachedAfterRestart(int delayMillis, int seconds) throws Refused {
        App before = machine.host();
        App sender = network.relays.getLast().host();
        network.uplinkDelays.put(machine.endpoint, delayMillis);
        machine.restart();
        assertReachedWithin(seconds, sender, machine.open(before.keys));
    }

    private void assertReachedWithin(int seconds, App sender, App after) throws Refused {
        for (int second = 0; second < seconds && after.received.isEmpty(); second += 3) {
            sender.connect(after).send(new Message(new byte[1]));
            network.run(3_000);
        }
        assertThat(after.received).isNotEmpty();
    }
}
