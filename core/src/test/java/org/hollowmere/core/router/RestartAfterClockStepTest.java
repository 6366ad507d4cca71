package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every clock goes back by an hour, which leaves an address's versions that far ahead. */
@Tag("slow")
class RestartAfterClockStepTest {
    private static final long HOUR = 3_600_000;

    private final VirtualNetwork network = new VirtualNetwork(8, 12);
    private final Machine home = network.relays.getFirst();

    @ParameterizedTest
    @ValueSource(longs = {0, 15_000, 40_000, 70_000})
    void aDestinationIsReadyInTimeThoughEveryClockHasGoneBack(long restartAfter) throws Refused {
        App owner = hostBeforeTheStep();
        network.run(restartAfter);

        home.restart();
        long restartedAt = network.now();
        App restarted = home.host(owner.keys);
        network.relays.getLast().hostUnpublished().tell(restarted, new byte[100]);

        assertThat(network.now() - restartedAt).isLessThan(45_000);
        assertThat(restarted.announced)
                .isNotEmpty()
                .allMatch(version -> version > owner.leaseSet().version());
    }

    @Test
    void aVersionThatIsFarAheadOfTheClockIsAnnounced() {
        App owner = hostBeforeTheStep();
        owner.announced.clear();
        network.run(600_000); // Its tunnels are replaced meanwhile.

        assertThat(owner.announced).isNotEmpty().isSorted();
    }

    /** Floodfills have forgotten the old record by then, so the new run's versions are the lower. */
    @Test
    void anOpenStreamLearnsOfARestartAfterALongerStop() throws Refused {
        App owner = hostBeforeTheStep();
        network.run(30_000);
        App sender = network.relays.getLast().hostUnpublished();
        Stream stream = sender.connect(owner);
        stream.send(new Message(new byte[100]));
        network.runUntil(() -> !sender.deliveredAt.isEmpty());
        home.restart();
        network.run(65_000);

        App restarted = home.host(owner.keys);
        assertThat(restarted.leaseSet().version()).isLessThan(owner.leaseSet().version());
        stream.send(new Message(new byte[100]));
        network.run(20_000);

        assertThat(restarted.received.size() + sender.failures.size()).isOne();
    }

    /** Were each to answer the other at once, they would publish several versions a second for an hour. */
    @Test
    void twoRoutersWithTheSameKeysDoNotRace() {
        App owner = hostBeforeTheStep();
        network.run(30_000);
        App duplicate = network.relays.getLast().open(owner.keys);
        network.run(120_000);

        assertThat(duplicate.published).hasSizeLessThan(60);
        assertThat(owner.destination().status().duplicated()).isTrue();
        assertThat(duplicate.destination().status().duplicated()).isTrue();
    }

    private App hostBeforeTheStep() {
        stepEveryClock(HOUR); // So that the step back cannot cross midnight, which changes the keys.
        network.run(30_000);
        App owner = home.host();
        network.run(90_000);
        stepEveryClock(-HOUR);
        return owner;
    }

    private void stepEveryClock(long millis) {
        network.floodfills.forEach(machine -> machine.stepWallClock(millis));
        network.relays.forEach(machine -> machine.stepWallClock(millis));
    }
}
