package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.stream.wire.Cloves.Ask;
import org.junit.jupiter.api.Test;

/** Bob answers each message at once and awaits no receipts, as an application on a byte stream does. */
class PatientReplyTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();
    private final Stream stream = alice.app().connect(bob.address);
    private int received;
    private boolean losesNextReply;

    PatientReplyTest() {
        bob.ackMillis = -1;
        bob.app().onMessage = this::reply;
        // A first contact is answered on two routes, so its reply is not patient.
        for (int i = 0; i < 2; i++) {
            alice.app().send(stream, 100);
            world.run(3_000);
        }
    }

    @Test
    void eachExchangeTakesTwoDatagrams() {
        long since = world.now();
        for (int i = 0; i < 10; i++) {
            alice.app().send(stream, 100);
            world.run(3_000);
            assertThat(lastReply().acknowledged).isTrue();
        }

        assertThat(world.sentBy(alice, since)).hasSize(10);
        assertThat(world.sentBy(bob, since)).hasSize(10);
    }

    @Test
    void theLastReplyGetsItsReceiptWithoutBeingSentAgain() {
        long since = world.now();
        assertThat(lastReply().delivered).isFalse();
        world.run(2 * Ask.LATER_MILLIS);

        assertThat(lastReply().delivered).isTrue();
        assertThat(world.sentBy(alice, since)).hasSize(1);
        assertThat(world.sentBy(bob, since)).isEmpty();
    }

    @Test
    void aLostReplyIsRepairedWhenTheRequestTimesOut() {
        losesNextReply = true;
        long since = world.now();
        alice.app().send(stream, 100);
        world.run(2_000);

        assertThat(world.sentBy(bob, since)).hasSizeGreaterThan(1);
        assertThat(lastReply().acknowledged).isTrue();
    }

    @Test
    void aLaterReceiptDoesNotHideItsLoss() {
        losesNextReply = true;
        alice.app().send(stream, 100);
        while (losesNextReply) world.run(1);
        Letter reply = lastReply();
        bob.ackMillis = 1;
        bob.app().onMessage = _ -> {};
        world.run(5);
        Letter next = alice.app().send(stream, 100);
        while (!next.delivered && world.now() < 60_000) world.run(1);
        world.run(5);

        assertThat(reply.acknowledged).isTrue();
    }

    @Test
    void closingDoesNotWaitForIt() {
        Stream answering = bob.app().accepted.getFirst();
        bob.app().call(answering::close);
        world.run(1_500);

        assertThat(lastReply().delivered).isTrue();
        assertThat(alice.app().closedFor(stream)).isEqualTo(Reason.STREAM_CLOSED);
    }

    /** Nobody would notice the loss of a patient answer to a patient reply. */
    @Test
    void anAnswerToItIsAwaitedAsUsual() {
        alice.ackMillis = -1;
        alice.app().onMessage = _ -> {
            alice.app().onMessage = _ -> {};
            alice.ackMillis = 1;
            stream.setAwaitingReceipts(false);
            alice.app().acknowledge(stream, 2);
            alice.app().trySend(stream, 20);
            loseWhatLeavesNow();
        };
        alice.app().send(stream, 100);
        world.run(3_000);

        assertThat(received).isEqualTo(4);
    }

    private void reply(Stream answering) {
        answering.setAwaitingReceipts(false);
        bob.app().acknowledge(answering, received++);
        bob.app().trySend(answering, 20);
        if (losesNextReply) loseWhatLeavesNow();
        losesNextReply = false;
    }

    private void loseWhatLeavesNow() {
        world.loss = 1;
        world.after(1, () -> world.loss = 0);
    }

    private Letter lastReply() {
        return world.ledger.letters.getLast();
    }
}
