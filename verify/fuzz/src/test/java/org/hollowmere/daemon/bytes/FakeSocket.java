package org.hollowmere.daemon.bytes;

import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketOption;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.channels.spi.SelectorProvider;
import java.util.Set;

/** A local connection with no kernel under it. What is written to it is thrown away. */
public final class FakeSocket extends SocketChannel {
    private ByteBuffer input = ByteBuffer.allocate(0);
    private boolean ended;

    FakeSocket() {
        super(SelectorProvider.provider());
    }

    void add(byte[] bytes) {
        input = ByteBuffer.allocate(input.remaining() + bytes.length)
                .put(input)
                .put(bytes)
                .flip();
    }

    void end() {
        ended = true;
    }

    @Override
    public int read(ByteBuffer into) {
        int count = Math.min(into.remaining(), input.remaining());
        into.put(input.slice(input.position(), count));
        input.position(input.position() + count);
        return count == 0 && ended ? -1 : count;
    }

    @Override
    public int write(ByteBuffer from) {
        int count = from.remaining();
        from.position(from.limit());
        return count;
    }

    @Override
    public <T> SocketChannel setOption(SocketOption<T> name, T value) {
        return this;
    }

    @Override
    public SocketChannel shutdownOutput() {
        return this;
    }

    @Override
    protected void implCloseSelectableChannel() {}

    @Override
    protected void implConfigureBlocking(boolean block) {}

    // The daemon calls none of the rest on a connection that it has accepted.

    @Override
    public long read(ByteBuffer[] into, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] from, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SocketChannel bind(SocketAddress local) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <T> T getOption(SocketOption<T> name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Set<SocketOption<?>> supportedOptions() {
        return Set.of();
    }

    @Override
    public SocketChannel shutdownInput() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket socket() {
        return new Socket() {
            @Override
            public InetAddress getLocalAddress() {
                return InetAddress.getLoopbackAddress();
            }
        };
    }

    @Override
    public boolean isConnected() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isConnectionPending() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean connect(SocketAddress remote) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean finishConnect() {
        throw new UnsupportedOperationException();
    }

    @Override
    public SocketAddress getRemoteAddress() {
        return UnixDomainSocketAddress.of("");
    }

    @Override
    public SocketAddress getLocalAddress() {
        return UnixDomainSocketAddress.of("");
    }
}
