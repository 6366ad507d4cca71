package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LivenessTest {
    private final Network network = new Network();
    private final Node a = network.add();
    private final Node b = network.add();

    @Test
    void aDialToNobodyFails() {
        b.frozen = true;
        Link link = a.dial(b);
        assertThat(network.runUntil(() -> !link.isAlive())).isBetween(2_000L, 2_600L);
        assertThat(a.closings).containsExactly(true);
        assertThat(a.links.count()).isZero();
    }

    @Test
    void aSecondDialToAnotherContinentIsNotRepeatedAndOneToNobodyIsSoonSuspected() {
        network.delay = 150;
        a.connect(network.add());
        long probes = a.counter("link_probes");
        a.dial(b).send(Node.frame(1, 4));
        network.run(1_000);
        assertThat(b.received).containsExactly(1);
        assertThat(a.counter("link_probes")).isEqualTo(probes);

        Node dead = network.add();
        dead.frozen = true;
        assertThat(network.runUntil(a.dial(dead)::isSuspected)).isLessThan(700);
    }

    @Test
    void aFrameToARestartedNeighbourFailsTheLinkAndTheNextDialWorks() {
        Link link = a.connect(b);
        b.restart();
        link.send(Node.frame(1, 4));
        assertThat(network.runUntil(() -> !link.isAlive())).isBetween(2_000L, 2_500L);
        assertThat(a.suspicions).containsExactly(true);
        a.dial(b).send(Node.frame(2, 4));
        network.run(100);
        assertThat(b.received).containsExactly(2);
        assertThat(a.closings).containsExactly(true);
    }

    @Test
    void aNeighbourIsSuspectedWithinFiveRoundTripsAndAStallAtEachEndKillsNothing() {
        Link link = a.connect(b);
        link.hold();
        a.uplink.stalledUntil = network.now + 900;
        b.downlink.stalledUntil = network.now + 1_800;
        b.uplink.stalledUntil = network.now + 2_700;
        link.send(Node.frame(1, 4));
        assertThat(network.runUntil(link::isSuspected)).isLessThan(10L * network.delay);
        network.run(5_000);
        assertThat(a.suspicions).containsExactly(true, false);
        assertThat(link.isAlive()).isTrue();
        assertThat(b.received).containsExactly(1);
    }

    /** The link dies so long after a keepalive has left each end. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 500, 1_500, 2_400})
    void anIdleHeldLinkIsCheapAndBothEndsNoticeItsDeath(int phaseMillis) {
        Link link = a.dial(b);
        link.hold();
        network.run(1_000);
        network.log.clear();
        network.run(300_000);
        assertThat(network.sentBy(b)).hasSizeBetween(119, 121);
        assertThat(network.sentBy(a)).hasSizeBetween(16, 18);

        network.runUntil(() -> hasJustSent(a) && hasJustSent(b));
        network.run(phaseMillis);
        network.drop = _ -> true;
        long diedAt = network.now;
        network.runUntil(link::isSuspected);
        assertThat(network.now - diedAt).isLessThan(3_900);
        assertThat(network.runUntil(() -> !link.isAlive())).isLessThan(2_000);
        assertThat(network.now - diedAt).isLessThan(4_800);
        network.runUntil(() -> b.links.count() == 0);
        assertThat(network.now - diedAt).isLessThan(25_000);
        assertThat(a.closings).containsExactly(true);
        assertThat(b.closings).containsExactly(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000, 2_000, 2_499})
    void anIdleHeldLinkOutlastsAStallAtEachEndWheneverItComes(int phaseMillis) {
        Link link = a.dial(b);
        link.hold();
        network.run(5_000);
        network.runUntil(() -> hasJustSent(b));
        network.run(phaseMillis);
        b.uplink.stalledUntil = network.now + 900;
        a.downlink.stalledUntil = network.now + 1_800;
        network.run(10_000);
        assertThat(link.isAlive()).isTrue();
    }

    @Test
    void whenABusyNeighbourDiesTheIdleOnesAreCheckedAtOnce() {
        Node c = network.add();
        Link busy = a.connect(b);
        Link idle = a.dial(c);
        idle.hold();
        network.run(500);
        b.frozen = true;
        c.frozen = true;
        busy.send(Node.frame(1, 4));
        assertThat(network.runUntil(idle::isSuspected)).isLessThan(2_000);
    }

    @Test
    void aQuietLinkStaysOpenOnFewKeepalivesAndBothEndsNoticeItsDeath() {
        Link link = a.dial(b);
        link.holdQuietly();
        network.run(1_000);
        network.log.clear();
        network.run(300_000);
        assertThat(network.sentBy(a)).hasSizeBetween(16, 18);
        assertThat(network.sentBy(b)).hasSizeBetween(16, 18);
        assertThat(link.isAlive()).isTrue();

        network.drop = _ -> true;
        assertThat(network.runUntil(() -> a.links.count() + b.links.count() == 0))
                .isLessThan(25_000);
        assertThat(a.closings).containsExactly(true);
        assertThat(b.closings).containsExactly(true);
    }

    @Test
    void anOrdinaryHoldOutranksAQuietOneUntilItIsReleased() {
        Link link = a.dial(b);
        link.holdQuietly();
        network.run(10_000);
        link.hold();
        network.run(5_000);
        assertThat(keepalivesFrom(b, 25_000)).isBetween(9, 11);
        link.release();
        network.run(5_000);
        assertThat(keepalivesFrom(b, 25_000)).isBetween(1, 2);
        assertThat(a.suspicions).isEmpty();
    }

    @Test
    void oneNeighboursDeathCostsTheOtherLinksNothing() {
        Node c = network.add();
        Node d = network.add();
        Link dying = a.dial(b);
        dying.hold();
        a.dial(c).holdQuietly();
        Link busy = a.connect(d);
        network.run(1_000);
        b.frozen = true;
        network.log.clear();

        talkOn(busy, 12_000);

        assertThat(dying.isAlive()).isFalse();
        assertThat(network.sentBy(c)).isEmpty();
    }

    @Test
    void whenTwoDieTogetherTheIdleOnesAreCheckedThoughOthersAnswer() {
        Node c = network.add();
        Node d = network.add();
        List<Link> dying = List.of(a.connect(b), a.connect(c));
        Link idle = a.dial(d);
        idle.holdQuietly();
        Link busy = a.connect(network.add());
        network.run(500);
        for (Node node : List.of(b, c, d)) node.frozen = true;
        dying.forEach(link -> link.send(Node.frame(1, 4)));

        talkOn(busy, 3_000);

        assertThat(idle.isSuspected()).isTrue();
    }

    @Test
    void whileOthersAnswerADeadNeighbourGetsHalfOfTheProbesAndAsMuchTime() {
        Link dying = a.connect(b);
        dying.hold();
        Link busy = a.connect(network.add());
        network.run(500);
        b.frozen = true;
        network.log.clear();
        dying.send(Node.frame(1, 4));

        talkOn(busy, 2_700);
        assertThat(dying.isAlive()).isTrue();
        talkOn(busy, 600);

        assertThat(dying.isAlive()).isFalse();
        assertThat(network.sentBy(a))
                .filteredOn(packet -> packet.to().equals(b.endpoint))
                .hasSizeLessThanOrEqualTo(11);
    }

    @Test
    void onFullCoresOnlyTheLinksToItsOwnGuardsKeepQuickKeepalives() {
        Node guard = network.add();
        a.dial(b).hold();
        Objects.requireNonNull(a.links.dialApart(guard.contact())).hold();
        runOnFullCores(10_000);
        network.log.clear();
        runOnFullCores(25_000);
        assertThat(network.sentBy(b)).hasSizeBetween(1, 2);
        assertThat(network.sentBy(guard)).hasSizeBetween(9, 11);
        for (int second = 0; second < 10; second++, network.run(1_000)) a.links.reportCoreUse(new CoreUse(0, 0));
        network.run(25_000);
        assertThat(keepalivesFrom(b, 25_000)).isBetween(9, 11);
        assertThat(a.suspicions).isEmpty();
    }

    @Test
    void aReleasedLinkFallsSilentAndIsForgottenByTheDiallerFirst() {
        Link link = a.connect(b);
        link.hold();
        network.run(40_000);
        link.release();
        network.run(4_000);
        network.log.clear();
        network.runUntil(() -> !link.isAlive());
        assertThat(network.runUntil(() -> b.links.count() == 0)).isGreaterThan(5_000);
        assertThat(network.log).isEmpty();
        assertThat(a.closings).containsExactly(false);
        assertThat(b.closings).containsExactly(false);
    }

    @Test
    void periodicTrafficKeepsUsingOneLink() {
        for (int i = 0; i < 20; i++) {
            a.dial(b).send(Node.frame(i, 4));
            network.run(16_000);
        }
        assertThat(b.received).hasSize(20);
        assertThat(b.counter("handshakes")).isEqualTo(1);
    }

    @Test
    void ourOwnFreezeDoesNotCondemnTheNeighbour() {
        Link link = a.connect(b);
        link.hold();
        link.send(Node.frame(1, 4));
        network.run(1);
        a.frozen = true;
        network.run(15_000);
        a.socket.clear();
        a.frozen = false;
        network.run(5_000);
        assertThat(link.isAlive()).isTrue();
        assertThat(link.queued()).isZero();
        assertThat(b.received).containsExactly(1);
    }

    @Test
    void aLinkThatWasSleptThroughIsNotHandedOutAgain() {
        Link old = a.connect(b);
        a.frozen = true;
        network.run(60_000);
        a.frozen = false;
        Link fresh = a.dial(b);
        network.run(1_000);
        assertThat(old.isAlive()).isFalse();
        assertThat(a.dial(b)).isSameAs(fresh);
        assertThat(fresh.isProven()).isTrue();
    }

    @Test
    void aLineThatTurnsLossyAndSlowKeepsItsLink() {
        Link link = a.connect(b);
        link.hold();
        network.loss = 0.2;
        network.delay += 150;
        for (int i = 0; i < 2_000; i++) {
            link.send(Node.frame(i, 1000));
            network.run(network.random.nextInt(i % 10 == 0 ? 6_000 : 300));
        }
        network.runUntil(() -> link.queued() == 0);
        assertThat(b.received).hasSize(2_000);
        assertThat(link.isAlive()).isTrue();
    }

    @Test
    void aNeighbourThatIsHeardButCannotHearIsGivenUp() {
        Link link = a.dial(b);
        link.hold();
        network.run(1_000);
        network.drop = packet -> packet.from().equals(a.endpoint);
        link.send(Node.frame(1, 4));
        assertThat(network.runUntil(() -> !link.isAlive())).isLessThan(9_000);
    }

    @Test
    void aPathThatDropsOnlyBigPacketsIsGivenUp() {
        Link link = a.connect(b);
        network.drop = packet -> packet.bytes().length > 1000;
        link.send(Node.frame(1, 1100));
        assertThat(network.runUntil(() -> !link.isAlive())).isLessThan(10_000);
        assertThat(a.closings).containsExactly(true);
    }

    private void runOnFullCores(int millis) {
        for (int left = millis; left > 0; left -= 1_000, network.run(1_000)) a.links.reportCoreUse(new CoreUse(800, 0));
    }

    private void talkOn(Link link, int millis) {
        for (int left = millis; left > 0; left -= 50, network.run(50)) link.send(Node.frame(0, 4));
    }

    private int keepalivesFrom(Node node, long millis) {
        network.log.clear();
        network.run(millis);
        return network.sentBy(node).size();
    }

    private boolean hasJustSent(Node node) {
        return network.log.reversed().stream()
                .takeWhile(packet -> packet.sentAt() == network.now)
                .anyMatch(packet -> packet.from().equals(node.endpoint));
    }
}
