package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.hollowmere.core.time.NetworkTime;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Some peers' clocks are wrong. What a router makes of that must not depend on when they answer. */
@Tag("slow")
class WrongClocksTest {
    private static final long YEAR = 365 * 86_400_000L;
    private static final int STEP_MILLIS = 5;

    @Test
    void aRouterHasTheTimeSoonAfterItsPeersClocksAreCorrected() {
        var network = new VirtualNetwork(5, 0);
        Machine restarted = network.floodfills.getFirst();
        List<Machine> wrong = network.floodfills.subList(1, 3);
        wrong.forEach(peer -> peer.stepWallClock(60_000));
        restarted.restart();
        network.run(10_000);
        wrong.forEach(peer -> peer.stepWallClock(-60_000));
        network.run(45_000);
        assertThat(hasTheTime(restarted)).isTrue();
    }

    @Test
    void soDoesOneWhoseOwnClockCannotBreakTheTie() {
        var network = new VirtualNetwork(5, 0);
        Machine restarted = network.floodfills.getFirst();
        List<Machine> wrong = network.floodfills.subList(1, 3);
        wrong.forEach(peer -> peer.stepWallClock(60_000));
        restarted.stepWallClock(-60_000);
        restarted.restart();
        network.run(10_000);
        assertThat(hasTheTime(restarted)).isFalse();
        wrong.forEach(peer -> peer.stepWallClock(-60_000));
        network.run(10_000);
        assertThat(hasTheTime(restarted)).isTrue();
    }

    @Test
    void whereSixClocksOfElevenAreRightOneOfTheSixHasTheTime() {
        var network = new VirtualNetwork(11, 0);
        Machine restarted = network.floodfills.getFirst();
        network.floodfills.subList(6, 11).forEach(peer -> peer.stepWallClock(3_600_000));
        restarted.restart();
        network.run(10_000);
        assertThat(hasTheTime(restarted)).isTrue();
        assertThat(restarted.router().status().wallClockErrorMillis()).isBetween(-1_000L, 1_000L);
    }

    @Test
    void threeLiarsOfFourteenWhoAnswerLastDoNotKeepTheTimeInDoubt() {
        var network = new VirtualNetwork(15, 0);
        Machine victim = network.floodfills.getFirst();
        List<Machine> liars = network.floodfills.subList(12, 15);
        liars.forEach(liar -> liar.stepWallClock(50_000));
        delay(network, liars, victim, 100);
        victim.restart();
        network.run(10_000);
        assertThat(millisWhile(network, () -> !hasTheTime(victim)))
                .as("milliseconds without the time")
                .isLessThan(500);
    }

    @Test
    void fiveLiarsOfFourteenWhoAnswerFirstDoNotSetTheClock() {
        var network = new VirtualNetwork(15, 0);
        Machine victim = network.floodfills.getFirst();
        network.floodfills.subList(1, 6).forEach(liar -> liar.stepWallClock(YEAR));
        delay(network, network.floodfills.subList(10, 15), victim, 100);
        victim.stepWallClock(1_000);
        BooleanSupplier misled = () -> hasTheTime(victim)
                && Math.abs(victim.router().status().wallClockErrorMillis()) > NetworkTime.MAX_ERROR_MILLIS;
        assertThat(millisWhile(network, misled))
                .as("milliseconds synchronised and a year wrong")
                .isZero();
    }

    /** They may be machines on the same host, which were paused with it and are the nearest too. */
    @Test
    void fiveOfFourteenWhoAnswerFirstDoNotConfirmATimeThatIsInDoubt() {
        var network = new VirtualNetwork(15, 0);
        Machine victim = network.floodfills.getFirst();
        victim.pause(4_000);
        network.floodfills.subList(1, 6).forEach(liar -> liar.stepWallClock(-4_000));
        delay(network, network.floodfills.subList(6, 15), victim, 100);
        victim.turn();
        victim.netDb().onGuardsClockGained();
        BooleanSupplier misled = () -> hasTheTime(victim)
                && Math.abs(victim.router().status().wallClockErrorMillis()) < NetworkTime.MAX_ERROR_MILLIS;
        assertThat(millisWhile(network, misled))
                .as("milliseconds synchronised and 4 s behind")
                .isZero();
        assertThat(hasTheTime(victim)).isTrue();
    }

    /** On a slow line, a ping that is repeated through the other card only after a while is too late to be a sample. */
    @Test
    void aCardThatPassesOnOnlyLiarsAnswersDoesNotMakeThemAMajority() {
        var network = new VirtualNetwork(15, 0);
        List<Machine> lowestFirst = network.floodfillsByPosition(); // Both cards must take its links.
        List<Machine> liars = lowestFirst.subList(0, 6);
        List<Machine> honest = lowestFirst.subList(6, 15);
        Machine card = liars.getFirst();
        Machine victim =
                network.join(List.of(card.introduction(), honest.getFirst().introduction()));
        victim.becomeClient();
        network.runUntil(() -> hasTheTime(victim));
        liars.forEach(liar -> liar.stepWallClock(60_000));
        delay(network, honest, card, YEAR);
        delay(network, network.floodfills, victim, 500);

        for (int step = 0; step < 6; step++) {
            victim.stepWallClock(step % 2 == 0 ? 1_000 : -1_000);
            network.run(6_000);
            assertThat(hasTheTime(victim)).isTrue();
            assertThat(victim.router().status().wallClockErrorMillis()).isBetween(-3_000L, 3_000L);
        }
    }

    @Test
    void peersThatAreDeadDelayTheTimeOnlyUntilTheirAnswersWouldBeTooLate() {
        var network = new VirtualNetwork(4, 56);
        Machine victim = network.floodfills.getFirst();
        network.relays.subList(0, 30).forEach(dead -> network.evict(dead.endpoint));
        victim.stepWallClock(1_000);
        network.run(3_600);
        assertThat(hasTheTime(victim)).isTrue();
    }

    private static boolean hasTheTime(Machine machine) {
        return machine.router().status().clockSynchronised();
    }

    /** Of the next five seconds. */
    private static long millisWhile(VirtualNetwork network, BooleanSupplier condition) {
        long millis = 0;
        for (long end = network.now() + 5_000; network.now() < end; ) {
            network.run(STEP_MILLIS);
            if (condition.getAsBoolean()) millis += STEP_MILLIS;
        }
        return millis;
    }

    private static void delay(VirtualNetwork network, List<Machine> senders, Machine receiver, long millis) {
        var held = new ArrayDeque<VirtualNetwork.Packet>();
        network.settle(receiver.endpoint, new VirtualNetwork.Resident() {
            @Override
            public void hear(VirtualNetwork.Packet packet) {
                if (senders.stream().anyMatch(sender -> sender.endpoint.equals(packet.from()))) held.add(packet);
                else receiver.hear(packet);
            }

            @Override
            public void turn() {
                while (!held.isEmpty() && held.element().sentAt() + millis <= network.now()) {
                    receiver.hear(held.remove());
                }
                receiver.turn();
            }
        });
    }
}
