package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Half of a network may be up and hold only a few of its eight relays, since routers behind NAT relay nothing. */
@Tag("slow")
class FewRelaysTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 0);

    @ParameterizedTest
    @CsvSource({"4, 0", "4, 1", "4, 2", "4, 3", "5, 0", "5, 1", "5, 2", "5, 3", "5, 4"})
    void aRestartedDestinationIsReachedInTime(int left, int restarted) throws Refused {
        List<Machine> survivors = network.floodfills.subList(0, left);
        Machine home = survivors.get(restarted);
        Seed keys = home.host().keys;
        App sender = survivors.get((restarted + 1) % left).host();
        killAllBut(left);

        home.restart();
        long restartedAt = network.now();
        App receiver = home.open(keys);
        network.runUntil(receiver.destination()::isReady);
        sender.tell(receiver, new byte[100]);

        assertThat(network.now() - restartedAt).isLessThan(45_000);
    }

    /** A tunnel has three hops, and none may be its owner, which knows both ends. */
    @Test
    void aRelayThatHasOnlyTwoOthersIsNotReadyAndSaysWhy() {
        Machine home = network.floodfills.getFirst();
        App app = home.host();
        killAllBut(3);
        network.run(120_000);

        assertThat(app.destination().isReady()).isFalse();
        assertThat(home.router().status().awaited()).isEqualTo(Awaited.RELAYS);
    }

    @Test
    @ExpectedToFail("A9: no tunnel can be built with only two other relays")
    void aDestinationIsReachedThoughOnlyThreeRelaysAreLeft() throws Refused {
        aRestartedDestinationIsReachedInTime(3, 0);
    }

    @Test
    @ExpectedToFail("A9: the only other relay would see both the router and the lease")
    void aDestinationIsReachedThoughOnlyTwoRelaysAreLeft() throws Refused {
        aRestartedDestinationIsReachedInTime(2, 0);
    }

    private void killAllBut(int left) {
        network.floodfills.stream().skip(left).forEach(machine -> network.evict(machine.endpoint));
    }
}
