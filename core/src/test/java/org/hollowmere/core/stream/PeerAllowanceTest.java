package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.tunnel.client.Tunnels;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A burst to one peer, from a line that would carry all of it at once. */
class PeerAllowanceTest {
    private static final int FRAME_BYTES = 16 << 10;

    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @Test
    void aNarrowPeerIsSentOneLongMessageAfterAnotherAndAllArrive() {
        bob.gatewayDatagrams = 50;
        bob.gatewayQueueMillis = 3_000;

        offer(6, 1_000_000);
        assertThat(world.ledger.letters).hasSize(1);
        world.run(120_000);

        assertThat(world.ledger.letters).hasSize(6).allMatch(letter -> letter.delivered);
    }

    @Test
    void aFastPeersRateIsRememberedWhileItIsIdle() {
        offer(8, 500_000);
        world.run(300_000);
        assertThat(world.ledger.delivered()).isEqualTo(8);

        offer(6, 500_000);

        assertThat(world.ledger.letters).as("accepted at once").hasSize(14);
    }

    /** On a line of 512 kbit/s, what six downloads had been allowed took over 45 s, and all were reset. */
    @Test
    void downloadsThatBeginTogetherOfferNoMoreThanASlowLineCarriesInTime() {
        List<Stream> downloads = openStreams();

        offerFrames(downloads);

        assertThat(bytesOfFrames()).isBetween(1, 400_000);
        world.run(60_000);
        assertThat(bytesOfFrames()).isEqualTo(downloads.size() * 4 * FRAME_BYTES);
        assertThat(world.ledger.letters).allMatch(letter -> letter.delivered);
    }

    @Test
    void norDoAFastVisitorsReceiptsMakeRoomForAnothersDownloads() {
        List<Stream> downloads = openStreams();
        Stream fast = alice.app().connect(world.destination().address);
        for (int i = 0; i < 40; i++) alice.app().sendWhenThereIsRoom(fast, 60_000);
        world.run(15_000);
        assertThat(world.ledger.delivered()).isEqualTo(downloads.size() + 40);

        offerFrames(downloads);

        assertThat(bytesOfFrames()).isBetween(1, 400_000);
    }

    /** Each new lease used to bring a window of its own, and all of them filled the same queue. */
    @Test
    void aNarrowPeerIsSentNoMoreThanItTakesInAFewSeconds() {
        bob.gatewayDatagrams = 7;
        bob.gatewayQueueMillis = 60_000;

        offer(1, 240_000);
        world.run(1_500);

        assertThat(world.sentBy(alice, 0)).hasSizeBetween(100, 160);
        world.run(30_000);
        assertThat(world.ledger.letters).singleElement().matches(letter -> letter.delivered);
    }

    /** All timed out together after 1.5 s, and doubled the queue that they were in. */
    @Test
    void newStreamsThatAreQueuedBehindEachOtherAreNotSentAgain() {
        world.run(61_000);
        bob.gatewayDatagrams = 7;
        bob.gatewayQueueMillis = 60_000;

        offer(20, 3_000);
        world.run(30_000);

        assertThat(world.ledger.letters).hasSize(20).allMatch(letter -> letter.delivered);
        assertThat(world.sentBy(alice, 0)).as("seven datagrams each").hasSizeLessThan(20 * 7 * 3 / 2);
    }

    /** Packet trains have shown these rates on a line of 128 kbit/s. */
    @ParameterizedTest
    @ValueSource(ints = {670_000, 1_480_000})
    void anEstimateOfOurLineThatIsFarTooHighFailsNoUpload(int bitsPerSecond) {
        alice.uplinkDatagrams = 12;
        alice.tunnels().line = new Tunnels.Line(bitsPerSecond / 8.0, Double.POSITIVE_INFINITY, 0);

        for (int i = 0; i < 3; i++)
            alice.app().sendWhenThereIsRoom(alice.app().connect(world.destination().address), 240_000);
        world.run(120_000);

        assertThat(world.ledger.letters).hasSize(3).allMatch(letter -> letter.delivered);
    }

    private List<Stream> openStreams() {
        for (int i = 0; i < 20; i++) bob.app().send(bob.app().connect(alice.address), 100);
        world.run(5_000);
        return List.copyOf(alice.app().accepted);
    }

    private void offerFrames(List<Stream> streams) {
        for (Stream stream : streams) for (int i = 0; i < 4; i++) alice.app().sendWhenThereIsRoom(stream, FRAME_BYTES);
    }

    private int bytesOfFrames() {
        return world.ledger.letters.stream()
                .mapToInt(letter -> letter.size)
                .filter(size -> size == FRAME_BYTES)
                .sum();
    }

    private void offer(int streams, int size) {
        for (int i = 0; i < streams; i++)
            alice.app().sendWhenThereIsRoom(alice.app().connect(bob.address), size);
    }
}
