package org.hollowmere.daemon.socks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.bytes.FakeRouter.ONE_WAY_MILLIS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.daemon.bytes.Bench;
import org.hollowmere.daemon.bytes.ByteDestination;
import org.hollowmere.daemon.bytes.ByteStream;
import org.hollowmere.daemon.bytes.FakeRouter;
import org.hollowmere.daemon.bytes.Forwarder;
import org.hollowmere.daemon.bytes.TcpApp;
import org.hollowmere.daemon.fixture.FreePorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SocksProxyTest {
    @RegisterExtension
    final Bench bench = new Bench();

    private final List<ByteStream> calls = new ArrayList<>();
    private final Bench.Server server = bench.server();
    private final String site = bench.site(server.port(), calls).revealText();
    private final int port = FreePorts.next();

    SocksProxyTest() throws IOException, Refused {
        SocksProxy.start(
                port,
                bench.ports,
                bench.byteDestinations,
                (name, address) -> address.accept(Optional.of(site).filter(_ -> name.equals("paper"))));
        bench.reactor.runFor(FakeRouter.BUILD_MILLIS + 1);
    }

    @Test
    void aFirstVisitWaitsForNoTunnelsAndEarlyBytesAreSentInTheFirstMessage() throws IOException {
        long start = bench.reactor.now();
        TcpApp client = greet().write(request("www." + site.toUpperCase(Locale.ROOT) + ".") + "GET /\n");

        assertThat(code(client)).isEqualTo(SocksReply.SUCCEEDED);
        assertThat(bench.reactor.now() - start).isLessThan(3 * ONE_WAY_MILLIS);
        assertThat(server.accept().readLine()).isEqualTo("GET /");
        assertThat(bench.network.messages).hasSize(1);
        assertThat(calls.getFirst().ports().to()).isEqualTo(70);
    }

    @Test
    void aHandshakeMayComeOneByteAtATime() throws IOException {
        TcpApp client = bench.connect(port);
        for (char next : ("\5\2\0\2" + "\1\2me\2pw" + request(site)).toCharArray()) {
            client.write(String.valueOf(next));
            bench.reactor.runFor(1);
        }
        assertThat(client.read(4)).isEqualTo("\5\2\1\0");
        assertThat(code(client)).isEqualTo(SocksReply.SUCCEEDED);
    }

    /** It was ignored, and its site then seemed to be offline. */
    @Test
    void anInvitationThatItsSiteHasNotSignedFailsTheLogin() throws IOException {
        Seed keys = bench.byteDestinations.newKeys();
        var signed = SiteInvitation.sign(new SodiumCrypto(), keys, keys, keys);
        var forged = new SiteInvitation(signed.site(), keys, keys);
        String login = "\5\1\2" + "\1\2me\377";

        assertThat(bench.connect(port).write(login + signed.revealText()).read(4))
                .isEqualTo("\5\2\1\0");
        assertThat(bench.connect(port).write(login + forged.revealText()).read(4))
                .isEqualTo("\5\2\1\1");
    }

    @Test
    void aShortNameReachesItsSiteAsTheSameVisitor() throws IOException {
        assertThat(sourceOf(logIn("alice"), "paper")).isEqualTo(sourceOf(logIn("alice"), site));
        assertThat(code(logIn("alice").write(request("other")))).isEqualTo(SocksReply.NOT_ALLOWED);
    }

    @Test
    void aBrowserCannotTellWhichShortNamesAreKnown() throws IOException {
        assertThat(code(greet().write(request("paper")))).isEqualTo(SocksReply.NOT_ALLOWED);
        assertThat(code(greet().write(request("other")))).isEqualTo(SocksReply.NOT_ALLOWED);
    }

    @Test
    void aPrivateSiteCannotTellWhatItsReaderCallsIt() throws IOException {
        Seed keys = bench.byteDestinations.newKeys();
        var invitation = SiteInvitation.sign(new SodiumCrypto(), keys, keys, keys);
        int proxy = FreePorts.next();
        SocksProxy.start(
                proxy,
                bench.ports,
                bench.byteDestinations,
                (_, address) -> address.accept(Optional.of(invitation.site().revealText())));
        TcpApp client = bench.connect(proxy).write("\5\1\2" + "\1\2me\377" + invitation.revealText());

        assertThat(client.read(4)).isEqualTo("\5\2\1\0");
        assertThat(code(client.write(request("paper")))).isEqualTo(SocksReply.NOT_ALLOWED);
    }

    @Test
    void eachSiteAndLoginIsVisitedFromADestinationOfItsOwn() throws IOException, Refused {
        String other = bench.site(server.port(), calls).revealText();
        Address plain = sourceOf(greet(), site);
        Address alice = sourceOf(logIn("alice"), site);

        assertThat(List.of(
                        plain,
                        alice,
                        sourceOf(logIn("bob"), site),
                        sourceOf(greet(), other),
                        sourceOf(logIn("alice"), other)))
                .doesNotHaveDuplicates();
        assertThat(sourceOf(greet(), site)).isEqualTo(plain);
        assertThat(sourceOf(logIn("alice"), site)).isEqualTo(alice);
    }

    @Test
    void anIdleDestinationIsClosedAndABusyOneIsNot() throws IOException {
        TcpApp leaving = logIn("leaving");
        Address idle = sourceOf(leaving, site);
        leaving.reset();
        Address busy = sourceOf(greet(), site);

        bench.reactor.runFor(2 * ClientDestinations.IDLE_MILLIS);
        assertThat(bench.network.online()).contains(busy).doesNotContain(idle);
    }

    @Test
    void atTheLimitAnIdleDestinationIsEvictedAndNoneIsShared() throws IOException {
        bench.network.maxDestinations = 2;
        TcpApp first = logIn("first");
        Address firstSource = sourceOf(first, site);
        assertThat(code(logIn("second").write(request(site)))).isEqualTo(SocksReply.GENERAL_FAILURE);

        first.reset();
        bench.reactor.runFor(4 * ONE_WAY_MILLIS);
        assertThat(sourceOf(logIn("second"), site)).isNotEqualTo(firstSource);
    }

    @Test
    void madeUpNamesGetNewDestinationsOnlyAtAFixedRateAndDisplaceNoSite() throws IOException {
        TcpApp first = greet();
        Address source = sourceOf(first, site);
        first.reset();
        var everOnline = new HashSet<Address>();

        for (int second = 0; second < 120; second++) {
            String madeUp = bench.byteDestinations
                    .newKeys()
                    .address(bench.network.crypto)
                    .revealText();
            assertThat(code(greet().write(request(madeUp))))
                    .isIn(SocksReply.HOST_UNREACHABLE, SocksReply.GENERAL_FAILURE);
            everOnline.addAll(bench.network.online());
            bench.reactor.runFor(1_000);
        }

        int siteAndSpare = 2;
        assertThat(everOnline).hasSizeLessThanOrEqualTo(siteAndSpare + ClientDestinations.NEW_VISITOR_BURST + 2);
        assertThat(sourceOf(greet(), site)).isEqualTo(source);
        bench.reactor.runFor(ClientDestinations.NEW_VISITOR_INTERVAL_MILLIS);
        assertThat(sourceOf(logIn("later"), site)).isNotEqualTo(source);
    }

    @Test
    void nothingOutsideTheNetworkIsDialled() throws IOException {
        String loopback = "\5\1\0\1\177\0\0\1" + (char) (server.port() >> 8) + (char) (server.port() & 0xff);
        assertThat(code(greet().write(loopback))).isEqualTo(SocksReply.ADDRESS_TYPE_NOT_SUPPORTED);
        for (String name : List.of("localhost", "127.0.0.1", "example.org", site + ".example.org", "")) {
            assertThat(code(greet().write(request(name)))).isEqualTo(SocksReply.NOT_ALLOWED);
        }
        assertThat(bench.network.messages).isEmpty();
    }

    @Test
    void eachFailureHasItsCode() throws IOException, Refused {
        String nobody =
                bench.byteDestinations.newKeys().address(bench.network.crypto).revealText();
        String closed = bench.site(FreePorts.next(), calls).revealText();

        assertThat(code(greet().write(request(nobody)))).isEqualTo(SocksReply.HOST_UNREACHABLE);
        assertThat(code(greet().write(request("mistyped.hollow")))).isEqualTo(SocksReply.HOST_UNREACHABLE);
        assertThat(code(greet().write(request(closed)))).isEqualTo(SocksReply.CONNECTION_REFUSED);
        assertThat(code(greet().write("\5\2" + request(site).substring(2))))
                .isEqualTo(SocksReply.COMMAND_NOT_SUPPORTED);
        assertThat(bench.connect(port).write("\5\1\1").read(2)).isEqualTo("\5\377");
    }

    @Test
    void aPageTakesOneRoundTrip() throws IOException {
        long start = bench.reactor.now();
        TcpApp client = greet().write(request(site, ErrorPage.HTTP_PORT));
        assertThat(code(client)).isEqualTo(SocksReply.SUCCEEDED);
        client.write("GET /\n");
        TcpApp served = server.accept();
        assertThat(served.readLine()).isEqualTo("GET /");

        served.write("x".repeat(100_000));

        assertThat(client.read(100_000)).hasSize(100_000);
        assertThat(bench.reactor.now() - start).isLessThan(3 * ONE_WAY_MILLIS);
    }

    @Test
    void aBrowserThatHasSentItsRequestIsStillToldWhyItFailed() throws IOException, Refused {
        TcpApp client =
                greet().write(request(bench.site(FreePorts.next(), calls).revealText(), ErrorPage.HTTP_PORT));
        assertThat(code(client)).isEqualTo(SocksReply.SUCCEEDED);

        assertThat(client.write("GET /\n").readLine()).startsWith("HTTP/1.1 502");
    }

    @Test
    void aPortThatWasOpenIsTakenToBeUntilItRefusesOnce() throws IOException, Refused {
        var open = new AtomicBoolean(true);
        ByteDestination fickle =
                bench.byteDestinations.publish(bench.byteDestinations.newKeys(), new ByteDestination.Listener() {
                    @Override
                    public void onCall(ByteStream call) {
                        var target = new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port());
                        if (open.get()) Forwarder.forward(call, List.of(target), new byte[0], bench.ports);
                        else call.refuse(Reason.STREAM_CLOSED);
                    }
                });
        bench.reactor.runUntil(fickle.destination()::isReady);
        String request = request(fickle.destination().address().revealText());
        assertThat(code(greet().write(request))).isEqualTo(SocksReply.SUCCEEDED);

        open.set(false);

        assertThat(code(greet().write(request))).isEqualTo(SocksReply.SUCCEEDED);
        bench.reactor.runFor(4 * ONE_WAY_MILLIS);
        assertThat(code(greet().write(request))).isEqualTo(SocksReply.CONNECTION_REFUSED);

        open.set(true);
        assertThat(code(greet().write(request))).isEqualTo(SocksReply.SUCCEEDED);
        fickle.close();
        assertThat(code(greet().write(request))).isEqualTo(SocksReply.HOST_UNREACHABLE);
    }

    private TcpApp greet() throws IOException {
        TcpApp client = bench.connect(port).write("\5\1\0");
        assertThat(client.read(2)).isEqualTo("\5\0");
        return client;
    }

    private TcpApp logIn(String name) throws IOException {
        TcpApp client = bench.connect(port).write("\5\2\0\2" + "\1" + (char) name.length() + name + "\1x");
        assertThat(client.read(4)).isEqualTo("\5\2\1\0");
        return client;
    }

    private Address sourceOf(TcpApp client, String host) {
        int before = calls.size();
        assertThat(code(client.write(request(host)))).isEqualTo(SocksReply.SUCCEEDED);
        bench.reactor.runUntil(() -> calls.size() > before);
        return calls.getLast().peer();
    }

    /** Not the web's port, where a failure is a page. */
    private static String request(String host) {
        return request(host, 70);
    }

    private static String request(String host, int port) {
        return "\5\1\0\3" + (char) host.length() + host + "\0" + (char) port;
    }

    private static SocksReply code(TcpApp client) {
        return SocksReply.values()[client.readBytes(10)[1]];
    }
}
