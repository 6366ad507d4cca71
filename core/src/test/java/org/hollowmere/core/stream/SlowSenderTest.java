package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.stream.wire.Fragment;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Messages that are begun and never finished, against long ones from honest senders. All times are virtual. */
@Tag("slow")
class SlowSenderTest {
    private static final int LONGEST = Message.MAX_DATA;
    private static final int ATTACK_SECONDS = 150;

    private final FakeNetwork world = new FakeNetwork(3);
    private final FakeDestination bob = world.destination();
    private final SlowSender hoarder = new SlowSender(world, bob);
    private final List<GarlicSession> hoard = new ArrayList<>();
    private int second;

    @Test
    void firstFragmentsThatAreRenewedAsTheyExpire() {
        withstand("first pieces", () -> {
            if (second % 20 == 0) beginMany();
        });
    }

    @Test
    void aFragmentASecondForEachMessage() {
        withstand("a trickle", () -> {
            if (second % 50 == 0) beginMany();
            for (GarlicSession session : hoard.subList(0, 8)) hoarder.send(session, 0, LONGEST, 1 + second);
        });
    }

    @Test
    void streamsThatAreReplacedBeforeTheyCanFallBehind() {
        withstand("fresh streams", () -> {
            hoard.forEach(hoarder::end);
            beginMany();
        });
    }

    @Test
    void allButTheLastFragment() {
        withstand("all but the last piece", () -> {
            for (int i = 0; second % 30 == 0 && i < 8; i++) {
                GarlicSession session = hoarder.open();
                for (int index = 1; index < Fragment.count(LONGEST); index++) hoarder.send(session, 0, LONGEST, index);
            }
        });
    }

    @Test
    void aSenderThatIsEvictedIsToldThatNothingWasDelivered() {
        FakeDestination slow = world.destination();
        slow.uplinkDatagrams = 10;
        Letter letter = slow.app().send(slow.app().connect(bob.address), LONGEST);
        world.run(20_000);
        slow.uplinkDatagrams = 0.2;
        world.run(10_000);
        for (int i = 0; i < 8; i++) {
            GarlicSession session = hoarder.open();
            for (int index = 1; index < Fragment.count(LONGEST); index++) hoarder.send(session, 0, LONGEST, index);
            world.run(300);
        }
        world.run(2_000);
        assertThat(letter.outcome).isEqualTo(Outcome.NOT_DELIVERED);
        assertThat(letter.reason).isEqualTo(Reason.PEER_FULL);
    }

    /** Together they need far more than there is, and the last in line may run out of time. */
    @ParameterizedTest
    @CsvSource({"30, 1, 1048576", "12, 12, 200000"})
    void anHonestCrowdTakesTurnsAndNobodyIsEvicted(int senders, int messages, int size) {
        bob.gatewayDatagrams = 1_000;
        for (FakeDestination destination :
                IntStream.range(0, senders).mapToObj(_ -> world.destination()).toList()) {
            Stream stream = destination.app().connect(bob.address);
            destination.app().onRoom = _ -> fill(destination, stream, messages, size);
            destination.turn(() -> fill(destination, stream, messages, size));
        }
        world.run(120_000);
        report("a crowd of " + senders);
        assertThat(world.ledger.letters)
                .hasSize(senders * messages)
                .allMatch(letter -> letter.delivered || letter.waited() >= 44_000);
        assertThat(world.ledger.delivered()).isGreaterThanOrEqualTo(senders * messages * 5 / 6);
    }

    private void fill(FakeDestination destination, Stream stream, int messages, int size) {
        long sent = world.ledger.letters.stream()
                .filter(letter -> letter.from.equals(destination))
                .count();
        while (sent++ < messages && destination.app().trySend(stream, size)) {}
    }

    /** Enough to claim all that a message of more than one fragment may have. */
    private void beginMany() {
        hoard.clear();
        for (int i = 0; i < 26; i++) {
            hoard.add(hoarder.open());
            hoarder.send(hoard.getLast(), 0, i < 8 ? LONGEST : 60_000, 0);
        }
    }

    private void withstand(String name, Runnable eachSecond) {
        for (; second < ATTACK_SECONDS + 50; second++) {
            eachSecond.run();
            if (second % 10 == 1 && second < ATTACK_SECONDS) {
                FakeDestination source = world.destination();
                source.app().send(source.app().connect(bob.address), second % 20 == 1 ? LONGEST : 30_000);
            }
            world.run(1_000);
        }
        report(name);
        assertThat(world.ledger.letters).allMatch(letter -> letter.delivered);
    }

    private void report(String name) {
        long[] waits =
                world.ledger.letters.stream().mapToLong(Letter::waited).sorted().toArray();
        System.out.printf(
                "%s: %d of %d delivered, median %d ms, longest %d ms%n",
                name, world.ledger.delivered(), waits.length, waits[waits.length / 2], waits[waits.length - 1]);
    }
}
