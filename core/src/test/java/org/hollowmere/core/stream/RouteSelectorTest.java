package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.stream.FakeNetwork.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where datagrams go, and how many. Every time here is virtual, and every tunnel takes 200 ms. */
class RouteSelectorTest {
    private static final long ROUND_TRIP = 800;

    private final FakeNetwork world = evenWorld();
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();
    private final Stream stream = alice.app().connect(bob.address);

    @Test
    void aFirstContactAndItsReceiptTakeTwoDisjointRoutesAndOneRoundTrip() {
        alice.tunnels().outs.getFirst().dead = true;
        bob.tunnels().outs.getFirst().dead = true;
        Letter letter = send(900);
        assertThat(letter.waited()).isLessThan(world.lookupMillis + ROUND_TRIP + 20);
        assertThat(world.sentBy(bob, 0)).hasSize(2);
        long since = world.now();
        assertThat(send(900).waited()).as("both remember what worked").isLessThan(ROUND_TRIP + 20);
        assertThat(world.sentBy(alice, since)).hasSize(1);
    }

    @Test
    void aFirstContactIsNotCopiedAfterAMinuteWithoutFailuresAndIsAgainAfterOne() {
        world.run(61_000);
        send(100);
        assertThat(world.sentBy(alice, 0).stream().map(Wire::tunnel).distinct()).hasSize(1);

        alice.tunnels().outs.forEach(out -> out.dead = true);
        alice.app().send(stream, 100);
        world.run(2_000);
        alice.tunnels().outs.forEach(out -> out.dead = false);
        world.run(10_000);
        long since = world.now();
        alice.app().send(alice.app().connect(bob.address), 100);
        world.run(4_000);
        assertThat(world.sentBy(alice, since).stream().map(Wire::tunnel).distinct())
                .hasSize(2);
    }

    @Test
    void aLaterMessageCostsOneDatagramEachWayAndSoDoesClosing() {
        send(100);
        long since = world.now();
        send(900);
        alice.app().call(stream::close);
        world.run(100_000);
        assertThat(world.sentBy(alice, since)).hasSize(2);
        assertThat(world.sentBy(bob, since)).hasSize(2);
        assertThat(world.wire).allMatch(datagram -> datagram.length() % 128 == 0 || datagram.length() == 976);
    }

    @Test
    void thirtyTwoKilobytesLeaveInOneFlight() {
        assertThat(send(32_768).waited()).isLessThan(world.lookupMillis + ROUND_TRIP + 20);
    }

    @Test
    void silenceIsAnsweredOnADisjointRouteWhicheverTunnelDied() {
        for (int victim = 0; victim < 4; victim++) {
            FakeNetwork fresh = evenWorld();
            FakeDestination sender = fresh.destination();
            FakeDestination receiver = fresh.destination();
            Stream chat = sender.app().connect(receiver.address);
            for (int i = 0; i < 2; i++) {
                sender.app().send(chat, 100);
                fresh.run(3_000);
            }
            Wire last = fresh.sentBy(victim < 2 ? sender : receiver, 0).getLast();
            FakeTunnels.Path path = victim % 2 == 0 ? last.tunnel() : inboundAt(fresh, last.gateway());
            path.dead = true;
            Letter hit = sender.app().send(chat, 100);
            fresh.run(5_000);
            Letter next = sender.app().send(chat, 100);
            fresh.run(5_000);
            assertThat(hit.waited()).isBetween(2 * ROUND_TRIP, 5 * ROUND_TRIP / 2);
            assertThat(next.waited()).isBetween(ROUND_TRIP, ROUND_TRIP + 20);
            if (victim != 1) assertThat(path.suspicions).isPositive();
        }
    }

    @Test
    void twoTriesInARowNeverGoToTheSameSilentGateway() {
        send(100);
        bob.tunnels().ins.forEach(in -> in.dead = true);
        long since = world.now();
        int lookups = alice.lookups;
        alice.app().send(stream, 100);
        world.run(30_000);
        List<Wire> tries = world.sentBy(alice, since);
        assertThat(tries).hasSizeBetween(5, 15);
        for (int i = 1; i < tries.size(); i++) {
            assertThat(tries.get(i).gateway()).isNotEqualTo(tries.get(i - 1).gateway());
        }
        assertThat(tries.stream().limit(4).map(datagram -> List.of(datagram.tunnel(), datagram.gateway())))
                .doesNotHaveDuplicates();
        assertThat(alice.lookups).isGreaterThan(lookups + 1);
    }

    @Test
    void aFailingTunnelIsLeftBeforeItsReplacementIsBuilt() {
        send(100);
        send(100);
        FakeTunnels.Path used = world.sentBy(alice, 0).getLast().tunnel();
        used.failing = true;
        long since = world.now();
        send(100);

        assertThat(world.sentBy(alice, since))
                .isNotEmpty()
                .noneMatch(datagram -> datagram.tunnel().equals(used));
    }

    @Test
    void aNackIsActedOnWithoutWaiting() {
        send(100);
        send(100);
        world.gateways.remove(inboundAt(world, world.sentBy(alice, 0).getLast().gateway()).id);
        assertThat(send(100).waited()).isBetween(ROUND_TRIP * 3 / 2, ROUND_TRIP * 3 / 2 + 20);
    }

    @Test
    void anActivePeerIsToldOfNewLeasesWithoutALookup() {
        send(100);
        for (FakeTunnels.In in : List.copyOf(bob.tunnels().ins)) {
            in.dead = true;
            bob.tunnels().replace(in);
        }
        world.run(1_000);
        assertThat(send(100).waited()).isLessThan(ROUND_TRIP + 20);
        assertThat(alice.lookups).isOne();
    }

    @Test
    void aTunnelThatHoldsTheGatewayIsNotOfferedForAnswers() {
        FakeTunnels.In clashing = alice.tunnels().ins.getFirst();
        bob.tunnels().ins.forEach(in -> clashing.hops.addFirst(in.hops.getLast()));
        assertThat(send(100).delivered).isTrue();
        assertThat(world.sentBy(bob, 0))
                .noneMatch(datagram -> datagram.gateway().equals(clashing.hops.getLast()));
    }

    @Test
    void theGuardOfOneTryIsNeverTheGatewayOfAnother() {
        alice.tunnels()
                .outs
                .getFirst()
                .hops
                .set(0, bob.tunnels().ins.getLast().hops.getLast());
        bob.mute = true;
        alice.app().send(stream, 100);
        world.run(50_000);
        List<Wire> tries = world.sentBy(alice, 0);
        assertThat(tries.stream()
                        .map(datagram -> List.of(datagram.tunnel(), datagram.gateway()))
                        .distinct())
                .hasSize(2);
        for (Wire one : tries) assertThat(tries).noneMatch(other -> one.tunnel().hasGuard(other.gateway()));
    }

    @Test
    void aGatewayMayAlsoBeOurEndpoint() {
        for (FakeTunnels.Out out : alice.tunnels().outs) {
            out.hops.set(2, bob.tunnels().ins.getFirst().hops.getLast());
        }
        bob.tunnels().ins.getLast().dead = true;
        assertThat(send(100).delivered).isTrue();
    }

    /** Roles can change under a message, so that a relay which has seen the lease becomes a guard. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewGuardThatHasSeenTheLeaseIsNotUsedForThatMessage(boolean asEndpoint) {
        bob.mute = true;
        Letter letter = alice.app().send(stream, 100);
        world.run(1_000);
        Wire first = world.sentBy(alice, 0).getFirst();
        List.copyOf(alice.tunnels().outs).forEach(alice.tunnels()::replace);
        FakeTunnels.Out barred = alice.tunnels().outs.getFirst();
        barred.hops.set(0, asEndpoint ? first.tunnel().hops.getLast() : first.gateway());
        long since = world.now() + 1;
        world.run(20_000);
        assertThat(world.sentBy(alice, since))
                .isNotEmpty()
                .noneMatch(datagram -> datagram.tunnel().equals(barred));

        bob.mute = false;
        world.run(20_000);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void aMessageThatRulesOutEveryTunnelAsksForAnother() {
        bob.mute = true;
        alice.tunnels().outs.forEach(out -> out.dead = true);
        Letter letter = alice.app().send(stream, 100);
        world.run(1_000);
        RouterId endpoint = world.sentBy(alice, 0).getFirst().tunnel().hops.getLast();
        List.copyOf(alice.tunnels().outs).forEach(alice.tunnels()::replace);
        alice.tunnels().outs.forEach(out -> out.hops.set(0, endpoint));
        bob.mute = false;
        world.run(10_000);

        assertThat(letter.delivered).isTrue();
    }

    private Letter send(int size) {
        Letter letter = alice.app().send(stream, size);
        world.run(4_000);
        assertThat(letter.delivered).isTrue();
        return letter;
    }

    private static FakeTunnels.In inboundAt(FakeNetwork world, RouterId gateway) {
        return world.gateways.values().stream()
                .filter(in -> in.hops.getLast().equals(gateway))
                .findFirst()
                .orElseThrow();
    }

    private static FakeNetwork evenWorld() {
        var world = new FakeNetwork(2);
        world.leastTunnelMillis = 200;
        world.mostTunnelMillis = 200;
        world.jitterMillis = 0;
        return world;
    }
}
