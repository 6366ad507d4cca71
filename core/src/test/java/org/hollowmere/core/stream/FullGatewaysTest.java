package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hundred senders converse with Bob, whose two gateways cannot carry them. */
@Tag("slow")
class FullGatewaysTest {
    private static final int MESSAGES = 15;

    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination bob = world.destination();
    private final List<FakeDestination> senders =
            IntStream.range(0, 100).mapToObj(_ -> world.destination()).toList();

    @ParameterizedTest
    @ValueSource(ints = {10, 30})
    void whatCannotBeCarriedIsRefusedAndDoesNotTimeOut(int datagramsPerGateway) {
        bob.gatewayDatagrams = datagramsPerGateway;
        for (int i = 0; i < 5 * 90; i++, world.run(200)) {
            FakeDestination sender = senders.get(i % senders.size());
            converse(sender, sender.app().connect(bob.address), MESSAGES);
        }
        world.run(120_000);
        assertFewTimedOut();
        assertThat(world.ledger.delivered()).as("delivered").isGreaterThan(60L * datagramsPerGateway);
    }

    @Test
    void norDoesItWhenTheStreamsAreAlreadyOpen() {
        List<Stream> streams = senders.stream()
                .map(sender -> sender.app().connect(bob.address))
                .toList();
        for (int i = 0; i < senders.size(); i++) senders.get(i).app().send(streams.get(i), 100);
        world.run(10_000);

        bob.gatewayDatagrams = 5;
        for (int i = 0; i < senders.size(); i++) converse(senders.get(i), streams.get(i), MESSAGES);
        world.run(200_000);
        assertFewTimedOut();
    }

    /** Each application has a backlog on five streams, and sends all that they accept. */
    @Test
    void norWhenBacklogsWaitForRoom() {
        bob.gatewayDatagrams = 20;
        for (int i = 0; i < 5 * senders.size(); i++, world.run(100)) {
            FakeDestination sender = senders.get(i % senders.size());
            Stream stream = sender.app().connect(bob.address);
            sender.app().onRoom = roomy -> {
                for (int left = MESSAGES; left > 0 && sender.app().trySend(roomy, 1_000); ) left--;
            };
            sender.turn(() -> sender.app().trySend(stream, 1_000));
            world.after(3_000, () -> sender.turn(() -> sender.app().onRoom.accept(stream)));
        }
        world.run(120_000);
        assertFewTimedOut();
    }

    @Test
    void oneGatewayThatAlwaysSaysBusyFailsNoFirstContact() {
        world.loss = 0.05;
        bob.tunnels().ins.getFirst().saysBusy = true;
        for (FakeDestination sender : senders) sender.app().send(sender.app().connect(bob.address), 100);
        world.run(60_000);

        assertThat(world.ledger.letters).extracting(letter -> letter.reason).containsOnlyNulls();
    }

    @Test
    void norOneToAPeerWhoseOtherGatewayIsBeingReplaced() {
        bob.tunnels().ins.getFirst().saysBusy = true;
        FakeTunnels.In other = bob.tunnels().ins.getLast();
        other.dead = true;
        world.after(12_000, () -> bob.tunnels().replace(other));
        for (FakeDestination sender : senders) sender.app().send(sender.app().connect(bob.address), 100);
        world.run(60_000);

        assertThat(world.ledger.letters).extracting(letter -> letter.reason).containsOnlyNulls();
    }

    /** Bob's application takes 10 s to acknowledge. Each of five streams offers a message every second. */
    @Test
    void norDoesItHoldBackWhatIsSentToASlowApplication() {
        bob.ackMillis = 10_000;
        FakeDestination sender = senders.getFirst();
        List<Stream> streams = Collections.nCopies(5, bob.address).stream()
                .map(sender.app()::connect)
                .toList();
        for (int second = 0; second < 90; second++, world.run(1_000)) {
            // A relay can also choose when to lie.
            bob.tunnels().ins.getFirst().saysBusy = second % 15 == 5;
            for (Stream stream : streams) sender.turn(() -> sender.app().trySend(stream, 500));
        }
        world.run(20_000);

        assertThat(world.ledger.delivered()).isGreaterThan(5 * 90 * 8 / 10);
    }

    private void assertFewTimedOut() {
        long timedOut = world.ledger.letters.stream()
                .filter(letter -> letter.reason == Reason.TIMEOUT)
                .count();
        assertThat(timedOut).isLessThan(world.ledger.letters.size() / 20);
    }

    private void converse(FakeDestination sender, Stream stream, int left) {
        if (left == 0 || sender.app().closedFor(stream) != null) return;
        sender.turn(() -> {
            boolean sent = sender.app().trySend(stream, world.random.nextInt(100, 2_000));
            world.after(750, () -> converse(sender, stream, sent ? left - 1 : left));
        });
    }
}
