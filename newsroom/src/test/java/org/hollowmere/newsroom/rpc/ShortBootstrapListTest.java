package org.hollowmere.newsroom.rpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class ShortBootstrapListTest {
    /** The addresses are on loopback, so that nothing leaves the machine if the list is accepted. */
    @Test
    void threeCardsInTwoSubnetsAreRefused() {
        List<String> cards = Stream.of(9, 9, 10)
                .map(port -> RouterInfo.introduction(
                                Seed.generate(new SecureRandom()), Endpoint.ipv4(0x7f00_0001, port), new SodiumCrypto())
                        .revealText())
                .toList();
        assertThatThrownBy(() -> ClientRouter.start(new BootstrapOptions(cards, true, 1_000), new byte[0])
                        .close())
                .hasMessageContaining("too short to be safe");
    }
}
