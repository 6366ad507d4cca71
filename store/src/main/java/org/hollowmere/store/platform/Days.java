package org.hollowmere.store.platform;

import java.time.Duration;

/** Hosts see times only as days since 1970 in UTC, which show nothing of the writer's clock. */
public final class Days {
    public static final int PER_WEEK = 7;

    private static final long MILLIS = Duration.ofDays(1).toMillis();

    private Days() {}

    public static int of(long unixMillis) {
        return (int) (unixMillis / MILLIS);
    }

    public static int week(int day) {
        return day / PER_WEEK;
    }
}
