package org.hollowmere.daemon.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.daemon.bytes.Bench;
import org.hollowmere.daemon.bytes.ByteDestination;
import org.hollowmere.daemon.bytes.TcpApp;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.socks.SocksProxy;
import org.hollowmere.node.problem.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SitesTest {
    private static final int SUCCEEDED = 0;
    private static final int REFUSED = 5;

    @RegisterExtension
    final Bench bench = new Bench();

    private final Sites sites = new Sites(bench.byteDestinations, bench.ports);
    private final Seed keys = bench.byteDestinations.newKeys();
    private final List<Address> announced = new ArrayList<>();
    private final int socks = FreePorts.next();

    SitesTest() throws IOException {
        SocksProxy.start(socks, bench.ports, bench.byteDestinations);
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
        int before = announced.size();
        Sites.Offer offer = sites.offer(keys, service(name, server), announced::add);
        bench.reactor.runUntil(() -> announced.size() > before);
        return offer;
    }

    private static Service service(String name, Bench.Server server) throws Problem {
        return Service.parse(name, "localhost:" + server.port());
    }

    private int visit(int port, String data) throws IOException {
        String host = announced.getFirst().revealText();
        TcpApp client = bench.connect(socks)
                .write("\5\1\0" + "\5\1\0\3" + (char) host.length() + host + "\0" + (char) port + data);
        return client.readBytes(12)[3];
    }
}
