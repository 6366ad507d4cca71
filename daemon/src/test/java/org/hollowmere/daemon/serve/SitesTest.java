package org.hollowmere.daemon.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.daemon.bytes.Bench;
import org.hollowmere.daemon.bytes.ByteDestination;
import org.hollowmere.daemon.bytes.OwnSlots;
import org.hollowmere.daemon.bytes.TcpApp;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.socks.SocksProxy;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SitesTest {
    private static final int SUCCEEDED = 0;
    private static final int REFUSED = 5;

    @RegisterExtension
    final Bench bench = new Bench();

    private final Sites sites = new Sites(bench.byteDestinations, bench.ports, new SodiumCrypto());
    private final Seed keys = bench.byteDestinations.newKeys();
    private final List<Address> announced = new ArrayList<>();
    private final int socks = FreePorts.next();

    SitesTest() throws IOException {
        SocksProxy.start(socks, bench.ports, bench.byteDestinations, (_, address) -> address.accept(Optional.empty()));
    }

    @Test
    void servicesOfOneNameShareAnAddressAndAreToldApartByPort() throws Exception {
        Bench.Server chat = bench.server();
        Bench.Server web = bench.server();
        Sites.Offer onOnePort = offer("site:67", chat);
        assertThat(visit(70, "")).isEqualTo(REFUSED);
        Sites.Offer onTheRest = offer("site", web);

        assertThat(visit(67, "talk\n")).isEqualTo(SUCCEEDED);
        assertThat(visit(80, "page\n")).isEqualTo(SUCCEEDED);
        assertThat(chat.accept().readLine()).isEqualTo("talk");
        assertThat(web.accept().readLine()).isEqualTo("page");

        onOnePort.withdraw();
        assertThat(bench.network.online()).containsAll(announced);
        onTheRest.withdraw();
        assertThat(bench.network.online()).doesNotContainAnyElementsOf(announced);
    }

    @Test
    void localhostIsAlsoAServerThatListensOnlyOnIpv6() throws Exception {
        Bench.Server web = bench.server(Bench.IPV6_LOOPBACK);
        offer("site", web);

        assertThat(visit(80, "page\n")).isEqualTo(SUCCEEDED);
        assertThat(web.accept().readLine()).isEqualTo("page");
    }

    @Test
    void aUnixSocketIsServedOnceItExists(@TempDir Path directory) throws Exception {
        offer(Service.parse("site", "unix:" + directory.resolve("web")));
        assertThat(visit(70, "")).isEqualTo(REFUSED);

        Bench.Server web = bench.server(directory.resolve("web"), 8);
        TcpApp visitor = call(70, "page\n");
        TcpApp served = web.accept();
        assertThat(served.readLine()).isEqualTo("page");
        served.write("text\n").close();

        assertThat(visitor.readBytes(12)[3]).isEqualTo((byte) SUCCEEDED);
        assertThat(visitor.readLine()).isEqualTo("text");
        assertThat(visitor.ending()).isEqualTo(TcpApp.Ending.CLOSED);
    }

    @Test
    void aSlotStandsAsideWhileItsServerIsDown(@TempDir Path directory) throws Exception {
        Service service = Service.parse("site", "unix:" + directory.resolve("web"));
        offer(service.inSlot(OwnSlots.parse("0/2")));
        assertThat(visit(70, "")).isEqualTo(REFUSED);
        bench.reactor.runFor(5_000);
        assertThat(bench.network.someoneRefuses).isTrue();

        var _ = bench.server(directory.resolve("web"), 8);
        bench.reactor.runFor(1_000);
        assertThat(bench.network.someoneRefuses).isFalse();
    }

    @Test
    void visitorsWaitWhileAUnixSocketsQueueIsFull(@TempDir Path directory) throws Exception {
        Bench.Server web = bench.server(directory.resolve("web"), 1);
        offer(Service.parse("site", "unix:" + directory.resolve("web")));
        for (int i = 0; i < 8; i++) call(70, "page\n");
        bench.reactor.runFor(5_000);

        for (int i = 0; i < 8; i++) assertThat(web.accept().readLine()).isEqualTo("page");
    }

    @Test
    void aVisitorsOwnProxyHeaderComesAfterTheRouters() throws Exception {
        Bench.Server web = bench.server();
        offer(Service.parse("site", "proxy:localhost:" + web.port()));
        String forged = "PROXY TCP6 ::1 ::1 1 1";

        call(70, forged + "\r\n");

        TcpApp served = web.accept();
        assertThat(served.readLine()).matches("PROXY TCP6 2001:2.(:[0-9a-f]{1,4}){6} 2001:20:: 65535 70");
        assertThat(served.readLine()).isEqualTo(forged);
        assertThat(sites.isTaken(keys, service("site", web))).isTrue();
    }

    @Test
    void aPseudonymIsTheSameOnEveryRouterOfASiteAndNowhereElse() {
        var crypto = new SodiumCrypto();
        Seed other = bench.byteDestinations.newKeys();
        Address visitor = bench.byteDestinations.newKeys().address(crypto);

        assertThat(new ProxyHeader(crypto, keys).of(visitor, 80))
                .isEqualTo(new ProxyHeader(new SodiumCrypto(), new Seed(keys.reveal())).of(visitor, 80))
                .isNotEqualTo(new ProxyHeader(crypto, other).of(visitor, 80))
                .isNotEqualTo(new ProxyHeader(crypto, keys).of(other.address(crypto), 80));
    }

    @Test
    void onlyARelativePathIsCompleted() {
        assertThat(Target.withFullPath("proxy:unix:web"))
                .isEqualTo("proxy:unix:" + Path.of("web").toAbsolutePath());
        for (String same : List.of("unix:/run/web", "unix:", "proxy:", "localhost:80", ""))
            assertThat(Target.withFullPath(same)).isEqualTo(same);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unix:", "unix:web", "unix:/a\0b", "proxy:", "proxy:proxy:localhost:80", "/run/web"})
    void mistakenTargetsAreExplained(String target) {
        assertThatThrownBy(() -> Service.parse("site", target)).isInstanceOf(Problem.class);
    }

    @Test
    void aNameIsTakenByAnotherTargetOrApplicationButNotByTheSameService() throws Exception {
        Bench.Server web = bench.server();
        offer("site", web);
        assertThat(sites.isTaken(keys, service("site", web))).isFalse();
        assertThat(sites.isTaken(keys, service("site", bench.server()))).isTrue();

        Seed others = bench.byteDestinations.newKeys();
        bench.byteDestinations.publish(others, new ByteDestination.Listener() {});
        assertThat(sites.isTaken(others, service("site", web))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"site, example.org:80", "site, 127.0.0.1", "site, 127.0.0.1:65536", "site:0, [::1]:80", "../x, [::1]:80"
    })
    void mistakesAreExplained(String name, String target) {
        assertThatThrownBy(() -> Service.parse(name, target)).isInstanceOf(Problem.class);
    }

    private Sites.Offer offer(String name, Bench.Server server) throws Exception {
        return offer(service(name, server));
    }

    private Sites.Offer offer(Service service) throws Exception {
        int before = announced.size();
        Sites.Offer offer = sites.offer(keys, service, announced::add);
        bench.reactor.runUntil(() -> announced.size() > before);
        return offer;
    }

    private static Service service(String name, Bench.Server server) throws Problem {
        return Service.parse(name, "localhost:" + server.port());
    }

    private int visit(int port, String data) throws IOException {
        return call(port, data).readBytes(12)[3];
    }

    private TcpApp call(int port, String data) throws IOException {
        String host = announced.getFirst().revealText();
        return bench.connect(socks)
                .write("\5\1\0" + "\5\1\0\3" + (char) host.length() + host + "\0" + (char) port + data);
    }
}
