package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Half of a network may be up and hold only a few of its eight relays, since routers behind NAT relay nothing. */
@Tag("slow")
class FewRelaysTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 0);

    @ParameterizedTest
    @CsvSource({"4, 0", "4, 1", "4, 2", "4, 3", "5, 0", "5, 1", "5, 2", "5, 3", "5, 4"})
    void aRestartedDestinationIsReachedInTime(int left, int restarted) throws Refused {
        assertThat(failuresUntilReached(left, restarted)).isEmpty();
    }

    private List<Reason> failuresUntilReached(int left, int restarted) throws Refused {
        List<Machine> survivors = network.floodfills.subList(0, left);
        Machine home = survivors.get(restarted);
        Seed keys = home.host().keys;
        App sender = survivors.get((restarted + 1) % left).host();
        killAllBut(left);

        home.restart();
        long restartedAt = network.now();
        App receiver = home.open(keys);
        network.runUntil(receiver.destination()::isReady);
        sender.connect(receiver).send(new Message(new byte[100]));
        network.runUntil(() -> !sender.deliveredAt.isEmpty() || !sender.failures.isEmpty());

        assertThat(network.now() - restartedAt).isLessThan(45_000);
        return sender.failureReasons;
    }

    @Test
    @ExpectedToFail("journal/bugs/middle-hop-as-recipient.md")
    void aTunnelStillKeepsItsDatagramsFromItsMiddleHop() {
        App app = network.floodfills.getFirst().host();
        killAllBut(5);
        network.run(120_000);
        var tunnel = app.tunnels().outbound().getFirst();

        assertThat(network.floodfills)
                .filteredOn(relay -> tunnel.hasInnerHop(relay.contact()))
                .hasSize(2);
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

    /** It cannot tell this from a large network of which it is let hear only two. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aRelayThatHasOnlyTwoOthersBuildsNoShortTunnel(int owner) {
        Machine home = network.floodfills.get(owner);
        App app = home.host();
        killAllBut(3);
        network.run(120_000);

        assertThat(app.paths)
                .allSatisfy(path -> assertThat(path)
                        .extracting(Contact::id)
                        .doesNotHaveDuplicates()
                        .doesNotContain(home.contact().id()));
    }

    @Test
    void aRouterThatIsNoRelayNeverBuildsAShortTunnel() {
        Machine hidden = network.floodfills.getLast();
        hidden.becomeHiddenServer();
        App app = hidden.host();
        network.floodfills.subList(2, 7).forEach(machine -> network.evict(machine.endpoint));
        network.run(120_000);

        assertThat(app.destination().isReady()).isFalse();
        assertThat(app.paths).allMatch(path -> Set.copyOf(path).size() == 3);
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

    @Test
    @ExpectedToFail("A9: a router that hides where it is builds no tunnel through only two relays")
    void twoHiddenRoutersReachEachOtherThoughOnlyTwoRelaysAreLeft() throws Refused {
        List<Machine> hidden = network.floodfills.subList(6, 8);
        hidden.forEach(Machine::becomeHiddenServer);
        App sender = hidden.getFirst().host();
        Seed keys = hidden.getLast().host().keys;
        network.floodfills.subList(2, 6).forEach(machine -> network.evict(machine.endpoint));

        hidden.getLast().restart();
        long restartedAt = network.now();
        sender.tell(hidden.getLast().host(keys), new byte[100]);

        assertThat(network.now() - restartedAt).isLessThan(45_000);
    }

    private void killAllBut(int left) {
        network.floodfills.stream().skip(left).forEach(machine -> network.evict(machine.endpoint));
    }
}
