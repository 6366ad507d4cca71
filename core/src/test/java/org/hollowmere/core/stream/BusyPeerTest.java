package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.api.Test;

/** New streams to a peer that cannot take them all. */
class BusyPeerTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @Test
    void itsShareGetsThroughAndTheRestAreRefusedWithinTenSecondsHavingSentNothing() {
        world.admitsSurges = true;
        bob.publishShare(PreKey.FULL_SHARE / 4);
        List<Letter> letters = firstContacts(200);
        world.run(10_000);
        List<Letter> refused =
                letters.stream().filter(letter -> !letter.delivered).toList();
        assertThat(refused)
                .hasSizeBetween(120, 180)
                .allMatch(letter -> letter.reason == Reason.PEER_FULL && letter.outcome == Outcome.NOT_DELIVERED);
        assertThat(alice.lookups).isEqualTo(letters.size() + refused.size());
        assertThat(bob.streams().count()).isEqualTo(letters.size() - refused.size());
        assertThat(world.sentBy(alice, 3_000)).isEmpty();
    }

    @Test
    void soAreThoseThatTheOnlySlotOnlineBars() {
        world.admitsSurges = true;
        bob.slot = Slot.of(3);
        bob.publishShare(PreKey.FULL_SHARE / 4);
        List<Letter> letters = firstContacts(40);
        world.run(10_000);
        assertThat(letters)
                .anyMatch(letter -> letter.delivered)
                .filteredOn(letter -> !letter.delivered)
                .isNotEmpty()
                .allMatch(letter -> letter.reason == Reason.PEER_FULL && letter.outcome == Outcome.NOT_DELIVERED);
    }

    @Test
    void streamsThatWaitGoOnceTheShareHasGrown() {
        bob.publishShare(0);
        List<Letter> letters = firstContacts(20);
        world.run(3_000);
        assertThat(world.sentBy(alice, 0)).isEmpty();
        bob.publishShare(PreKey.FULL_SHARE);
        world.run(7_000);
        assertThat(letters).allMatch(letter -> letter.delivered);
    }

    @Test
    void aStreamThatIsBarredLateStillAsksForANewerLeaseSet() {
        world.lookupMillis = 8_500;
        bob.publishShare(0);
        Letter letter = firstContacts(1).getFirst();
        world.run(8_600);
        world.lookupMillis = 500;
        bob.publishShare(PreKey.FULL_SHARE);
        world.run(5_000);
        assertThat(letter.delivered).isTrue();
        assertThat(alice.lastAskedNewerThan)
                .as("so that no cache answers with the same")
                .isPositive();
    }

    @Test
    void anOpenStreamIsNotAffected() {
        Stream stream = firstContacts(1).getFirst().stream;
        world.run(3_000);
        bob.publishShare(0);
        bob.mute = true; // So that the stream looks the lease set up again.
        Letter letter = alice.app().send(stream, 100);
        world.run(15_000);
        bob.mute = false;
        world.run(10_000);
        assertThat(alice.lookups).isGreaterThan(1);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void anOpeningThatGatewaysTurnAwayBacksOffAndStreamsToOthersDoNot() {
        bob.gatewayDatagrams = 1;
        Letter turnedAway = firstContacts(1).getFirst();
        world.run(10_000);
        long since = world.now();
        Letter other = alice.app().send(alice.app().connect(world.destination().address), 100);
        world.run(20_000);
        assertThat(other.waited()).isLessThan(2_000);
        assertThat(world.sentBy(alice, since)).hasSizeLessThan(50);
        bob.gatewayDatagrams = 1_000;
        world.run(10_000);
        assertThat(turnedAway.delivered).isTrue();
    }

    @Test
    void aPeerWithManyStreamsSoonForgetsOneWhoseEndWasLostAndKeepsAnIdleOne() {
        world.admitsSurges = true;
        world.plan = new MemoryPlan(140 << 20, false); // These streams take over three quarters of its places.
        bob.restart();
        firstContacts(1_025);
        world.run(5_000);
        List<Letter> last = firstContacts(2);
        world.run(3_000);
        int before = bob.streams().count();
        alice.mute = true;
        alice.turn(last.getFirst().stream::close);
        alice.mute = false;
        world.run(45_000);
        assertThat(bob.streams().count()).isEqualTo(before - 1);
        assertThat(alice.app().closedFor(last.getLast().stream)).isNull();
    }

    private List<Letter> firstContacts(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> alice.app().send(alice.app().connect(bob.address), 100))
                .toList();
    }
}
