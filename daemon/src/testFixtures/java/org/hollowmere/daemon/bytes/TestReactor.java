package org.hollowmere.daemon.bytes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.function.BooleanSupplier;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.RouterLoop;

/** Real sockets under a virtual clock, run by the test's own thread. Time moves only when no socket is ready. */
public final class TestReactor implements Reactor, AutoCloseable {
    private static final long TIMEOUT_MILLIS = 300_000;
    private static final long LONGEST_STEP_MILLIS = 5;

    private final Timers timers = new Timers(0);
    private final Selector selector;

    public TestReactor() {
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void runUntil(BooleanSupplier done) {
        long deadline = now() + TIMEOUT_MILLIS;
        while (!done.getAsBoolean()) {
            if (now() > deadline) throw new AssertionError("it never happened");
            turn();
        }
    }

    public void runFor(long millis) {
        long end = now() + millis;
        while (now() < end) turn();
    }

    @Override
    public long now() {
        return timers.now();
    }

    @Override
    public Timer timer(Runnable action) {
        return timers.timer(action);
    }

    @Override
    public Timer after(long delayMillis, Runnable action) {
        return timers.after(delayMillis, action);
    }

    @Override
    public SelectionKey register(SelectableChannel channel, int interest, RouterLoop.Handler handler)
            throws IOException {
        return channel.configureBlocking(false).register(selector, interest, handler);
    }

    /** Closes every socket with the options that it has, as the kernel does when a process is killed. */
    public void dropSockets() throws IOException {
        for (SelectionKey key : selector.keys()) key.channel().close();
    }

    @Override
    public void close() throws IOException {
        dropSockets();
        selector.close();
    }

    private void turn() {
        try {
            int served = selector.selectNow(TestReactor::serve);
            long due = timers.run();
            if (served == 0) timers.advance(Math.min(due, now() + LONGEST_STEP_MILLIS));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void serve(SelectionKey key) {
        try {
            if (key.isValid()) ((RouterLoop.Handler) key.attachment()).onReady(key);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
