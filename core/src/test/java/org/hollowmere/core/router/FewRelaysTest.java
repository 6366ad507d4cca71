package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.hollowmere.core.tunnel.relay.RelayInstruments;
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
    @CsvSource({"3, 0", "3, 1", "3, 2", "4, 0", "4, 1", "4, 2", "4, 3", "5, 0", "5, 1", "5, 2", "5, 3", "5, 4"})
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

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
    void eachOfThreeRelaysReachesEachOther(int from, int to) throws Refused {
        killAllBut(3);
        network.run(60_000);

        App sender = network.floodfills.get(from).host();
        assertThat(sender.tell(network.floodfills.get(to).host(), new byte[100]))
                .isLessThan(5_000);
    }

    /** The other two drop its old key at different times, and no third can settle that. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1_000, 2_000, 3_000, 4_000, 6_000, 8_000})
    void oneOfThreeRelaysComesBackWithAnEmptyDisk(long downFor) {
        killAllBut(3);
        network.run(60_000);
        Machine old = network.floodfills.get(1);
        network.evict(old.endpoint);
        network.run(downFor);

        App app = old.wipe().open(Seed.generate(network.random));
        network.run(40_000);

        assertThat(app.destination().isReady()).isTrue();
    }

    @Test
    void amongThreeRelaysNoGuardIsShownAnything() {
        List<App> apps = hostOnEachOfThree();

        Contact farEnd = apps.getFirst().paths.getLast().getLast();
        for (int i = 0; i < 3; i++) {
            App app = apps.get(i);
            assertThat(app.paths).allMatch(path -> path.getLast().id().equals(farEnd.id()));
            assertThat(app.paths).noneMatch(path -> path.getFirst().id().equals(farEnd.id()));
            assertThat(app.replicas)
                    .extracting(Contact::id)
                    .isSubsetOf(farEnd.id(), network.floodfills.get(i).contact().id());
        }
    }

    @Test
    void aTunnelThatEndsAtItsOwnerCarriesNothingToAnyOtherRouter() {
        List<App> apps = hostOnEachOfThree();

        for (int i = 0; i < 3; i++) {
            Tunnel.Outbound tunnel = apps.get(i).tunnels().outbound().getFirst();
            boolean endsAtOwner = tunnel.endpoint().endpoint().equals(network.floodfills.get(i).endpoint);
            assertThat(tunnel.hasInnerHop(network.floodfills.getLast().contact()))
                    .isEqualTo(endsAtOwner);
        }
    }

    @Test
    void shortTunnelsAreReplacedWhenAFourthRelayReturns() {
        List<App> apps = hostOnEachOfThree();

        Machine fourth = network.floodfills.get(3);
        network.settle(fourth.endpoint, fourth);
        fourth.restart();
        network.run(60_000);

        for (int i = 0; i < 3; i++) {
            Contact own = network.floodfills.get(i).contact();
            assertThat(apps.get(i).tunnels().outbound())
                    .isNotEmpty()
                    .noneMatch(tunnel -> tunnel.endpoint().id().equals(own.id()));
            assertThat(apps.get(i).paths.getLast())
                    .extracting(Contact::id)
                    .doesNotHaveDuplicates()
                    .doesNotContain(own.id());
        }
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
    void twoPeersCannotSetTheClockOfOneOfThreeRelays() {
        killAllBut(3);
        network.run(60_000);
        Machine home = network.floodfills.getFirst();
        network.floodfills.subList(1, 3).forEach(machine -> machine.stepWallClock(60_000));

        home.restart();
        App app = home.open(Seed.generate(network.random));
        network.run(60_000);

        assertThat(app.paths).isEmpty();
    }

    /** It would see both the router and the lease. */
    @Test
    void aRelayThatHasOnlyOneOtherIsNotReadyAndSaysWhy() {
        Machine home = network.floodfills.getFirst();
        App app = home.host();
        killAllBut(2);
        network.run(120_000);

        assertThat(app.destination().isReady()).isFalse();
        assertThat(home.router().status().awaited()).isEqualTo(Awaited.RELAYS);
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

    @Test
    @ExpectedToFail("A9: the only other relay would see both the router and the lease")
    void aDestinationIsReachedThoughOnlyTwoRelaysAreLeft() throws Refused {
        aRestartedDestinationIsReachedInTime(2, 0);
    }

    @Test
    @ExpectedToFail("A9: a relay builds no short tunnel while it knows of a fourth, even one that forwards nothing")
    void threeRelaysReachEachOtherThoughAFourthForwardsNothing() throws Refused {
        network.floodfills.get(3).conduct = new RelayInstruments() {
            @Override
            public void forward(Onward onward, byte[] buffer, int offset, int length) {}
        };
        killAllBut(4);
        network.run(60_000);

        long start = network.now();
        network.floodfills.get(0).host().tell(network.floodfills.get(1).host(), new byte[100]);

        assertThat(network.now() - start).isLessThan(45_000);
    }

    private List<App> hostOnEachOfThree() {
        killAllBut(3);
        network.run(60_000);
        return network.floodfills.stream().limit(3).map(Machine::host).toList();
    }

    private void killAllBut(int left) {
        network.floodfills.stream().skip(left).forEach(machine -> network.evict(machine.endpoint));
    }
}
