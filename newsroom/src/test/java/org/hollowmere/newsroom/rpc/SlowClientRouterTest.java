package org.hollowmere.newsroom.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.InstanceOfAssertFactories.type;

import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.node.RouterLoop;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class SlowClientRouterTest {
    @Test
    @ExpectedToFail("A router thread that is late by 10 s is reported as having failed")
    void aRouterWhoseThreadIsLateIsWaitedFor() throws Exception {
        List<String> cards = Stream.of(9, 10, 11)
                .map(port -> RouterInfo.introduction(
                                Seed.generate(new SecureRandom()), Endpoint.ipv4(0x7f00_0001, port), new SodiumCrypto())
                        .revealText())
                .toList();
        try (var router = ClientRouter.start(new BootstrapOptions(cards, true, 1_000), new byte[0])) {
            RouterLoop loop = assertThat(router)
                    .extracting("loop", type(RouterLoop.class))
                    .actual();
            loop.execute(() -> new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, 12, TimeUnit.SECONDS)
                    .join());

            assertThatCode(router::savedPeers).doesNotThrowAnyException();
        }
    }
}
