package org.hollowmere.store.host;

import java.time.Duration;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;

/**
 * The last moment at which a group may have lost a confirmed record. Its date came from some host's clock, which may have been
 * fast. So hosts also keep and pass on its age, by their monotonic clocks, and give no date that is too late for that age.
 * It is used under the lock of its {@link Seat}.
 */
final class Break {
    /** Two hosts' clocks may differ so much, and the age takes a round trip to come. */
    private static final long SLACK_MILLIS = 4 * NetworkTime.MAX_ERROR_MILLIS;

    /** A monotonic clock gains or loses less than one part in so many. */
    private static final int DRIFT = 1000;

    private static final Duration MAX_AGE = Duration.ofDays(36_500);

    private final long dated;
    private final long nanoTime;
    private long shown;

    private Break(long dated, long nanoTime) {
        this.dated = dated;
        this.nanoTime = nanoTime;
        shown = dated;
    }

    /** An age that is too small is safe: it only lets a late date stand. */
    static Break of(long date, long ageMillis) {
        long age = Math.clamp(ageMillis, 0, MAX_AGE.toMillis());
        return new Break(
                date, Platform.current().nanoTime() - Duration.ofMillis(age).toNanos());
    }

    static Break later(Break a, Break b) {
        return new Break(Math.max(a.dated, b.dated), a.nanoTime - b.nanoTime > 0 ? a.nanoTime : b.nanoTime);
    }

    /** As it was first given. */
    long dated() {
        return dated;
    }

    /** What clients are told. They take a change for news, so it changes only when a clock turns out to have been wrong. */
    long date() {
        return shown;
    }

    long ageMillis() {
        return Futures.since(nanoTime).toMillis();
    }

    /** A date that is too early could hide a loss, so it takes both of this host's clocks to move one back. */
    void onTime(long networkTime) {
        long now = Math.max(networkTime, Platform.current().wallClock());
        long age = ageMillis();
        long byAge = Math.max(1, now - age);
        if (shown > now || Math.abs(shown - byAge) > SLACK_MILLIS + age / DRIFT) shown = Math.min(dated, byAge);
    }
}
