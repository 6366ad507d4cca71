package org.hollowmere.node.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.NoiseChannel;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.bridge.BridgeStatus.Counter;
import org.hollowmere.node.bridge.BridgeStatus.Warning;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bytes of HTTP and WebSocket on a bridge's port, as a browser needs them. */
class BridgeServerTest {
    private final Crypto crypto = new SodiumCrypto();
    private final byte[] key = crypto.agreementPublic(new byte[Crypto.KEY]);
    private final String hello;
    private final BridgeServer server;
    private final Socket socket;

    BridgeServerTest() throws IOException, Malformed {
        var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = new BridgeServer(loopback, null, new byte[Crypto.KEY], Internet.TESTNET, BridgeLimits.of(1_000));
        socket = new Socket(loopback.getAddress(), server.address().getPort());
        byte[] payload = new Hello(new byte[Hello.TOKEN], new byte[Hello.TOKEN]).toBytes();
        hello = Base32.encode(new NoiseChannel.Dial(crypto, new SplittableRandom(1), key, payload).message());
    }

    @AfterEach
    void close() throws IOException {
        socket.close();
        server.close();
    }

    @Test
    void theHelloIsTheSubprotocolAndTheAnswerRepeatsIt() throws IOException {
        assertThat(ask("Sec-WebSocket-Protocol: " + hello, "Origin: null", "Cookie: session=the-site's-own"))
                .startsWith("HTTP/1.1 101 ")
                .containsIgnoringCase("sec-websocket-protocol: " + hello + "\r\n");
    }

    @Test
    void anyOtherSubprotocolIsAStrangers() throws IOException {
        assertThat(ask("Sec-WebSocket-Protocol: chat, " + hello)).startsWith("HTTP/1.1 404 ");
        assertThat(server.status().orElseThrow().counters()).containsEntry(Counter.REFUSED_STRANGERS, 1L);
    }

    /** The client's frames have a mask of zeros. */
    @ParameterizedTest
    @CsvSource({
        "going away, 8882 00000000 03e9, 8802 03e9",
        "no status, 8880 00000000, 8800",
        "text, 8181 00000000 41, 8816 03eb"
    })
    void aCloseFrameComesBeforeTheEnd(String what, String sent, String answer) throws IOException {
        ask("Sec-WebSocket-Protocol: " + hello);
        InputStream in = socket.getInputStream();
        in.skipNBytes(in.readNBytes(2)[1]); // Noise's second message.
        socket.getOutputStream().write(HexFormat.of().parseHex(sent.replace(" ", "")));

        assertThat(HexFormat.of().formatHex(in.readAllBytes())).as(what).startsWith(answer.replace(" ", ""));
    }

    @Test
    void aSiteWhoseBlockWouldLogUsersIsReported() throws IOException {
        ask("Sec-WebSocket-Protocol: " + hello, "X-Real-IP: 192.0.2.1");

        assertThat(server.status().orElseThrow().warnings()).containsExactly(Warning.OLD_SITE_BLOCK);
    }

    @Test
    void aFullBridgeSaysSoToThoseWhoHaveItsCard() throws Exception {
        var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var thread = new EventThread(() -> {});
        try (var full =
                new BridgeServer(loopback, null, new byte[Crypto.KEY], Internet.TESTNET, new BridgeLimits(1, 0))) {
            var card = BridgeCard.of(key, "http://127.0.0.1", List.of(Endpoint.ipv4(0x7f000001, 0)), "");
            var told = new CompletableFuture<String>();
            var _ = new WebSocketDialler(thread, crypto)
                    .dial(new Route(card, full.address(), null), Base32.decode(hello), new Connection.Listener() {
                        @Override
                        public void onMessage(byte[] message) {
                            told.complete("it was let in");
                        }

                        @Override
                        public void onClosed(String why) {
                            told.complete(why);
                        }
                    });

            assertThat(told.join()).isEqualTo("it is full");
        } finally {
            thread.close(() -> {});
        }
    }

    /** Returns the head of the answer. */
    private String ask(String... headers) throws IOException {
        String request = """
                GET %s HTTP/1.1\r
                Upgrade: websocket\r
                Connection: Upgrade\r
                Sec-WebSocket-Version: 13\r
                Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
                %s\r
                \r
                """.formatted(BridgeCard.pathOf(key, crypto), String.join("\r\n", headers));
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0)
            head.append((char) socket.getInputStream().readNBytes(1)[0]);
        return head.toString();
    }
}
