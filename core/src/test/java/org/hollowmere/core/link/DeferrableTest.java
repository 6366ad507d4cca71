package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Which packets may wait for their receiver's next turn. */
class DeferrableTest {
    private final Network network = new Network();
    private final Node sender = network.add();
    private final Node receiver = network.add();
    private final Link link = sender.connect(receiver);

    DeferrableTest() {
        link.hold();
        network.run(1_000);
        network.log.clear();
    }

    @Test
    void keepalivesAndTheAckOfALoneFrameMayWait() {
        link.send(Node.frame(1, 100));
        network.run(200);
        assertThat(marks(sender)).containsExactly(false);
        network.run(10_000);
        assertThat(marks(receiver)).hasSizeGreaterThan(2).containsOnly(true);
    }

    @Test
    void theFirstPacketsOnAnIdleLinkAreAcknowledgedInTheTurnsThatReadThem() {
        for (int i = 0; i < 4; i++) assertThat(millisUntilAckOf(1_000)).isLessThanOrEqualTo(network.delay + 2);
        assertThat(millisUntilAckOf(100)).as("the link is busy").isGreaterThan(network.delay + 8);
        network.run(200);
        assertThat(millisUntilAckOf(1_000)).isLessThanOrEqualTo(network.delay + 2);
    }

    @Test
    void theAckOfAShortBurstMayWait() {
        for (int i = 0; i < 4; i++) link.send(Node.frame(i, 1_000));
        network.run(200);
        assertThat(marks(receiver)).isNotEmpty().containsOnly(true);
    }

    @Test
    void anUnhurriedFrameMayWaitHalfASecondAndIsNotSentAgainMeanwhile() {
        receiver.frozen = true;
        sendUnhurried(1);
        network.run(600);
        receiver.frozen = false;
        network.run(1_000);

        assertThat(marks(sender)).containsExactly(true);
        assertThat(receiver.received).containsExactly(1);
        assertThat(link.queued()).isZero();
    }

    @Test
    void oneThatStaysUnreadIsSentAgainToWakeTheNeighbour() {
        network.drop = packet -> Deferrable.is(packet.bytes(), packet.bytes().length);
        sendUnhurried(1);

        assertThat(network.runUntil(() -> !receiver.received.isEmpty())).isLessThan(900);
        assertThat(marks(sender)).containsExactly(true, false);
    }

    @Test
    void itHoldsBackNoOtherFrameAndDelaysNoRepair() {
        link.send(Node.frame(1, 100));
        sendUnhurried(2);
        network.run(400);
        assertThat(marks(sender)).containsExactly(false);

        network.drop = _ -> true;
        sendUnhurried(3);
        network.run(10);
        link.send(Node.frame(4, 100));
        network.run(10);
        network.drop = _ -> false;
        assertThat(network.runUntil(() -> receiver.received.contains(4))).isLessThan(400);
        assertThat(receiver.received).containsExactlyInAnyOrder(1, 2, 3, 4);
    }

    @Test
    void aLinkIsTimedAndKeptOpenAsAReflectorWithoutWakingEitherEnd() {
        sender.choose(receiver);
        link.release();
        network.run(5_000);
        network.log.clear();
        network.run(100_000);

        assertThat(link.isAlive()).isTrue();
        assertThat(marks(sender)).hasSize(5).containsOnly(true);
        assertThat(marks(receiver)).hasSize(5).containsOnly(true);
    }

    @Test
    void theAnswerToAPingMayNot() {
        ((LinkEnd) link).ping();
        network.run(200);
        assertThat(marks(receiver)).containsExactly(false);
    }

    @Test
    void norMayAnAckThatOpensAWindow() {
        for (int i = 0; i < 8; i++) link.send(Node.frame(i, 1_000));
        network.run(200);
        assertThat(marks(receiver)).isNotEmpty().containsOnly(false);
    }

    @Test
    void norMayAnAckThatShowsALoss() {
        network.drop = _ -> true;
        link.send(Node.frame(1, 100));
        network.run(2);
        network.drop = _ -> false;
        link.send(Node.frame(2, 100));
        network.run(100);
        assertThat(marks(receiver)).containsExactly(false);
    }

    private void sendUnhurried(int number) {
        link.sendUnhurried(Node.frame(number, 100), Link.Priority.EXPEDITED, null);
    }

    private long millisUntilAckOf(int size) {
        network.log.clear();
        link.send(Node.frame(1, size));
        return network.runUntil(() -> !network.sentBy(receiver).isEmpty());
    }

    private List<Boolean> marks(Node from) {
        return network.sentBy(from).stream()
                .map(packet -> Deferrable.is(packet.bytes(), packet.bytes().length))
                .toList();
    }
}
