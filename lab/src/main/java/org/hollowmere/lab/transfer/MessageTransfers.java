package org.hollowmere.lab.transfer;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Fields;
import org.hollowmere.client.Json;
import org.hollowmere.client.LineBuffer;
import org.hollowmere.client.SocketPath;
import org.hollowmere.core.stream.Message;
import org.hollowmere.node.store.DataDirectory;

/** Transfers as one stream of the longest messages, from a new address to a new address. */
record MessageTransfers(Trial trial, Path sender, Path receiver, Payload payload) {
    private static final String STREAM = "transfer";

    /** An empty message, which adds nothing to the payload. */
    private static final byte[] GREETING = {};

    /** The application socket, as a program without the library uses it. */
    private static final class Lines implements Closeable {
        private final SocketChannel channel;
        private final LineBuffer buffer = new LineBuffer(2 * Message.MAX_DATA);

        Lines(Path home) throws IOException {
            channel = SocketPath.use(new DataDirectory(home).apiSocket(), SocketChannel::open);
        }

        void write(Object... fields) throws IOException {
            Map<String, Object> request = Json.object("id", 0);
            request.putAll(Json.object(fields));
            channel.write(ByteBuffer.wrap(Json.line(request)));
        }

        /** The next line that has this field. */
        Map<String, Object> nextWith(String field) throws IOException {
            while (true) {
                var line = new HashMap<String, Object>();
                while (!buffer.next((bytes, offset, length, _) -> Json.read(bytes, offset, length, line))) {
                    if (!buffer.fill(channel)) throw new EOFException("the router closed the connection");
                }
                if (line.containsKey("error") || line.containsKey("reason")) throw new IOException(line.toString());
                if (line.containsKey(field)) return line;
            }
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }

    @FunctionalInterface
    private interface Sending {
        void send(byte[] data) throws IOException;
    }

    double bySocket() throws IOException, InterruptedException {
        Lines from = trial.keep(new Lines(sender));
        Lines to = trial.keep(new Lines(receiver));
        from.write("op", "open", "publish", false);
        to.write("op", "open");
        String address = String.valueOf(to.nextWith("address").get("address"));
        var _ = from.nextWith("address");
        Payload.Check check = payload.new Check();
        trial.inBackground(() -> {
            while (true) {
                var message = new Fields(to.nextWith("data"));
                check.write(Base64.getDecoder().decode(message.text("data")));
                to.write("op", "ack", "stream", message.text("stream"), "seq", message.number("seq"));
            }
        });
        double seconds = time(
                data -> from.write("op", "send", "stream", STREAM, "to", address, "data", data),
                () -> from.nextWith("as"));
        check.requireComplete();
        return seconds;
    }

    double byClient() throws IOException, InterruptedException {
        Client to = trial.keep(Client.connect(receiver));
        return byClient(to, Client.await(to.request("open")).text("address"));
    }

    double toMailbox(String token) throws IOException, InterruptedException {
        Client to = trial.keep(Client.connect(receiver));
        return byClient(to, to.openMailbox(UUID.randomUUID().toString(), token));
    }

    private double byClient(Client to, String address) throws IOException, InterruptedException {
        Client from = trial.keep(Client.connect(sender));
        from.openThrowaway();
        var checked = new CountDownLatch(1);
        trial.inBackground(() -> {
            Payload.Check check = payload.new Check();
            while (true) {
                if (!(to.next() instanceof Event.Message message)) continue;
                check.write(message.data());
                var _ = to.ack(message.stream(), message.seq());
                if (check.isComplete()) checked.countDown();
            }
        });
        double seconds = time(data -> Client.await(from.send(STREAM, address, data)), () -> {
            Event event = from.next();
            if (!(event instanceof Event.Delivered)) throw new IOException(event.toString());
        });
        checked.await();
        return seconds;
    }

    private double time(Sending sending, Trial.Work awaitReceipt) throws IOException, InterruptedException {
        return Trial.time(
                () -> {
                    sending.send(GREETING);
                    awaitReceipt.run();
                },
                () -> {
                    trial.inBackground(() -> {
                        for (long at = 0; at < payload.length(); at += Message.MAX_DATA)
                            sending.send(payload.pieceAt(at, Message.MAX_DATA));
                    });
                    for (long at = 0; at < payload.length(); at += Message.MAX_DATA) awaitReceipt.run();
                });
    }
}
