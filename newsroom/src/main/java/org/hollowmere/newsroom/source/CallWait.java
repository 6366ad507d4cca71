package org.hollowmere.newsroom.source;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;

/**
 * The random wait between joining and calling. A phone stops a tab while its screen is locked, and routers see it come
 * back as they saw it start. So after such a stop the wait begins again.
 */
final class CallWait {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** By then its links have failed, and it dials anew. */
    static final Duration STOPPED = Duration.ofSeconds(10);

    private final RandomDelay delay;
    private final LongSupplier nanoTime;

    /** The other clock may stand still during a stop. */
    private final LongSupplier wallClock;

    private long lookedAt;
    private long endsAt;

    CallWait(RandomDelay delay, LongSupplier nanoTime, LongSupplier wallClock) {
        this.delay = delay;
        this.nanoTime = nanoTime;
        this.wallClock = wallClock;
        lookedAt = wallClock.getAsLong();
        endsAt = nanoTime.getAsLong() + delay.draw().toNanos();
    }

    /** It notices stops for as long as the router runs. */
    static CallWait begin(RandomDelay delay, BooleanSupplier isRunning) {
        var wait = new CallWait(delay, Platform.current()::nanoTime, Platform.current()::wallClock);
        var _ = Platform.current().start(() -> {
            try {
                for (; isRunning.getAsBoolean(); Futures.sleep(LOOK_EVERY)) wait.left();
            } catch (InterruptedIOException _) {
                // The program is ending.
            }
        });
        return wait;
    }

    synchronized Duration left() {
        long now = nanoTime.getAsLong();
        long date = wallClock.getAsLong();
        if (date - lookedAt >= STOPPED.toMillis()) endsAt = now + delay.draw().toNanos();
        lookedAt = date;
        return Duration.ofNanos(Math.max(0, endsAt - now));
    }
}
