package org.hollowmere.node.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the network between a client and its bridge sees of TLS. */
class WebSocketDiallerTest {
    private static final String PASSWORD = "no secret";

    /** A device that slept showed the ticket of its last call, wherever it had been carried since. */
    @Test
    void aLaterConnectionShowsNoTicketOfAnEarlierOne(@TempDir Path folder) throws Exception {
        SSLContext site = siteWithCertificate(folder.resolve("keys"));
        for (String version : List.of("TLSv1.2", "TLSv1.3")) {
            var thread = new EventThread(() -> {});
            try (var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                var dialler = new WebSocketDialler(thread, new SodiumCrypto());
                int first = lengthOfClientHello(dialler, port, site, version);

                assertThat(lengthOfClientHello(dialler, port, site, version))
                        .as(version)
                        .isEqualTo(first);
            } finally {
                thread.close(() -> {});
            }
        }
    }

    /** It returns once the client has read the site's answer, and so any ticket before that. */
    private static int lengthOfClientHello(WebSocketDialler dialler, ServerSocket port, SSLContext site, String version)
            throws Exception {
        var card =
                BridgeCard.of(new byte[Crypto.KEY], "https://site.example", List.of(Endpoint.ipv4(0x7f000001, 0)), "");
        var closed = new CountDownLatch(1);
        var route = new Route(card, (InetSocketAddress) port.getLocalSocketAddress(), null);
        var _ = dialler.dial(route, new byte[1], new Connection.Listener() {
            @Override
            public void onMessage(byte[] message) {}

            @Override
            public void onClosed(String why) {
                closed.countDown();
            }
        });
        try (Socket plain = port.accept()) {
            byte[] header = plain.getInputStream().readNBytes(5);
            var tls = (SSLSocket) site.getSocketFactory().createSocket(plain, new ByteArrayInputStream(header), true);
            tls.setEnabledProtocols(new String[] {version});
            var request = new BufferedReader(new InputStreamReader(tls.getInputStream(), StandardCharsets.US_ASCII));
            assertThat(request.readLine()).startsWith("GET /");
            tls.getOutputStream().write(Bytes.ascii("HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n"));
            closed.await();
            return Bytes.u16(header, 3);
        }
    }

    private static SSLContext siteWithCertificate(Path file) throws Exception {
        var keytool = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        keytool.command().addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=site.example"));
        keytool.command().addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
        assertThat(keytool.start().waitFor()).isZero();
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
        var site = SSLContext.getInstance("TLS");
        site.init(keys.getKeyManagers(), null, null);
        return site;
    }
}
