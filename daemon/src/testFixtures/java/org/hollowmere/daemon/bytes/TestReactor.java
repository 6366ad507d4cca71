package org.hollowmere.daemon.bytes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.RouterLoop;

/** Real sockets under a virtual clock, run by the test's own thread. Time moves only when no socket is ready. */
public final class TestReactor implements Reactor, AutoCloseable {
    public long lagMillis;

    private static final long TIMEOUT_MILLIS = 300_000;
    private static final long LONGEST_STEP_MILLIS = 5;

    private final Timers timers = new Timers(0);
    private final Selector selector;

    /** The operations for which a socket is sure to become ready, however long the kernel takes. */
    private final Map<SelectionKey, Integer> due = new HashMap<>();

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

    /**
     * This application will keep its router's end ready for an operation, by writing or reading without pause until the end.
     * So if the router waits for that, only the kernel is late, as it is by 40 ms with a delayed ack. Time then stands still,
     * or that delay would count as minutes. Returns the router's end.
     */
    SocketChannel expect(SocketChannel application, int operation) throws IOException {
        for (SelectionKey key : selector.keys()) {
            if (key.isValid()
                    && key.channel() instanceof SocketChannel end
                    && application.getLocalAddress().equals(end.getRemoteAddress())
                    && application.getRemoteAddress().equals(end.getLocalAddress())) {
                due.put(key, operation);
                return end;
            }
        }
        throw new AssertionError("the router has no end of this connection");
    }

    @Override
    public long lagMillis() {
        return lagMillis;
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
            long next = timers.run();
            if (served == 0 && !isKernelLate()) timers.advance(Math.min(next, now() + LONGEST_STEP_MILLIS));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isKernelLate() {
        due.keySet().removeIf(key -> !key.isValid());
        for (var each : due.entrySet()) {
            if ((each.getKey().interestOps() & each.getValue()) != 0) return true;
        }
        return false;
    }

    private static void serve(SelectionKey key) {
        try {
            if (key.isValid()) ((RouterLoop.Handler) key.attachment()).onReady(key);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
