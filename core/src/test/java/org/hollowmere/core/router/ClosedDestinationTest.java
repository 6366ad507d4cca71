package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ClosedDestinationTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 16);
    private final Machine home = network.relays.getFirst();

    /** Builds that meet a dead hop end while the pool lingers, and ask for more relays. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsLeftOfThoseThatCloseWhileRelaysDie(boolean published) {
        var closed = new ArrayList<WeakReference<Destination>>();
        List<Machine> others = network.relays.subList(1, network.relays.size());
        for (int i = 0; i < 60; i++) {
            if (i % 5 == 0) network.cutOff.add(others.get(i / 5).endpoint);
            closed.add(openAndClose(published, 100 + 50 * (i % 20)));
        }
        home.open(Seed.generate(network.random)); // The machine keeps the last application.
        network.run(HostedDestination.LINGER_MILLIS + 1_000);

        System.gc();

        assertThat(closed).allMatch(destination -> destination.refersTo(null));
    }

    private WeakReference<Destination> openAndClose(boolean published, long afterMillis) {
        Destination destination =
                home.open(Seed.generate(network.random), published).destination();
        network.run(afterMillis);
        destination.close();
        return new WeakReference<>(destination);
    }
}
