package org.hollowmere.newsroom.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Id;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.journalist.DeskPages;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.source.SourcePages;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.store.Polling;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Test;

class LocalSiteTest {
    private static final BootstrapOptions NOWHERE = new BootstrapOptions(List.of(), true, 1);
    private static final Invitation INVITATION =
            new Invitation(new NewsroomId(new byte[Id.SIZE]), List.of(new Address(new byte[Id.SIZE])), List.of());

    @Test
    void onlyItsOwnPagesAtTheSecretAddressAreServed() throws Exception {
        try (var site = new LocalSite(0, new SourcePages(NOWHERE, ""))) {
            String url = site.revealUrl();
            assertThat(curl(url)).contains("200 OK", "default-src 'none'", "no-store", "Write to a newsroom");
            assertThat(curl(url.replaceAll("[a-z2-7]+/$", ""))).contains("403");
            assertThat(curl(url.replaceAll("./$", "0/"))).contains("403");
            for (String header :
                    List.of("Host: evil.example", "Origin: http://evil.example", "Sec-Fetch-Site: same-site")) {
                assertThat(curl(url, "-H", header)).as(header).contains("403");
            }
        }
    }

    @Test
    void anotherUserWhoHasTheAddressIsRefused() throws Exception {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can be another user");
        try (var site = new LocalSite(0, new SourcePages(NOWHERE, ""))) {
            assertThat(output(List.of("setpriv", "--reuid=65534", "curl", "-si", "--noproxy", "*", site.revealUrl())))
                    .contains("403");
        }
    }

    /** No router starts with a single card, so nothing can be sent to this one. */
    @Test
    void pagesWithAPrivateNetworksSafeguardsDoNotJoinAPublicOne() throws Exception {
        String card = RouterInfo.introduction(
                        new Seed(new byte[Seed.SIZE]), Endpoint.ipv4(0x0b000001, 1), new SodiumCrypto())
                .revealText();
        String link = new Invitation(INVITATION.newsroom(), INVITATION.hosts(), List.of(card)).link();
        try (var site = new LocalSite(0, new SourcePages(NOWHERE, ""))) {
            assertThat(curl(site.revealUrl() + "invitation", "-d", "use-its-routers=yes&invitation=" + link))
                    .contains("without --testnet");
        }
    }

    @Test
    void anInvitationsRoutersAreNotContactedWithoutConsent() throws Exception {
        try (var router = DatagramChannel.open();
                var site = new LocalSite(0, new SourcePages(NOWHERE, ""))) {
            router.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
                    .configureBlocking(false);
            Endpoint endpoint = UdpSocket.endpointOf((InetSocketAddress) router.getLocalAddress());
            // A shorter list is refused.
            List<String> cards = Stream.of(endpoint.port(), 9, 10)
                    .map(port -> new Endpoint(endpoint.high(), endpoint.low(), port))
                    .map(at -> RouterInfo.introduction(Seed.generate(new SecureRandom()), at, new SodiumCrypto())
                            .revealText())
                    .toList();
            String form = "invitation=" + new Invitation(INVITATION.newsroom(), INVITATION.hosts(), cards).link();
            String url = site.revealUrl() + "invitation";

            assertThat(curl(url, "-d", form)).contains("it may be a trap", "Use them anyway");
            assertThat(router.receive(ByteBuffer.allocate(2048))).isNull();
            Process curl =
                    new ProcessBuilder("curl", "--noproxy", "*", url, "-d", form + "&use-its-routers=yes").start();
            try {
                Polling.await("a packet", () -> router.receive(ByteBuffer.allocate(2048)) != null);
            } finally {
                curl.destroy();
            }
        }
    }

    @Test
    void withNoBootstrapRoutersThePageSaysSoAndKeepsTheInvitation() throws Exception {
        try (var site = new LocalSite(0, new SourcePages(NOWHERE, ""))) {
            assertThat(curl(site.revealUrl() + "invitation", "-d", "invitation=" + INVITATION.link()))
                    .contains("knows no routers", INVITATION.link());
        }
    }

    @Test
    void aLinkToAFileThatIsNotThereLeadsToNoPageThatABrowserWouldSave() throws Exception {
        var locked = new DeskPages(
                _ -> {
                    throw Text.problem("stopped");
                },
                Duration.ofMinutes(1));
        for (LocalSite.Pages pages : List.of(new SourcePages(NOWHERE, ""), locked)) {
            try (var site = new LocalSite(0, pages)) {
                assertThat(curl(site.revealUrl() + "file?letter=00&number=0", "-L"))
                        .startsWith("HTTP/1.1 404")
                        .doesNotContain("<html");
            }
        }
    }

    private static String curl(String url, String... options) throws Exception {
        var command = new ArrayList<>(List.of("curl", "-si", "--noproxy", "*", url));
        command.addAll(List.of(options));
        return output(command);
    }

    private static String output(List<String> command) throws Exception {
        Process process = new ProcessBuilder(command).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).isZero();
        return output;
    }
}
