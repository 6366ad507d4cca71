package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.api.Test;

class LateTransfersTest {
    /** In equal shares, each would need 60 s. */
    @Test
    void whenTheRateFallsTheOldestArriveAndNotAllAreLateTogether() {
        var world = new FakeNetwork(1);
        FakeDestination alice = world.destination();
        alice.uplinkDatagrams = 50;
        var letters = new ArrayList<Letter>();
        for (int i = 0; i < 6; i++, world.run(10))
            letters.add(alice.app().send(alice.app().connect(world.destination().address), 460_000));

        world.run(Stream.OUTCOME_WITHIN_MILLIS);

        assertThat(letters.subList(0, 3)).allMatch(letter -> letter.delivered);
    }
}
