package org.hollowmere.node;

import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.hollowmere.core.link.CoreUse;
import org.hollowmere.node.EpollShortcut.Ready;
import org.jspecify.annotations.Nullable;

/** A {@link Poller} on the JDK's selector, which it bypasses where it can. */
final class SelectorPoller implements Poller {
    private static final int NONE = -1;

    private final CoreWaitMeter coreWait = new CoreWaitMeter(CoreWaitMeter.OWN_THREAD);
    private final IdleCoresMeter idleCores = new IdleCoresMeter(Path.of("/proc"));
    private final Selector selector;
    private final WatchedKeys keys;
    private final Consumer<SelectionKey> serve = this::serve;
    private Runnable first = () -> {};

    /** The socket's descriptor, until a shortcut has been looked for. Only a selection makes the kernel watch it. */
    private int expected = NONE;

    private @Nullable SelectableChannel socket;
    private @Nullable EpollShortcut shortcut;

    SelectorPoller() throws IOException {
        selector = Selector.open();
        keys = new WatchedKeys(selector);
    }

    @Override
    public boolean poll(long millis, Runnable beforeEach) throws IOException {
        if (shortcut == null || keys.haveChanged()) {
            select(millis, beforeEach);
            return false;
        }
        Ready ready = shortcut.await(millis);
        if (ready == Ready.OTHERS) select(0, beforeEach);
        return ready == Ready.ONLY_THE_SOCKET;
    }

    private void select(long millis, Runnable beforeEach) throws IOException {
        first = beforeEach;
        keys.settle();
        if (millis > 0) selector.select(serve, millis);
        else selector.selectNow(serve);
        if (socket == null || !socket.isOpen()) shortcut = null; // Its descriptor may go to another channel.
        else if (expected != NONE) shortcut = EpollShortcut.find(expected);
        expected = NONE;
    }

    @Override
    public void expectPacketsAt(SelectableChannel channel, int descriptor) {
        socket = channel;
        expected = descriptor;
    }

    @Override
    public void wake() {
        selector.wakeup();
    }

    @Override
    public SelectionKey register(SelectableChannel channel, int interest, RouterLoop.Handler handler)
            throws IOException {
        return keys.watch(channel.configureBlocking(false), interest, handler);
    }

    @Override
    public void close() throws IOException {
        try (selector;
                coreWait) {
            selector.keys().forEach(SelectorPoller::closeChannel);
        }
    }

    private void serve(SelectionKey real) {
        var key = (SelectionKey) real.attachment();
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
    public CoreUse takeCoreUse() {
        long waitPercent = coreWait.takePercent();
        return new CoreUse(waitPercent, idleCores.takePercent(waitPercent));
    }

    @Override
    public void rest(long millis) {
        if (millis <= 0) return;
        if (shortcut != null) shortcut.sleep(millis);
        else LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }
}
