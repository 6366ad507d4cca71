package org.hollowmere.daemon.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.client.Fields;
import org.hollowmere.client.Json;
import org.hollowmere.client.SocketPath;

/** The router's end of the application socket, which does only what a test tells it to. */
@SuppressWarnings("NullAway.Init") // Each test begins with open.
final class ScriptedRouter implements AutoCloseable {
    /** Each takes a turn of the program's event loop, and a library needs only a few to act on a line. */
    private static final int ROUNDS = 50;

    private final ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    private final Map<String, Long> accepted = new HashMap<>();
    private final Map<String, Long> acked = new HashMap<>();
    private SocketChannel channel;
    private BufferedReader requests;
    private long credit;

    ScriptedRouter(Path folder) throws IOException {
        SocketPath.use(folder.resolve("api.sock"), server::bind);
    }

    static String textOf(Fields send) {
        return new String(Base64.getDecoder().decode(send.text("data")), UTF_8).strip();
    }

    /** Ends any connection, and takes the next. Returns its first request, which must be {@code open}. */
    Fields open(Object... more) throws IOException {
        Fields open = nextOpen();
        credit = open.all().get("credit") instanceof Long bytes ? bytes : 0;
        write(Json.object("id", open.number("id"), "ok", true, "address", "me"), more);
        return open;
    }

    Fields refuseOpen(String error) throws IOException {
        Fields open = nextOpen();
        refuse(open, error);
        return open;
    }

    void hangUp() throws IOException {
        if (channel != null) channel.close();
    }

    /** The next request that is neither {@code credit} nor {@code ack}. Those it confirms, and counts. */
    Fields next() throws IOException {
        while (true) {
            Fields request = read();
            if (!isCounted(request)) return request;
        }
    }

    Fields next(String op) throws IOException {
        Fields request = next();
        assertThat(request.text("op")).isEqualTo(op);
        return request;
    }

    /** Confirms requests until that ack has come, and returns the others that came meanwhile. */
    List<Fields> awaitAck(String stream, long seq) throws IOException {
        var others = new ArrayList<Fields>();
        while (acked(stream) < seq) {
            Fields request = read();
            if (!isCounted(request)) others.add(request);
        }
        return others;
    }

    /** The requests that a puppet makes in answer to all that has been written so far. */
    List<Fields> drain(Peer puppet) throws IOException {
        return drain(puppet, ROUNDS);
    }

    /** Those that it makes during so many round trips. */
    List<Fields> drain(Peer puppet, int rounds) throws IOException {
        var others = new ArrayList<Fields>();
        puppet.tell("settle");
        for (int round = 1; round <= rounds; round++) {
            Fields request = next();
            for (; !request.text("op").equals("status"); request = next()) others.add(request);
            confirm(request, "ready", round == rounds);
        }
        return others;
    }

    /** The last that is acknowledged, or -1. */
    long acked(String stream) {
        return acked.getOrDefault(stream, -1L);
    }

    /** All that has been given on this connection. */
    long credit() {
        return credit;
    }

    /** A stored message, unless {@code more} has a deadline. */
    void show(String from, String stream, long seq, String text, Object... more) throws IOException {
        byte[] data = text.getBytes(UTF_8);
        write(Json.object("event", "message", "stream", stream, "from", from, "seq", seq, "data", data), more);
    }

    long accept(Fields send) throws IOException {
        long seq = accepted.merge(send.text("stream"), 1L, Long::sum) - 1;
        confirm(send, "seq", seq);
        return seq;
    }

    void deliver(Fields send, long seq, Object... more) throws IOException {
        write(Json.object("event", "delivered", "stream", send.text("stream"), "seq", seq, "as", "held"), more);
    }

    void deliver(Fields send) throws IOException {
        deliver(send, accept(send));
    }

    void fail(Fields send, long seq, String outcome, String reason) throws IOException {
        write(
                Json.object("event", "failed", "stream", send.text("stream"), "seq", seq),
                "outcome",
                outcome,
                "reason",
                reason);
    }

    /** It is the last of its stream. */
    void fail(Fields send, String reason) throws IOException {
        fail(send, accept(send), "not_delivered", reason);
        end(send.text("stream"), reason);
    }

    void end(String stream, String reason) throws IOException {
        write(Json.object("event", "closed", "stream", stream, "reason", reason));
    }

    void confirm(Fields request, Object... more) throws IOException {
        write(Json.object("id", request.number("id"), "ok", true), more);
    }

    void refuse(Fields request, String error) throws IOException {
        write(Json.object("id", request.number("id"), "ok", false, "error", error, "hint", "Refused."));
    }

    Fields read() throws IOException {
        String line = requests.readLine();
        if (line == null) throw new IOException("the program has hung up");
        byte[] bytes = line.getBytes(UTF_8);
        var request = new Fields(new LinkedHashMap<>());
        Json.read(bytes, 0, bytes.length, request.all());
        return request;
    }

    @Override
    public void close() throws IOException {
        hangUp();
        server.close();
    }

    private Fields nextOpen() throws IOException {
        hangUp();
        channel = server.accept();
        requests = new BufferedReader(Channels.newReader(channel, UTF_8));
        Fields open = read();
        assertThat(open.text("op")).isEqualTo("open");
        return open;
    }

    private boolean isCounted(Fields request) throws IOException {
        switch (request.text("op")) {
            case "credit" -> credit += request.number("bytes");
            case "ack" -> acked.merge(request.text("stream"), request.number("seq"), Math::max);
            default -> {
                return false;
            }
        }
        confirm(request);
        return true;
    }

    private void write(Map<String, Object> line, Object... more) throws IOException {
        line.putAll(Json.object(more));
        for (var bytes = ByteBuffer.wrap(Json.line(line)); bytes.hasRemaining(); ) channel.write(bytes);
    }
}
