package org.hollowmere.node;

import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.spi.AbstractSelectableChannel;
import java.nio.channels.spi.AbstractSelectionKey;
import java.nio.channels.spi.AbstractSelector;
import java.util.Set;

/**
 * Stand-ins for a selector's keys, which notice when an interest changes or a channel is closed. A selector acts on neither
 * until it next selects, so it may be bypassed only while nothing has changed. This is a selector itself only because a
 * channel tells no one else that it is closing.
 */
final class WatchedKeys extends AbstractSelector {
    private final class Key extends AbstractSelectionKey {
        private final SelectableChannel channel;

        @SuppressWarnings("NullAway.Init") // It is set before anyone gets this key.
        private SelectionKey real;

        Key(SelectableChannel channel) {
            this.channel = channel;
        }

        @Override
        public SelectableChannel channel() {
            return channel;
        }

        /**
         * Cancelling calls this. The real selector frees a descriptor only if its key is the last to go, and it may be
         * selecting while another thread closes the channel. So this key is the channel's first, and goes at once.
         */
        @Override
        public Selector selector() {
            if (!isValid()) {
                deregister(this);
                changed = true;
            }
            return WatchedKeys.this;
        }

        @Override
        public int interestOps() {
            return real.interestOps();
        }

        @Override
        public SelectionKey interestOps(int interest) {
            if (real.interestOps() != interest) changed = true;
            real.interestOps(interest);
            return this;
        }

        @Override
        public int readyOps() {
            return real.readyOps();
        }
    }

    private final Selector selector;
    private volatile boolean changed;

    WatchedKeys(Selector selector) {
        super(selector.provider());
        this.selector = selector;
    }

    /** Registers the channel with the real selector, whose key has the returned one as its attachment. */
    SelectionKey watch(SelectableChannel channel, int interest, Object attachment) throws ClosedChannelException {
        // To register a channel again changes its key's interest and attachment.
        var key = (Key) channel.register(this, interest, attachment);
        key.real = channel.register(selector, interest, key);
        changed = true;
        return key;
    }

    boolean haveChanged() {
        return changed;
    }

    /** Comes before each selection. */
    void settle() {
        if (!changed) return;
        changed = false;
        Set<SelectionKey> cancelled = cancelledKeys();
        synchronized (cancelled) {
            for (SelectionKey each : cancelled) ((Key) each).real.cancel();
            cancelled.clear();
        }
    }

    @Override
    protected SelectionKey register(AbstractSelectableChannel channel, int interest, Object attachment) {
        var key = new Key(channel);
        key.attach(attachment);
        return key;
    }

    @Override
    protected void implCloseSelector() {}

    @Override
    public Set<SelectionKey> keys() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Set<SelectionKey> selectedKeys() {
        throw new UnsupportedOperationException();
    }

    @Override
    public int selectNow() {
        throw new UnsupportedOperationException();
    }

    @Override
    public int select(long millis) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int select() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Selector wakeup() {
        throw new UnsupportedOperationException();
    }
}
