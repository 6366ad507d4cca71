package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.api.Test;

/** Many streams wait for one peer's lease set, and their failed lookups have spent the retry budget. */
class SharedLookupTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @Test
    void theyAllSendAsSoonAsThatOneDoes() {
        world.lookupTimeout = 1;
        var letters = new ArrayList<Letter>();
        for (int i = 0; i < 20; i++) {
            letters.add(alice.app().send(alice.app().connect(bob.address), 100));
            world.run(700);
        }
        world.lookupTimeout = 0;

        Letter newest = alice.app().send(alice.app().connect(bob.address), 100);
        world.run(world.lookupMillis + 4L * world.mostTunnelMillis + 100);

        assertThat(newest.delivered).isTrue();
        assertThat(letters).filteredOn(letter -> !letter.delivered).isEmpty();
    }

    @Test
    void onceOneStreamHasFoundThePeerTheOthersDoNotWaitForTheBudget() {
        world.lookupTimeout = 1;
        var letters = new ArrayList<Letter>();
        for (int i = 0; i < 20; i++) {
            letters.add(alice.app().send(alice.app().connect(bob.address), 100));
            world.run(1_000);
        }
        world.lookupTimeout = 0;
        alice.app().send(alice.app().connect(bob.address), 100);
        world.run(6_000);

        assertThat(letters).filteredOn(letter -> !letter.delivered).isEmpty();
    }
}
