package org.hollowmere.node;

import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A {@link Poller} on the JDK's selector. */
final class SelectorPoller implements Poller {
    private final CoreWaitMeter coreWait = new CoreWaitMeter(CoreWaitMeter.OWN_THREAD);
    private final Selector selector;
    private final Consumer<SelectionKey> serve = this::serve;
    private Runnable first = () -> {};

    SelectorPoller() throws IOException {
        selector = Selector.open();
    }

    @Override
    public void poll(long millis, Runnable beforeEach) throws IOException {
        first = beforeEach;
        if (millis > 0) selector.select(serve, millis);
        else selector.selectNow(serve);
    }

    @Override
    public void wake() {
        selector.wakeup();
    }

    @Override
    public SelectionKey register(SelectableChannel channel, int interest, RouterLoop.Handler handler)
            throws IOException {
        return channel.configureBlocking(false).register(selector, interest, handler);
    }

    @Override
    public void close() throws IOException {
        try (selector) {
            selector.keys().forEach(SelectorPoller::closeChannel);
        }
    }

    private void serve(SelectionKey key) {
        first.run();
        try {
            if (key.isValid()) ((RouterLoop.Handler) key.attachment()).onReady(key);
        } catch (IOException _) {
            closeChannel(key);
        }
    }

    private static void closeChannel(SelectionKey key) {
        try {
            key.channel().close();
        } catch (IOException _) {
            key.cancel();
        }
    }

    @Override
    public long takeCoreWaitPercent() {
        return coreWait.takePercent();
    }

    @Override
    public void rest(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }
}
