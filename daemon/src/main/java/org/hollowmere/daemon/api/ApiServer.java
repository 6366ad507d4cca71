package org.hollowmere.daemon.api;

import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.client.Client;
import org.hollowmere.core.stream.Message;
import org.hollowmere.node.Budget;
import org.hollowmere.node.LocalMemory;
import org.hollowmere.text.Problem;
import org.slf4j.LoggerFactory;

/** The application socket, served on the router's thread. docs/application-socket.md describes it. */
public final class ApiServer implements Closeable {
    /** Further connections wait in the kernel's queue until one ends. */
    private static final int MAX_CONNECTIONS = 512;

    private static final long RETRY_MILLIS = 200;

    private final Services services;
    private final ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    private final ByteBuffer scratch = ByteBuffer.allocateDirect(64 << 10);
    private final LongLines longLines;
    private final Budget waitingSends;
    private final Map<SocketChannel, ApiConnection> connections = new HashMap<>();

    private ApiServer(Services services, LocalMemory memory) throws IOException {
        this.services = services;
        longLines = new LongLines(
                Math.clamp(memory.longLines() / ApiConnection.MAX_LINE, 1, MAX_CONNECTIONS), services.loop());
        waitingSends = new Budget(memory.waitingSends());
        PrivateSocket.bind(listener, services.directory().apiSocket(), MAX_CONNECTIONS);
        services.loop().register(listener, SelectionKey.OP_ACCEPT, this::accept);
    }

    /** The caller holds the data directory's lock, so an existing socket file was left by a dead router. */
    public static ApiServer open(Services services, LocalMemory memory) throws Problem {
        try {
            return new ApiServer(services, memory);
        } catch (IOException e) {
            throw Problem.cannot(
                    "open the socket " + services.directory().apiSocket(),
                    e,
                    "Choose a --data on a local disk that has free space.");
        }
    }

    /** On the router's thread, as it stops. An application that only saw its socket close could not tell that these were not sent. */
    public void refuseWaitingSends() {
        List.copyOf(connections.values()).forEach(ApiConnection::refuseWaitingSends);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        Files.deleteIfExists(services.directory().apiSocket());
    }

    /** What one connection may have when it is alone: its share by {@link Budget}, less room for one message beyond that. */
    private static long sendWindow(long ofAll) {
        long share = Math.min(ofAll / 3 * 2, ofAll - Message.MAX_DATA - Client.BYTES_PER_MESSAGE);
        return Math.clamp(share, 1, Client.MAX_UNANSWERED_BYTES);
    }

    private void accept(SelectionKey key) {
        try {
            // All that wait, since applications come back together after a restart, when turns are long.
            while (connections.size() < MAX_CONNECTIONS) {
                SocketChannel channel = listener.accept();
                if (channel == null) return;
                serve(channel);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger("api").debug("Cannot accept an application's connection: {}", e.getMessage());
        }
        key.interestOps(0);
        services.loop().after(RETRY_MILLIS, () -> key.interestOps(SelectionKey.OP_ACCEPT));
    }

    private void serve(SocketChannel channel) throws IOException {
        var connection = new ApiConnection(
                channel,
                services,
                scratch,
                longLines,
                waitingSends.share(sendWindow(waitingSends.limit())),
                () -> connections.remove(channel));
        connections.put(channel, connection);
    }
}
