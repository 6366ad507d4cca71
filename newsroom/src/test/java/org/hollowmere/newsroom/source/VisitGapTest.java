package org.hollowmere.newsroom.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Id;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.node.UdpSocket;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class VisitGapTest {
    private static final Duration GAP = VisitGap.usual();
    private static final Duration MINUTE = Duration.ofMinutes(1);
    private static final Duration DAY = Duration.ofDays(1);

    private final VisitGap.Memory keyring = new VisitGap.Memory() {
        private Optional<Long> kept = Optional.empty();

        @Override
        public Optional<Long> read() {
            return kept;
        }

        @Override
        public void write(long nanos) {
            kept = Optional.of(nanos);
        }
    };

    private long now;

    @Test
    void withoutAKeyringEveryRunWaits() {
        VisitGap gap = runWithoutKeyring();
        assertThat(gap.untilNext()).isEqualTo(GAP).isGreaterThan(Duration.ofMinutes(10));

        pass(GAP);
        assertThat(gap.untilNext()).isZero();

        gap.onStarted(() -> false);
        assertThat(gap.untilNext()).isEqualTo(GAP);
    }

    @Test
    void withOneAFirstRunWaitsOnlyAfterAReboot() {
        assertThat(run(DAY).untilNext()).isZero();
        assertThat(run(MINUTE).untilNext()).isEqualTo(GAP.minus(MINUTE));
    }

    @Test
    void aRunThatWasKilledOrHeardNobodyCounts() {
        run(DAY).onStarted(() -> false);
        pass(MINUTE);

        assertThat(run(DAY).untilNext()).isEqualTo(GAP.minus(MINUTE));
    }

    @Test
    void aSecondProgramWaitsUntilTheFirstHasEnded() {
        assertThat(waitBeside(run(DAY), run(DAY))).isEqualTo(GAP);
    }

    @Test
    void ofTwoWhoseWaitsEndTogetherOnlyTheLastToSaySoBegins() throws Exception {
        var overtaken = new VisitGap.Memory() {
            @Override
            public Optional<Long> read() {
                return keyring.read();
            }

            @Override
            public void write(long nanos) {
                keyring.write(nanos + 1);
            }
        };
        var loser = new VisitGap(GAP, overtaken, DAY, () -> now);

        assertThat(loser.tryBegin()).isFalse();
        assertThat(loser.untilNext()).isEqualTo(GAP);
        pass(DAY);
        assertThat(run(DAY).tryBegin()).isTrue();
        assertThat(run(DAY).tryBegin()).as("though the first has no router yet").isFalse();
    }

    @Test
    @ExpectedToFail("journal/bugs/witnesses-are-forgotten.md")
    void alsoWithoutAKeyring() {
        assertThat(waitBeside(runWithoutKeyring(), runWithoutKeyring())).isEqualTo(GAP);
    }

    /** The cards are sockets of this test, which answer nothing. */
    @Test
    void thePagesSendNothingMeanwhile() throws Exception {
        var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (var one = DatagramChannel.open().bind(loopback);
                var two = DatagramChannel.open().bind(loopback);
                var three = DatagramChannel.open().bind(loopback)) {
            var cards = new ArrayList<String>();
            for (DatagramChannel card : List.of(one, two, three)) {
                card.configureBlocking(false);
                Endpoint at = UdpSocket.endpointOf((InetSocketAddress) card.getLocalAddress());
                cards.add(RouterInfo.introduction(Seed.generate(new SecureRandom()), at, new SodiumCrypto())
                        .revealText());
            }
            var invitation = new Invitation(
                    new NewsroomId(new byte[Id.SIZE]), List.of(new Address(new byte[Id.SIZE])), List.of());
            var pages = new SourcePages(
                    new BootstrapOptions(cards, true, 1_000), "", RandomDelay.BEFORE_CALLING, runWithoutKeyring());
            try (var site = new LocalSite(0, pages);
                    var browser = HttpClient.newBuilder()
                            .followRedirects(HttpClient.Redirect.NORMAL)
                            .build()) {
                for (String path : List.of("invitation?invitation=" + invitation.link(), "call")) {
                    var request = HttpRequest.newBuilder(URI.create(site.revealUrl() + path))
                            .POST(HttpRequest.BodyPublishers.noBody());
                    assertThat(browser.send(request.build(), HttpResponse.BodyHandlers.ofString())
                                    .body())
                            .contains("not connected yet", "Time left: 10:30");
                }
            }
            for (DatagramChannel card : List.of(one, two, three))
                assertThat(card.receive(ByteBuffer.allocate(1))).isNull();
        }
    }

    private Duration waitBeside(VisitGap first, VisitGap second) {
        pass(DAY);
        first.mark();
        return second.untilNext();
    }

    private VisitGap run(Duration uptime) {
        return new VisitGap(GAP, keyring, uptime, () -> now);
    }

    private VisitGap runWithoutKeyring() {
        return new VisitGap(GAP, VisitGap.in(Optional.empty()), Duration.ZERO, () -> now);
    }

    private void pass(Duration time) {
        now += time.toNanos();
    }
}
