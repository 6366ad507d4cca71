package org.hollowmere.newsroom.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.node.bridge.BridgeCard;
import org.hollowmere.node.bridge.Bridges;
import org.junit.jupiter.api.Test;

class BridgeChoiceTest {
    private static final String TOR = "proxy socks5://127.0.0.1:9050";

    @Test
    void aPastedCardIsReachedThroughTheProxyOfTheBridgeFile() throws Exception {
        var joining = new BootstrapOptions(List.of(), true, 1, Bridges.parse(card(1) + "\n" + TOR, "the file"));
        String another = "proxy socks5://127.0.0.1:9150";

        assertThat(BridgeChoice.through(card(2), joining).bridges().revealLines())
                .containsExactly(card(2), TOR);
        assertThat(BridgeChoice.through(card(2) + "\n" + another, joining)
                        .bridges()
                        .revealLines())
                .containsExactly(card(2), another);
        assertThat(BridgeChoice.through(" ", joining)).isEqualTo(joining);
    }

    private static String card(int port) throws Exception {
        var crypto = new SodiumCrypto();
        var address = UdpSocket.endpointOf(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return BridgeCard.of(
                        crypto.agreementPublic(new byte[Crypto.KEY]), "http://127.0.0.1:" + port, List.of(address), "")
                .revealText(crypto);
    }
}
