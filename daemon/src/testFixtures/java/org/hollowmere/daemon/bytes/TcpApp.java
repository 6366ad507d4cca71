package org.hollowmere.daemon.bytes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An application's end of a TCP connection. While it waits, it runs the reactor. */
public final class TcpApp implements AutoCloseable {
    public enum Ending {
        CLOSED,
        RESET
    }

    private final TestReactor reactor;
    private final SocketChannel channel;
    private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    private final ByteArrayOutputStream received = new ByteArrayOutputStream();
    private @Nullable Ending ending;

    TcpApp(TestReactor reactor, SocketChannel channel) throws IOException {
        this.reactor = reactor;
        this.channel = channel;
        channel.configureBlocking(false);
        if (channel.supportedOptions().contains(StandardSocketOptions.TCP_NODELAY))
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    }

    public TcpApp write(String text) {
        return write(text.getBytes(ISO_8859_1));
    }

    public TcpApp write(byte[] bytes) {
        ByteBuffer rest = ByteBuffer.wrap(bytes);
        reactor.runUntil(() -> offer(rest));
        return this;
    }

    /** Writes as fast as the router reads, for at most so long, and closes. The kernel's delays take no time. */
    public void uploadAndClose(int bytes, long millis) throws IOException {
        ByteBuffer rest = ByteBuffer.allocateDirect(bytes);
        long end = reactor.now() + millis;
        reactor.expect(channel, SelectionKey.OP_READ);
        reactor.runUntil(() -> offer(rest) || reactor.now() >= end);
        close();
    }

    /** Reads as fast as the router writes, to the end. The kernel's delays take no time. */
    public Ending drain() throws IOException {
        SocketChannel routersEnd = reactor.expect(channel, SelectionKey.OP_WRITE);
        reactor.runUntil(() ->
                poll() >= 0 && (!routersEnd.isOpen() || routersEnd.socket().isOutputShutdown()));
        while (ending == null) poll();
        return ending;
    }

    /** Writes what fits. True if that was everything. */
    public boolean offer(ByteBuffer bytes) {
        try {
            channel.write(bytes);
            return !bytes.hasRemaining();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads what has arrived, and returns how many bytes are now buffered. */
    public int poll() {
        try {
            while (ending == null && channel.read(buffer.clear()) != 0) {
                if (buffer.position() == 0) ending = Ending.CLOSED;
                received.write(buffer.array(), 0, buffer.position());
            }
        } catch (IOException _) {
            ending = Ending.RESET;
        }
        return received.size();
    }

    /** Reads no more than this, and leaves the rest in the kernel. */
    public void pollAtMost(int count) throws IOException {
        channel.read(buffer.clear().limit(count));
        received.write(buffer.array(), 0, buffer.position());
    }

    public byte[] readBytes(int count) {
        reactor.runUntil(() -> poll() >= count);
        byte[] all = received.toByteArray();
        received.reset();
        received.write(all, count, all.length - count);
        return Arrays.copyOf(all, count);
    }

    public String read(int count) {
        return new String(readBytes(count), ISO_8859_1);
    }

    public String readLine() {
        reactor.runUntil(() -> poll() > 0 && received.toString(ISO_8859_1).contains("\n"));
        return read(received.toString(ISO_8859_1).indexOf('\n') + 1).strip();
    }

    public String ask(String line) {
        return write(line + "\n").readLine();
    }

    public @Nullable Ending ending() {
        reactor.runUntil(() -> poll() >= 0 && ending != null);
        return ending;
    }

    public void shutOutput() throws IOException {
        channel.shutdownOutput();
    }

    public void reset() throws IOException {
        channel.setOption(StandardSocketOptions.SO_LINGER, 0);
        close();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
