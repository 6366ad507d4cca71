package org.hollowmere.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class KernelKeyTest {
    private static final Duration LONG = Duration.ofMinutes(10);

    private final String name = UUID.randomUUID().toString();

    @Test
    @Timeout(120)
    void anotherThreadReadsTheLatestBytesUntilTheyExpire() throws Exception {
        assumeTrue(
                KernelKey.named(name)
                        .filter(key -> key.write(new byte[] {1}, LONG))
                        .isPresent(),
                "no keyring");
        assertThat(key().write(new byte[] {2, 3}, LONG)).isTrue();
        assertThat(key().write(new byte[100_000], LONG)).isFalse();

        assertThat(CompletableFuture.supplyAsync(key()::read, task -> new Thread(task).start())
                        .get()
                        .orElseThrow())
                .containsExactly(2, 3);

        assertThat(key().write(new byte[] {4}, Duration.ofSeconds(1))).isTrue();
        while (key().read().isPresent()) Thread.sleep(100);
    }

    private KernelKey key() {
        return KernelKey.named(name).orElseThrow();
    }
}
