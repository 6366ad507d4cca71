package org.hollowmere.daemon.bridge;

import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.hollowmere.client.Fields;
import org.hollowmere.client.Json;
import org.hollowmere.client.SocketPath;
import org.hollowmere.daemon.api.PrivateSocket;
import org.hollowmere.node.bridge.BridgeStatus;

/** A socket in a bridge's data directory. Whoever connects is sent a {@link BridgeReport}, as one line of JSON. */
public final class StatusSocket implements Closeable {
    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(10);
    private static final Duration RETRY = Duration.ofMillis(200);

    private final ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    private final Supplier<Optional<BridgeStatus>> status;
    private final Path socket;

    /** {@code status} gives nothing if the bridge is stuck. */
    public StatusSocket(Path dataDirectory, Supplier<Optional<BridgeStatus>> status) throws IOException {
        this.status = status;
        socket = socketIn(dataDirectory);
        PrivateSocket.bind(listener, socket, 0);
        Thread.ofPlatform().name("status").daemon().start(this::serve);
    }

    /** Fails if no bridge runs there, or if it does not answer. */
    public static BridgeReport ask(Path dataDirectory) throws IOException {
        try (SocketChannel channel = SocketPath.use(socketIn(dataDirectory), SocketChannel::open)) {
            // The kernel accepts connections for a process that is stopped.
            CompletableFuture.delayedExecutor(ANSWER_WITHIN.toSeconds(), TimeUnit.SECONDS)
                    .execute(() -> closeQuietly(channel));
            byte[] line = readAll(channel);
            if (line.length == 0) throw new IOException("it is running, but does not answer");
            var fields = new LinkedHashMap<String, Object>();
            Json.read(line, 0, line.length, fields);
            return new BridgeReport(new Fields(fields));
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        Files.deleteIfExists(socket);
    }

    private void serve() {
        while (listener.isOpen()) {
            try (SocketChannel asker = listener.accept()) {
                Optional<BridgeReport> report = status.get().map(BridgeReport::of);
                if (report.isPresent())
                    asker.write(ByteBuffer.wrap(Json.line(report.get().fields().all())));
            } catch (IOException _) {
                LockSupport.parkNanos(RETRY.toNanos()); // The asker has left, or no file may be opened just now.
            }
        }
    }

    private static byte[] readAll(SocketChannel channel) throws IOException {
        try {
            return Channels.newInputStream(channel).readAllBytes();
        } catch (ClosedChannelException _) {
            return new byte[0];
        }
    }

    private static void closeQuietly(SocketChannel channel) {
        try {
            channel.close();
        } catch (IOException _) {
            // The command is about to end.
        }
    }

    private static Path socketIn(Path dataDirectory) {
        return dataDirectory.resolve("bridge.sock");
    }
}
