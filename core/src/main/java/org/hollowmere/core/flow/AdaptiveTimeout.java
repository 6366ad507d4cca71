package org.hollowmere.core.flow;

import java.util.function.LongSupplier;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * A timeout that is extended while answers are known to be late. The extension is read when the time is up, since
 * whatever makes this answer late has by then shown in others.
 */
public final class AdaptiveTimeout {
    private final Timers timers;
    private final LongSupplier extensionMillis;
    private final Runnable action;
    private final Timer timer;
    private long dueAt;

    public AdaptiveTimeout(Timers timers, LongSupplier extensionMillis, Runnable action) {
        this.timers = timers;
        this.extensionMillis = extensionMillis;
        this.action = action;
        timer = timers.timer(this::onTimer);
    }

    public void after(long millis) {
        dueAt = timers.now() + millis;
        timer.at(dueAt);
    }

    public boolean isSet() {
        return timer.isSet();
    }

    public void cancel() {
        timer.cancel();
    }

    private void onTimer() {
        long extendedTo = dueAt + extensionMillis.getAsLong();
        if (timers.now() < extendedTo) timer.at(extendedTo);
        else action.run();
    }
}
