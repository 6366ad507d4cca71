package org.hollowmere.newsroom.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.type;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.rpc.StreamNetwork;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SlowClientRouterTest {
    @Test
    void aRouterWhoseThreadIsLateIsWaitedFor() throws Exception {
        try (var router = startAlone()) {
            loopOf(router)
                    .execute(() -> new CompletableFuture<Boolean>()
                            .completeOnTimeout(true, 12, TimeUnit.SECONDS)
                            .join());

            assertThatCode(router::savedPeers).doesNotThrowAnyException();
        }
    }

    @Test
    void aRouterThatHasFailedIsNot() throws Exception {
        try (var router = startAlone()) {
            loopOf(router).execute(() -> {
                throw new IllegalStateException();
            });

            assertThatThrownBy(router::savedPeers).hasMessageContaining("has failed");
        }
    }

    @Test
    void theTimeIsWaitedForWhileTheRouterRuns() throws Exception {
        try (var router = startAlone()) {
            RouterLoop loop = loopOf(router);
            var opening = new FutureTask<>(() -> new StreamNetwork(loop, Seed.generate(new SecureRandom()), null));
            loop.execute(opening);
            var time = new FutureTask<>(opening.get()::now);
            Thread.ofVirtual().start(time);
            Futures.sleep(Duration.ofSeconds(2));
            assertThat(time).isNotDone();

            loop.stop();
            assertThatThrownBy(() -> time.get(30, TimeUnit.SECONDS)).hasCauseInstanceOf(IOException.class);
        }
    }

    private static ClientRouter startAlone() throws Problem {
        List<String> cards = Stream.of(9, 10, 11)
                .map(port -> RouterInfo.introduction(
                                Seed.generate(new SecureRandom()), Endpoint.ipv4(0x7f00_0001, port), new SodiumCrypto())
                        .revealText())
                .toList();
        return ClientRouter.start(new BootstrapOptions(cards, true, 1_000), new byte[0]);
    }

    private static RouterLoop loopOf(ClientRouter router) {
        return assertThat(router).extracting("loop", type(RouterLoop.class)).actual();
    }
}
