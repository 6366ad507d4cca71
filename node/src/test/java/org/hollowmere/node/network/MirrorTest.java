package org.hollowmere.node.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.networkfile.TestKeepers;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mirrors are not trusted. These are served by the test, on loopback. */
class MirrorTest {
    private final TestKeepers keepers = new TestKeepers(1);
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    private final List<String> requests = new CopyOnWriteArrayList<>();
    private int paths;

    MirrorTest() throws IOException {
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void oneGoodMirrorAmongBadOnesIsEnough() throws Exception {
        KnownNetwork known =
                known(serving(new TestKeepers(2).file(9)), serving(keepers.file(1)), serving(keepers.file(3)));
        var stored = new ArrayList<NetworkFile>();
        known.keepIn(stored::add);
        known.refreshFromMirror();
        assertThat(stored).containsExactly(keepers.file(2), keepers.file(3));
        assertThat(known.cards()).isEqualTo(keepers.file(3).listing().cards());
        assertThat(known.notices()).singleElement().asString().contains("Version 1.3", "this is 1.2");
    }

    @Test
    void aFileThatCouldNotBeStoredIsOfferedUntilItIs() throws Exception {
        KnownNetwork known = known();
        var answers = new ArrayDeque<>(List.of(false, true, true));
        known.keepIn(_ -> answers.remove());
        known.save();
        known.save();
        assertThat(answers).hasSize(1);
    }

    @Test
    void everyRefusalHasItsCause() throws Exception {
        KnownNetwork known = known(
                serving(new TestKeepers(2).file(9)),
                serving(keepers.file(1)),
                serving(keepers.file(2)),
                serving(keepers.file(keepers.listing(3, 86_400_000, 3))),
                serving("<html>Log in to this hotel's network</html>"));
        assertThatThrownBy(known::refreshFromMirror)
                .hasMessageContainingAll(
                        "forged", "older than", "has the one", "expired on 1970-01-02", "does not start with");
        assertThat(known.file()).contains(keepers.file(2));
    }

    @Test
    void aRequestNamesNeitherTheProgramNorItsJava() throws Exception {
        serving("").fetch(Mirror.TIMEOUT);
        assertThat(requests).singleElement().asString().doesNotContainIgnoringCase("java", "hollowmere");
    }

    @Test
    void aRedirectIsNotFollowed() throws Exception {
        Mirror elsewhere = serving(keepers.file(3));
        Mirror mirror = mirror(exchange -> {
            exchange.getResponseHeaders().set("Location", elsewhere.address().toString());
            exchange.sendResponseHeaders(302, -1);
        });
        assertThatThrownBy(() -> mirror.fetch(Mirror.TIMEOUT)).hasMessageContaining("302");
        assertThat(requests).isEmpty();
    }

    @Test
    void anEndlessAnswerIsCutOff() throws Exception {
        assertThatThrownBy(() -> endless(4_096, Duration.ZERO).fetch(Mirror.TIMEOUT))
                .hasMessageContaining("longer than");
    }

    @Test
    void aTrickleIsGivenUp() throws Exception {
        assertThatThrownBy(() -> endless(1, Duration.ofMillis(50)).fetch(Duration.ofSeconds(1)))
                .isInstanceOf(IOException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "file:///network",
                "ftp://example.org/n",
                "example.org/n",
                "https://a:b@example.org/",
                "http://",
                "http://example.org:99999/"
            })
    void onlyAWebAddressIsAMirror(String text) {
        assertThatThrownBy(() -> Mirror.parse(text)).isInstanceOf(Malformed.class);
    }

    private KnownNetwork known(Mirror... mirrors) throws Malformed {
        return new KnownNetwork(Optional.of(keepers.file(2)), List.of(mirrors), "1.2", KnownNetwork.User.ABSENT);
    }

    private Mirror endless(int bytes, Duration pause) throws Malformed {
        return mirror(exchange -> {
            exchange.sendResponseHeaders(200, 0);
            while (true) {
                exchange.getResponseBody().write(new byte[bytes]);
                exchange.getResponseBody().flush();
                LockSupport.parkNanos(pause.toNanos());
            }
        });
    }

    private Mirror serving(NetworkFile file) throws Malformed {
        return serving(file.toText());
    }

    private Mirror serving(String text) throws Malformed {
        return mirror(exchange -> {
            requests.add(exchange.getRequestHeaders().entrySet().toString());
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(text.getBytes(UTF_8));
            exchange.close();
        });
    }

    private Mirror mirror(HttpHandler handler) throws Malformed {
        String path = "/" + paths++;
        server.createContext(path, handler);
        return Mirror.parse("http://127.0.0.1:" + server.getAddress().getPort() + path);
    }
}
