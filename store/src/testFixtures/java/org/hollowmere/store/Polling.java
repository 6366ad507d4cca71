package org.hollowmere.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for what other threads do. */
public final class Polling {
    /** Only there to end a test that hangs. */
    private static final Duration LIMIT = Duration.ofMinutes(3);

    private Polling() {}

    public static void await(String what, Callable<Boolean> condition) throws Exception {
        for (long start = System.nanoTime(); !condition.call(); Thread.sleep(50)) {
            assertThat(Duration.ofNanos(System.nanoTime() - start))
                    .as("waiting for " + what)
                    .isLessThan(LIMIT);
        }
    }
}
