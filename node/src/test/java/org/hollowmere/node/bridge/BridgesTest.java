package org.hollowmere.node.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cards, and the files that hold them. */
class BridgesTest {
    private final Crypto crypto = new SodiumCrypto();
    private final String first = card("https://one.example", 0x2c000001, "");
    private final String second = card("https://two.example:8443/", 0x2c000002, "");

    BridgesTest() throws Malformed {}

    @Test
    void withoutAProxyNoRouteNeedsDns() throws Problem {
        assertThat(parse(first + "\n" + second).routes())
                .extracting(Route::target)
                .containsExactly(
                        at("44.0.0.1", 443),
                        at("44.0.0.2", 8443),
                        at("64:ff9b::44.0.0.1", 443),
                        at("64:ff9b::44.0.0.2", 8443));
    }

    @Test
    void aProxyIsGivenTheNameFirst() throws Problem {
        List<Route> routes =
                parse(first + "\nproxy socks5://ada:s%40cret@localhost:1080").routes();

        assertThat(routes)
                .extracting(Route::target)
                .containsExactly(InetSocketAddress.createUnresolved("one.example", 443), at("44.0.0.1", 443));
        assertThat(routes)
                .extracting(Route::proxy)
                .containsOnly(new Proxy(true, at("127.0.0.1", 1080), "ada", "s@cret"));
    }

    @Test
    void aFileAsPeopleSaveItGivesTheSameBridges(@TempDir Path folder) throws Exception {
        String text = "# From Ada\r\n\r\n  " + first.toUpperCase(Locale.ROOT) + " \r\n"
                + second.replaceAll(".{40}", "$0\r\n") + "\r\n" + second;
        Bridges bridges = Bridges.read(Files.writeString(folder.resolve("bridges"), text));

        assertThat(bridges.addresses()).isEqualTo(parse(first + "\n" + second).addresses());
        assertThat(parse(String.join("\n", bridges.revealLines()))).isEqualTo(bridges);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE"})
    void soDoesOneWithAByteOrderMarkAndQuotes(Charset charset, @TempDir Path folder) throws Exception {
        String proxy = "proxy http://192.0.2.1:3128";
        String text = "\ufeff“" + first + "”\u00a0\r\n" + proxy + "\r\n";

        assertThat(Bridges.read(Files.write(folder.resolve("bridges"), text.getBytes(charset))))
                .isEqualTo(parse(first + "\n" + proxy));
    }

    /** Its end was dropped without a word, and the bridge was dialled without the proxy. */
    @Test
    void aFileWithTooManyBytesIsRefusedHoweverFewLettersItHas(@TempDir Path folder) throws Exception {
        String text = first + "\n# " + "я".repeat(40_000) + "\nproxy socks5://127.0.0.1:9050";
        Path file = Files.writeString(folder.resolve("bridges"), text);

        assertThatThrownBy(() -> Bridges.read(file)).hasMessageContaining("longer than 64 KiB");
    }

    @Test
    void aCardWithAnyLetterChangedOrMissingIsRefused() {
        for (int at = BridgeCard.PREFIX.length(); at < first.length(); at++) {
            String changed = first.substring(0, at) + (first.charAt(at) == 'a' ? 'b' : 'a') + first.substring(at + 1);
            for (String text : List.of(changed, first.substring(0, at)))
                assertThatThrownBy(() -> parse(second + "\n" + text)).hasMessageContaining("Line 2");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "proxy http://proxy.example:3128, by its IP address",
        "proxy 192.0.2.1:3128, written like",
        "proxy https://192.0.2.1:3128, written like",
        "proxy socks5://192.0.2.1, written like",
        "hollowmere:abcd, starts with hollowmere-bridge:"
    })
    void aBadLineIsNamedWithItsCause(String line, String cause) {
        assertThatThrownBy(() -> parse(first + "\n" + line)).hasMessageContainingAll("Line 2", cause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "# nothing", "proxy http://192.0.2.1:3128"})
    void aFileWithNoCardIsNotTakenForLeaveToUseUdp(String text) {
        assertThatThrownBy(() -> parse(text)).hasMessageContaining("no bridge's card");
    }

    @Test
    void aPluggableTransportsCardIsNeverDialledDirectly() throws Malformed {
        String card = card("http://44.0.0.3:443", 0x2c000003, "cert=abc;iat-mode=0");

        assertThatThrownBy(() -> parse(card)).hasMessageContaining("pluggable transport");
        assertThatThrownBy(() -> parse(card + "\nproxy http://192.0.2.1:3128"))
                .hasMessageContaining("pluggable transport");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "example.org",
                "https://example.org/path",
                "https://a@example.org",
                "wss://example.org",
                "https://example.org:0"
            })
    void aSiteIsOnlyAHostAndAPort(String site) {
        assertThatThrownBy(() -> card(site, 0x2c000001, "")).hasMessageContaining("https://example.org");
    }

    private String card(String site, int address, String transport) throws Malformed {
        return BridgeCard.of(new byte[Crypto.KEY], site, List.of(Endpoint.ipv4(address, 0)), transport)
                .revealText(crypto);
    }

    private static Bridges parse(String text) throws Problem {
        return Bridges.parse(text, "the test");
    }

    private static InetSocketAddress at(String address, int port) {
        return new InetSocketAddress(InetAddress.ofLiteral(address), port);
    }
}
