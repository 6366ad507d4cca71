package org.hollowmere.node;

import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.util.function.Consumer;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/** A clock, with its timers, that runs only while a device that sleeps is online. */
final class OnlineClock implements Reactor {
    private final Reactor loop;
    private final Sleep sleep;
    private final Consumer<Runnable> runner;
    private final Timers timers;
    private long advancedAt;

    OnlineClock(Reactor loop, Sleep sleep, Consumer<Runnable> runner) {
        this.loop = loop;
        this.sleep = sleep;
        this.runner = runner;
        advancedAt = loop.now();
        timers = new Timers(advancedAt);
    }

    /** Follows each advance of the loop's own clock. */
    void advance() {
        if (sleep.isOnline()) timers.advance(now() + loop.now() - advancedAt);
        advancedAt = loop.now();
    }

    /** Runs the timers that are due, and returns the next one's deadline on the loop's clock. */
    long run() {
        long due = timers.run();
        return due == Timers.NEVER || !sleep.isOnline() ? Timers.NEVER : loop.now() + due - now();
    }

    @Override
    public long now() {
        return timers.now();
    }

    @Override
    public long lagMillis() {
        return loop.lagMillis();
    }

    @Override
    public Timer timer(Runnable action) {
        return timers.timer(() -> runner.accept(action));
    }

    @Override
    public Timer after(long delayMillis, Runnable action) {
        return timers.after(delayMillis, () -> runner.accept(action));
    }

    @Override
    public SelectionKey register(SelectableChannel channel, int interest, RouterLoop.Handler handler)
            throws IOException {
        return loop.register(channel, interest, handler);
    }
}
