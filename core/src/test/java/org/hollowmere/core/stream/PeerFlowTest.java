package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.schedule.PeerFlow;
import org.hollowmere.core.stream.schedule.PeerKey;
import org.junit.jupiter.api.Test;

/** How long what is known of a peer lasts, and whom it is known of. */
class PeerFlowTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @Test
    void aRestartedClientsAnswerDoesNotWaitBehindThoseForItsEarlierRun() {
        for (int i = 0; i < 4; i++) alice.app().send(alice.app().connect(bob.address), 100);
        world.run(5_000);
        alice.restart();
        for (Stream old : bob.app().accepted) bob.app().sendWhenThereIsRoom(old, 300_000);
        alice.app().send(alice.app().connect(bob.address), 100);
        world.run(5_000);

        bob.app().sendWhenThereIsRoom(bob.app().accepted.getLast(), 100_000);
        world.run(5_000);

        assertThat(world.ledger.letters)
                .filteredOn(letter -> letter.size == 100_000)
                .singleElement()
                .matches(letter -> letter.delivered);
    }

    @Test
    void aTransferKeepsItsLimitsHoweverLongItLasts() {
        PeerFlow flow = startLongTransfer();

        world.run(70_000);

        assertThat(flowToBob()).isSameAs(flow).matches(PeerFlow::isBusy);
    }

    @Test
    void andHoweverManyOtherPeersThereAre() {
        PeerFlow flow = startLongTransfer();

        for (int i = 0; i < 2_000; i++) alice.streams().scheduler().flows().to(PeerKey.ofIncarnation(bob.address, i));

        assertThat(flowToBob()).isSameAs(flow);
    }

    @Test
    void anIdleFlowIsForgotten() {
        alice.app().send(alice.app().connect(bob.address), 100);
        world.run(5_000);
        PeerFlow flow = flowToBob();

        world.run(70_000);
        alice.turn(() -> {});

        assertThat(alice.streams().scheduler().flows().isAnyHeld()).isFalse();
        assertThat(flowToBob()).isNotSameAs(flow);
    }

    private PeerFlow startLongTransfer() {
        bob.gatewayDatagrams = 20;
        Stream stream = alice.app().connect(bob.address);
        for (int i = 0; i < 60; i++) alice.app().sendWhenThereIsRoom(stream, 100_000);
        world.run(10_000);
        return flowToBob();
    }

    private PeerFlow flowToBob() {
        return alice.streams().scheduler().flows().to(PeerKey.of(bob.address));
    }
}
