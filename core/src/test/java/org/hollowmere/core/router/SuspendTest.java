package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sender's router is suspended while messages are in flight, or all are at once, as when they share a laptop. */
@Tag("slow")
class SuspendTest {
    private static final int IN_FLIGHT = 20;

    private final VirtualNetwork network = new VirtualNetwork(4, 16);
    private final Machine laptop = network.relays.getFirst();
    private final App sender = laptop.host();
    private final App receiver = network.relays.getLast().host();

    @ParameterizedTest
    @ValueSource(longs = {1_000, 10_000, 30_000})
    void aShortSuspendOnlyDelaysMessages(long millis) throws Refused {
        sendAndSuspend(millis);
        network.runUntil(() -> outcomes() == IN_FLIGHT);

        assertThat(sender.failures).isEmpty();
        assertThat(receiver.received).hasSize(IN_FLIGHT);
        assertReceivedInOrder();
    }

    @ParameterizedTest
    @ValueSource(longs = {58_000, 900_000, 28_800_000})
    void aLongSuspendFailsWhatWasWaitingAndNothingElse(long millis) throws Refused {
        sendAndSuspend(millis);
        int receivedBefore = receiver.received.size();
        long wokeAt = network.now();
        network.runUntil(() -> outcomes() == IN_FLIGHT);

        assertThat(network.now() - wokeAt).isLessThan(5_000);
        assertThat(sender.failures).isNotEmpty();
        assertThat(sender.deliveredAt).hasSizeLessThanOrEqualTo(receivedBefore);
        assertReceivedInOrder();

        sender.tell(receiver, new byte[] {(byte) receivedBefore});
        assertThat(network.now() - wokeAt).isLessThan(45_000);
        network.run(60_000);
        assertThat(receiver.received).as("nothing is handed over late").hasSize(receivedBefore + 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {30_000, 64_000})
    void aSuspendCountsTowardsTheOutcomeWithoutANetworkToo(long millis) throws Refused {
        Stream stream = sender.connect(receiver);
        network.cutOff.add(laptop.endpoint);
        stream.send(new Message(new byte[1]));
        long acceptedAt = network.now();
        laptop.suspend(millis);
        network.runUntil(() -> outcomes() == 1);
        assertThat(network.now() - acceptedAt).isLessThan(Math.max(60_000, millis + 3_000));
    }

    @Test
    void aMessageAcceptedWithoutTheTimeIsNotSentAfterASecondSuspend() throws Refused {
        Stream stream = sender.connect(receiver);
        network.cutOff.add(laptop.endpoint);
        laptop.suspend(2_000);
        network.run(100);
        stream.send(new Message(new byte[1]));
        laptop.suspend(64_000);
        network.cutOff.clear();
        network.run(60_000);
        assertThat(receiver.received).isEmpty();
        assertThat(sender.failures).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {70_000, 90_000_000})
    void aStepOfTheWallClockIsNotTakenForOne(long millis) throws Refused {
        Stream stream = sender.connect(receiver);
        for (int seq = 0; seq < IN_FLIGHT; seq++) {
            network.run(100);
            stream.send(new Message(new byte[] {(byte) seq}));
            if (seq % 8 == 3) laptop.stepWallClock(millis);
        }
        network.runUntil(() -> outcomes() == IN_FLIGHT);
        assertThat(sender.failures).isEmpty();
    }

    /** Leaves messages at every stage: confirmed, handed over, inside a tunnel, and just accepted. */
    private void sendAndSuspend(long millis) throws Refused {
        Stream stream = sender.connect(receiver);
        for (int seq = 0; seq < IN_FLIGHT; seq++) {
            network.run(100);
            stream.send(new Message(new byte[] {(byte) seq}));
        }
        network.suspend(millis);
    }

    private int outcomes() {
        return sender.deliveredAt.size() + sender.failures.size();
    }

    private void assertReceivedInOrder() {
        for (int seq = 0; seq < receiver.received.size(); seq++) {
            assertThat(receiver.received.get(seq)).containsExactly(seq);
        }
    }
}
