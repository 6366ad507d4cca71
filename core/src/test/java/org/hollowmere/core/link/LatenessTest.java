package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LatenessTest {
    private final Network network = new Network();
    private final Node router = network.add();
    private final List<Node> neighbours = Stream.generate(network::add).limit(6).toList();
    private final List<Link> links =
            neighbours.stream().<Link>map(router::connect).toList();

    @Test
    void itFollowsWhatMostNeighboursDo() {
        talk(2_000);
        delay(4, 800);
        talk(4_000);
        assertThat(router.links.load().latenessMillis()).isBetween(700L, 900L);

        delay(4, 0);
        talk(20_000);
        assertThat(router.links.load().latenessMillis()).isZero();
    }

    @Test
    void halfOfThemCannotCauseIt() {
        talk(2_000);
        delay(3, 800);

        assertThat(talk(4_000)).isZero();
    }

    /** Each false alarm would send its probes to just those who have no time for them. */
    @Test
    void butTheyDoMakeItWaitLongerBeforeItProbes() {
        talk(2_000);
        delay(3, 100);
        talk(2_000);
        delay(3, 330);
        long probes = router.counter("link_probes");

        assertThat(talk(2_000)).isZero();

        assertThat(router.counter("link_probes")).isEqualTo(probes);
    }

    @Test
    void fullCoresCauseItBeforeAnyNeighbourIsLate() {
        coreWaits(800, 800, 800, 800, 800);
        assertThat(router.links.load().latenessMillis()).isPositive();

        talk(16_000);
        assertThat(router.links.load().latenessMillis()).isZero();
    }

    @Test
    void aPauseOrBusyCoresAreNotTakenForFullOnes() {
        coreWaits(200, 200, 250, 40_000, 200, 300, 300);

        assertThat(router.links.load().latenessMillis()).isZero();
    }

    @Test
    void norIsAThreadThatItsOwnWorkKeepsBusy() {
        for (int lag : new int[] {0, 30, 30, 30}) router.links.reportLag(lag);

        assertThat(router.links.load().latenessMillis()).isZero();
    }

    @Test
    void theLastFewToRecoverProlongItByAMinuteAtMost() {
        talk(2_000);
        delay(6, 800);
        talk(4_000);
        delay(4, 0);

        talk(30_000);
        assertThat(router.links.load().latenessMillis()).isPositive();
        talk(50_000); // The lateness of the others took up to 20 s to fade.
        assertThat(router.links.load().latenessMillis()).isZero();
    }

    @Test
    void deadNeighboursDoNotCauseIt() {
        talk(2_000);
        delay(4, 60_000);

        assertThat(talk(4_000)).isZero();
        assertThat(links.getFirst().isAlive()).isFalse();
    }

    @Test
    void meanwhileADialSendsFewerPacketsAndWaitsLongerButStillEnds() {
        talk(2_000);
        delay(6, 800);
        talk(4_000);
        Node dead = network.add();
        dead.uplink.delayMillis = 60_000;

        Link dial = router.dial(dead);
        talk(5_000);
        assertThat(dial.isAlive()).isTrue();
        talk(4_000);

        assertThat(dial.isAlive()).isFalse();
        assertThat(network.sentBy(router))
                .filteredOn(packet -> packet.to().equals(dead.endpoint))
                .hasSize(6);
    }

    private void coreWaits(int... percents) {
        for (int each : percents) router.links.reportCoreUse(new CoreUse(each, 0));
    }

    private void delay(int count, int millis) {
        for (Node neighbour : neighbours.subList(0, count)) neighbour.uplink.delayMillis = millis;
    }

    /** Returns the greatest lateness meanwhile. */
    private long talk(int millis) {
        long most = 0;
        for (int left = millis; left > 0; left -= 200, network.run(200)) {
            for (Link link : links) link.send(new byte[10]);
            most = Math.max(most, router.links.load().latenessMillis());
        }
        return most;
    }
}
