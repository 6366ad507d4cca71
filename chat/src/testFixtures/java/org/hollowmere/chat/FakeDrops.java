package org.hollowmere.chat;

import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.hollowmere.client.Fields;
import org.hollowmere.client.Json;
import org.hollowmere.client.LineBuffer;
import org.hollowmere.client.SocketPath;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * Routers that keep the socket's contract for drops, with a list for each drop in place of the network. They ignore
 * {@code key}, as a real one does after a week.
 */
final class FakeDrops implements Closeable {
    /** What becomes of a send. */
    enum Fate {
        STORED,
        STORED_WITHOUT_RECEIPT,
        LOST,
        REFUSED,
        STORED_AND_ROUTER_KILLED
    }

    /** For the next sends. Any others are stored. */
    final Queue<Fate> fates = new LinkedBlockingQueue<>();

    volatile boolean losesAcks;
    volatile long quota = 1 << 30;
    volatile long until = Instant.parse("2100-01-15T12:00:00Z").toEpochMilli();

    /** For the next sends, in the place of {@link #until}. */
    final Queue<Long> untils = new LinkedBlockingQueue<>();

    /** As if the hosts were slow to read: mail comes only when it is asked for, and just after the reply. */
    volatile boolean showsOnlyOnFetch;

    volatile boolean refusesFetch;
    volatile boolean woken;

    /** Requests with this op, and those behind them, wait for a {@code wake} on any connection, as on a sleeping router. */
    volatile String waitsForWake = "";

    private final Map<String, List<Map<String, Object>>> mail = new HashMap<>();
    private final Map<String, SocketChannel> readers = new HashMap<>();
    private final Map<SocketChannel, List<Map<String, Object>>> given = new HashMap<>();
    private final Map<String, Long> nextSeq = new HashMap<>();
    private final Map<SocketChannel, List<Fields>> waiting = new HashMap<>();
    private final Set<String> ended = new HashSet<>();
    private final List<ServerSocketChannel> servers = new ArrayList<>();

    /** Starts a router in {@code data}, and returns its drop. */
    String start(Path data) throws IOException, Malformed {
        return start(data, data);
    }

    /** The same, with the keys of the router in {@code original}. */
    synchronized String start(Path data, Path original) throws IOException, Malformed {
        String drop = cardOf(original.getFileName().toString()).drop();
        mail.putIfAbsent(drop, new ArrayList<>());
        var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        Files.deleteIfExists(Files.createDirectories(data).resolve("api.sock"));
        servers.add(SocketPath.use(data.resolve("api.sock"), server::bind));
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    SocketChannel client = server.accept();
                    // Otherwise they are served in turn, so that each run's requests come before the next one's.
                    if (waitsForWake.equals("open")) Thread.startVirtualThread(() -> serve(client, drop));
                    else serve(client, drop);
                }
            } catch (IOException _) {
                // The test has ended.
            }
        });
        return drop;
    }

    /** As if another program had sent it. */
    synchronized void inject(String drop, String from, byte[] data) {
        store(drop, Json.object("event", "message", "stream", Post.newId(), "from", from, "seq", 0L, "data", data));
    }

    /** While its owner is away. */
    synchronized List<Map<String, Object>> waitingAt(String drop) {
        return Objects.requireNonNull(mail.get(drop));
    }

    @Override
    public void close() throws IOException {
        for (ServerSocketChannel server : servers) server.close();
    }

    private void serve(SocketChannel client, String drop) {
        try (client) {
            var lines = new LineBuffer(3 << 20);
            while (lines.next((bytes, offset, length, _) -> {
                        var request = new Fields(new HashMap<>());
                        Json.read(bytes, offset, length, request.all());
                        answer(request, client, drop);
                    })
                    || lines.fill(client)) {}
        } catch (IOException _) {
            // The chat or the test has ended.
        }
    }

    private synchronized void answer(Fields request, SocketChannel client, String drop) throws IOException {
        long id = request.number("id");
        String op = request.text("op");
        if (op.equals(waitsForWake) || (waitsForWake.equals("open") && waiting.containsKey(client))) {
            waiting.computeIfAbsent(client, _ -> new ArrayList<>()).add(request);
            return;
        }
        if (op.equals("status")) {
            write(client, Json.object("id", id, "ok", true, "sleep", waitsForWake.isEmpty() ? "awake" : "asleep"));
            return;
        }
        if (op.equals("wake")) answerWaiting(drop);
        if (request.text("op").equals("send")) {
            send(request, client, drop);
            return;
        }
        if (op.equals("fetch")) {
            fetch(id, client, drop);
            return;
        }
        woken |= request.text("op").equals("wake");
        write(client, Json.object("id", id, "ok", true, "address", addressOf(drop), "drop", drop, "quota", quota));
        if (request.text("op").equals("open")) {
            readers.put(drop, client);
            if (!showsOnlyOnFetch) waitingAt(drop).forEach(message -> show(client, message));
        } else if (request.text("op").equals("ack") && !losesAcks) {
            Predicate<Fields> covered =
                    it -> it.text("stream").equals(request.text("stream")) && it.number("seq") <= request.number("seq");
            waitingAt(drop).removeIf(message -> covered.test(new Fields(message)));
        }
    }

    synchronized boolean hasWaitingRequest() {
        return !waiting.isEmpty();
    }

    private void answerWaiting(String drop) throws IOException {
        waitsForWake = "";
        var due = new HashMap<>(waiting);
        waiting.clear(); // One of them may be a wake.
        for (var requests : due.entrySet()) {
            if (!requests.getKey().isOpen()) continue;
            for (Fields request : requests.getValue()) answer(request, requests.getKey(), drop);
        }
    }

    private void send(Fields request, SocketChannel client, String drop) throws IOException {
        String stream = request.text("stream");
        Fate fate = ended.contains(stream) ? Fate.REFUSED : Objects.requireNonNullElse(fates.poll(), Fate.STORED);
        if (fate != Fate.STORED) ended.add(stream);
        if (fate == Fate.REFUSED) {
            write(
                    client,
                    Json.object("id", request.number("id"), "ok", false, "error", "no_capacity", "hint", "Wait."));
            return;
        }
        long seq = nextSeq.merge(stream, 1L, Long::sum) - 1;
        write(client, Json.object("id", request.number("id"), "ok", true, "seq", seq));
        if (fate != Fate.LOST) {
            var message = Json.object("event", "message", "stream", "in-" + stream, "seq", seq, "reply_to", drop);
            message.putAll(Json.object("from", addressOf(drop), "data", request.text("data")));
            store(request.text("to"), message);
        }
        var outcome = Json.object("event", fate == Fate.STORED ? "delivered" : "failed", "stream", stream, "seq", seq);
        outcome.putAll(Json.object(
                "until", Objects.requireNonNullElse(untils.poll(), until), "outcome", "unknown", "reason", "timeout"));
        if (fate == Fate.STORED_AND_ROUTER_KILLED) client.close();
        else write(client, outcome);
    }

    private void store(String drop, Map<String, Object> message) {
        waitingAt(drop).add(message);
        if (readers.containsKey(drop) && !showsOnlyOnFetch) show(readers.get(drop), message);
    }

    private void fetch(long id, SocketChannel client, String drop) {
        if (refusesFetch) {
            write(client, Json.object("id", id, "ok", false, "error", "mailbox_unavailable", "hint", "Wait."));
            return;
        }
        List<Map<String, Object>> shown = given.getOrDefault(client, List.of());
        var unshown = waitingAt(drop).stream().filter(it -> !shown.contains(it)).toList();
        write(client, Json.object("id", id, "ok", true, "shown", shown.size() + unshown.size()));
        unshown.forEach(message -> show(client, message));
    }

    private void show(SocketChannel client, Map<String, Object> message) {
        given.computeIfAbsent(client, _ -> new ArrayList<>()).add(message);
        write(client, message);
    }

    static Card cardOf(String seed) throws Malformed {
        Address owner = new Seed(Suite.hash("test", seed.getBytes(StandardCharsets.UTF_8))).address(Suite.crypto());
        var out = new WireWriter().u8(1).bytes(owner.reveal()).zeros(16 + GroupId.SIZE);
        Encoding.writeIds(out, List.of(owner));
        return Card.parse(Encoding.armour(DropAddress.PREFIX, out.toBytes()));
    }

    static String addressOf(String drop) {
        try {
            return Card.parse(drop).address();
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }

    private static void write(SocketChannel client, Map<String, Object> line) {
        try {
            for (var bytes = ByteBuffer.wrap(Json.line(line)); bytes.hasRemaining(); ) client.write(bytes);
        } catch (IOException _) {
            // That chat has ended.
        }
    }
}
