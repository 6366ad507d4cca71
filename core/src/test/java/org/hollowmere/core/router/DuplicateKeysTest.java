package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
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

    /** A floodfill tells neither of two equal versions that it is superseded, so both would forget the other. */
    @Test
    void routersThatOutrankEachOtherDoNotEndInATie() {
        var pairs = new ArrayList<List<App>>();
        for (int i = 0; i < 10; i++) {
            App first = network.relays.get(i).host();
            network.run(2_000);
            pairs.add(List.of(first, network.relays.get(i + 10).host(first.keys)));
        }
        network.run(300_000);

        assertThat(pairs).allMatch(pair -> isDuplicated(pair.getFirst()) && isDuplicated(pair.getLast()));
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
