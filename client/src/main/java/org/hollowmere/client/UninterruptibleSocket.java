package org.hollowmere.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/**
 * Blocking reads and writes that an interrupt does not end. A blocking channel is closed when its thread is interrupted,
 * so this one is non-blocking, and waits in selectors. One thread may read while another writes.
 */
final class UninterruptibleSocket implements ReadableByteChannel {
    private final SocketChannel channel;
    private final Selector readable;
    private final Selector writable;

    private UninterruptibleSocket(SocketChannel channel, Selector readable, Selector writable) {
        this.channel = channel;
        this.readable = readable;
        this.writable = writable;
    }

    /** It closes the channel if it fails. */
    static UninterruptibleSocket of(SocketChannel channel) throws IOException {
        Selector readable = null;
        Selector writable = null;
        try {
            readable = Selector.open();
            writable = Selector.open();
            channel.configureBlocking(false).register(readable, SelectionKey.OP_READ);
            channel.register(writable, SelectionKey.OP_WRITE);
            return new UninterruptibleSocket(channel, readable, writable);
        } catch (IOException e) {
            try (channel;
                    Selector first = readable;
                    Selector second = writable) {
                throw e;
            }
        }
    }

    @Override
    public int read(ByteBuffer bytes) throws IOException {
        while (true) {
            int count = channel.read(bytes);
            if (count != 0 || !bytes.hasRemaining()) return count;
            await(readable);
        }
    }

    void writeAll(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            if (channel.write(bytes) == 0) await(writable);
        }
    }

    void shutdownOutput() throws IOException {
        channel.shutdownOutput();
    }

    @Override
    public boolean isOpen() {
        return channel.isOpen();
    }

    @Override
    public void close() throws IOException {
        try (readable;
                writable) {
            channel.close();
        }
    }

    /** A selector does not wait while the thread's interrupt is set, so that is put aside meanwhile. */
    private static void await(Selector selector) throws IOException {
        boolean interrupted = Thread.interrupted();
        try {
            selector.select(key -> {});
        } catch (ClosedSelectorException e) {
            throw new AsynchronousCloseException();
        } finally {
            if (interrupted) Thread.currentThread().interrupt();
        }
    }
}
