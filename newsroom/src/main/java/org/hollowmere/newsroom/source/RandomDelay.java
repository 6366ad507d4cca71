package org.hollowmere.newsroom.source;

import java.time.Duration;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.store.platform.Platform;

/**
 * A wait of a length drawn uniformly. The routers that a source dials see the program start and stop, and a host sees the
 * call. Without waits, whoever is both can match the times to the second. See journal/bugs/start-dates-the-tip.md.
 */
public record RandomDelay(Duration least, Duration most) {
    public static final RandomDelay NONE = new RandomDelay(Duration.ZERO, Duration.ZERO);
    public static final RandomDelay BEFORE_CALLING = new RandomDelay(Duration.ofSeconds(30), Duration.ofMinutes(5));
    public static final RandomDelay BEFORE_LEAVING = new RandomDelay(Duration.ZERO, Duration.ofMinutes(2));

    /** Unless its source has chosen otherwise. */
    public static RandomDelay beforeCalling(BootstrapOptions joining) {
        return joining.isPrivateNetwork() ? NONE : BEFORE_CALLING;
    }

    public Duration draw() {
        return Duration.ofMillis(Platform.current().random().nextLong(least.toMillis(), most.toMillis() + 1));
    }
}
