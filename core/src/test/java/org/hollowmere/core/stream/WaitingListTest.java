package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Ledger.Letter;
import org.junit.jupiter.api.Test;

/** A destination that has used up its share of a crowded network. */
class WaitingListTest {
    private final World world = new World(1);
    private final Site alice = world.site();
    private final Site bob = world.site();

    @Test
    void aPeerThatIsAskedForAgainAndAgainGetsATurnAndOthersDoNot() {
        alice.tunnels().inDebt = true;
        int admitted = 0;
        for (int second = 0; second < 25; second++) {
            assertThat(isAdmitted(Seed.generate(world.random).address(world.crypto)))
                    .isFalse();
            if (isAdmitted(bob.address)) admitted++;
            world.run(1_000);
        }
        assertThat(admitted).isOne();
    }

    @Test
    void aStreamThatARestartEndedMayBeOpenedAgainAndSendsItsFirstMessage() {
        bob.ackMillis = -1;
        Stream old = alice.app().connect(bob.address);
        alice.app().send(old, 100);
        world.run(3_000);
        alice.tunnels().inDebt = true;
        bob.ackMillis = 1;
        bob.restart();
        for (int second = 0; second < 20 && alice.app().closedFor(old) == null; second++) world.run(1_000);
        assertThat(alice.app().closedFor(old)).isEqualTo(Reason.PEER_RESTARTED);

        alice.turn(() -> alice.app().send(alice.app().connect(bob.address), 100));
        Letter again = world.ledger.letters.getLast();
        assertThat(isAdmitted(bob.address)).as("a second one").isFalse();
        world.run(5_000);
        assertThat(again.delivered).isTrue();
    }

    private boolean isAdmitted(Address peer) {
        alice.turn(() -> {});
        try {
            alice.streams().connect(peer);
            return true;
        } catch (Refused _) {
            return false;
        }
    }
}
