package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A stranger opens streams to Bob, each from a new address, and ignores his share. Alice writes once a second. */
@Tag("slow")
class NewStreamFloodTest {
    private final FakeNetwork world = new FakeNetwork(1);

    @Test
    void thatIsSlowerThanAFullDestinationAdmitsFailsNoFirstMessage() {
        assertThat(firstMessagesBeside(40)).allMatch(letter -> letter.delivered);
    }

    @Test
    void thatIsFasterFailsNoFirstMessage() {
        assertThat(firstMessagesBeside(250)).extracting(letter -> letter.reason).containsOnlyNulls();
    }

    private List<Letter> firstMessagesBeside(int streamsPerSecond) {
        // A small heap is full after some hundreds of streams, and not thousands.
        world.plan = new MemoryPlan(32 << 20, false);
        FakeDestination bob = world.destination();
        FakeDestination alice = world.destination();
        var letters = new ArrayList<Letter>();
        for (int second = 0; second < 20; second++) {
            letters.add(alice.app().send(alice.app().connect(bob.address), 100));
            for (int i = 0; i < streamsPerSecond; i++, world.run(1_000 / streamsPerSecond)) {
                new SlowSender(world, bob).open();
            }
        }
        world.run(Stream.OUTCOME_WITHIN_MILLIS);
        return letters;
    }
}
