package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Resolver;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The whole network's time is set back, as by a time server that all its machines share. */
@Tag("slow")
class ClocksGoBackTest {
    private static final long HOUR = 3_600_000;

    private final VirtualNetwork network = new VirtualNetwork(4, 12);
    private final List<String> answers = new ArrayList<>();
    private final Resolver.Answer answer = new Resolver.Answer() {
        @Override
        public void onFound(LeaseSet leaseSet) {
            answers.add("found");
        }

        @Override
        public void onFailed(Reason reason) {
            answers.add(reason.code());
        }
    };

    @Test
    void addressesThatStayOnlineAreFoundAgain() {
        stepEveryClock(HOUR); // So that the step back cannot cross midnight, which changes the keys.
        network.run(30_000);
        List<App> hosted = network.relays.stream().limit(6).map(Machine::host).toList();
        App reader = network.relays.getLast().hostUnpublished();
        network.run(30_000);

        stepEveryClock(-HOUR);
        network.run(30_000);
        for (int second = 30; second < 70; second++) {
            for (App app : hosted)
                reader.destination().resolve(app.destination().address(), -1, answer);
            network.run(1_000);
        }

        assertThat(answers).containsOnly("found");
    }

    private void stepEveryClock(long millis) {
        Stream.concat(network.floodfills.stream(), network.relays.stream())
                .forEach(machine -> machine.stepWallClock(millis));
    }
}
