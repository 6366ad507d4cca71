package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bob answers on a stream that Alice opened and left quiet. He cannot look her up, so he needs her to send her leases. */
class QuietStreamTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @ParameterizedTest
    @ValueSource(ints = {100, 110, 120, 130, 140, 150})
    void anAnswerArrivesSoonAfterAnOutageInWhichBothLostTheirTunnels(int seconds) {
        converse();
        bob.tunnels().ins.forEach(in -> in.dead = true);
        loseInboundTunnels(alice);
        world.run(seconds * 1_000L);
        loseInboundTunnels(bob);

        assertThat(answerWithin(20_000).delivered).isTrue();
    }

    @Test
    void aLeaseThatHeIgnoredIsUsedOnceItsGatewayHasLostAGuardsRole() {
        loseTheOnlyLeaseThatHeHeeds();
        bob.tunnels().takenForGuards.clear();

        assertThat(answerWithin(20_000).delivered).isTrue();
    }

    @Test
    void aLeaseIsNotUsedWhileItsGatewayHasAGuardsRole() {
        loseTheOnlyLeaseThatHeHeeds();
        answerWithin(60_000);

        assertThat(world.sentBy(bob, 0))
                .isNotEmpty()
                .noneMatch(datagram -> bob.tunnels().takenForGuards.contains(datagram.gateway()));
    }

    /** His roles move while his line is down. She could then tell from his answers whether that gateway is his guard. */
    @Test
    void norIfItsGatewayLackedThatRoleOnlyDuringHisOutage() {
        RouterId guard = alice.tunnels().ins.getFirst().hops.getLast();
        loseTheOnlyLeaseThatHeHeeds();
        bob.mute = true;
        bob.tunnels().takenForGuards.remove(guard);
        answerWithin(8_000);
        bob.tunnels().takenForGuards.add(guard);
        bob.mute = false;
        long healedAt = world.now();
        world.run(30_000);

        assertThat(world.sentBy(bob, healedAt))
                .isNotEmpty()
                .noneMatch(datagram -> datagram.gateway().equals(guard));
    }

    @Test
    void anAnswerArrivesWhileTheTwoDisagreeAboutOneGatewaysRole() {
        loseTheOnlyLeaseThatHeHeeds();

        assertThat(answerWithin(60_000).delivered).isTrue();
    }

    private void converse() {
        alice.published = false;
        alice.app().send(alice.app().connect(bob.address), 100);
        world.run(30_000);
    }

    private void loseTheOnlyLeaseThatHeHeeds() {
        bob.tunnels().takenForGuards.add(alice.tunnels().ins.getFirst().hops.getLast());
        converse();
        lose(alice, alice.tunnels().ins.getLast());
    }

    private Letter answerWithin(long millis) {
        Letter answer = bob.app().send(bob.app().accepted.getFirst(), 100);
        world.run(millis);
        return answer;
    }

    private static void loseInboundTunnels(FakeDestination owner) {
        for (FakeTunnels.In tunnel : List.copyOf(owner.tunnels().ins)) lose(owner, tunnel);
    }

    private static void lose(FakeDestination owner, FakeTunnels.In tunnel) {
        tunnel.dead = true;
        owner.tunnels().replace(tunnel);
    }
}
