package org.hollowmere.client;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a router, which holds at most one destination. Any thread may use it.
 *
 * <pre>{@code
 * try (Client router = Client.connect(dataDirectory)) {
 *     router.openThrowaway();
 *     router.send("greeting", address, "hello".getBytes(UTF_8));
 *     if (router.next() instanceof Event.Delivered) System.out.println("They have it.");
 * }
 * }</pre>
 *
 * <p>Methods that return a future are pipelined, though a send waits while earlier ones without a reply fill the router's window, of 8 MiB at most. Futures complete on the thread that reads the socket, so do not wait
 * for the router inside their callbacks; they fail with a {@link Refusal}, or with another {@link IOException} if the
 * connection has ended.
 *
 * <p>An interrupt ends only its thread's wait for a reply, an event or room to send. A request that is being written is
 * finished first.
 */
public final class Client implements Closeable {
    /** The most of a connection's sends that a router lets wait. It reads nothing behind a send that exceeds this. */
    public static final int MAX_UNANSWERED_BYTES = 8 << 20;
    /** What a message counts for besides its data, in that limit and in a mailbox's credit. */
    public static final int BYTES_PER_MESSAGE = 256;

    private static final int MAX_LINE = 256 << 20;
    private static final int MAILBOX_CREDIT = 4 << 20;

    private final UninterruptibleSocket channel;
    private final IncomingLines inbox = new IncomingLines();
    private final ReentrantLock writing = new ReentrantLock();
    private final UnansweredSends unanswered = new UnansweredSends();
    private final Thread reader = new Thread(this::readAll, "hollowmere-client");
    private final AtomicLong creditOwed = new AtomicLong();
    private volatile boolean readsMailbox;
    private volatile @Nullable String drop;
    private volatile long quota;

    private Client(UninterruptibleSocket channel) {
        this.channel = channel;
    }

    public static Client connect(Path dataDirectory) throws IOException {
        SocketChannel channel = SocketPath.use(dataDirectory.resolve("api.sock"), SocketChannel::open);
        var client = new Client(UninterruptibleSocket.of(channel));
        client.reader.setDaemon(true);
        client.reader.start();
        return client;
    }

    /** Opens a destination whose keys are kept under {@code name}, and returns its address once it can be found. */
    public String open(String name) throws IOException {
        return await(request("open", "name", name)).text("address");
    }

    /**
     * Like {@link #open}, but the destination stays up without us, and keeps its messages until we acknowledge them. They
     * are on the group of hosts that the token names. With the same keys and token, any router opens it again.
     */
    public String openMailbox(String name, String token) throws IOException {
        return openMailboxWith("name", name, "hosts", token);
    }

    /** Opens a mailbox whose messages are on the router's disk alone, and are lost with it. */
    public String openOneCopyMailbox(String name) throws IOException {
        return openMailboxWith("name", name, "one_copy", true);
    }

    /** Opens a mailbox that the router has already, wherever its messages are. */
    public String openMailbox(String name) throws IOException {
        return openMailboxWith("name", name);
    }

    /**
     * Opens a mailbox with hosts that is reached only through its drop, so that senders cannot see when it is online, and
     * returns the drop. Only a mailbox that is new to the router needs the token.
     */
    public String openDrop(String name, @Nullable String token) throws IOException {
        if (token == null) openMailboxWith("name", name, "publish", false);
        else openMailboxWith("name", name, "publish", false, "hosts", token);
        String opened = drop;
        if (opened == null) throw new Refusal("bad_request", "A mailbox with one copy has no drop. Give it a token.");
        return opened;
    }

    /** The address at which this connection's mailbox takes mail while its router is off. Null unless it has hosts. */
    public @Nullable String drop() {
        return drop;
    }

    /** That of the token of this connection's mailbox, in bytes. 0 unless it has hosts. */
    public long quota() {
        return quota;
    }

    /** Opens a destination that is used once and never published: it can start streams, and receive answers on them. */
    public String openThrowaway() throws IOException {
        return await(request("open", "publish", false)).text("address");
    }

    /** Yields the message's number once it is accepted. One {@link Event.Delivered} or {@link Event.Failed} follows. */
    public CompletableFuture<Long> send(String stream, String to, byte[] data) {
        return sendOn(stream, data, "stream", stream, "to", to, "data", data);
    }

    /** A mailbox stores only one of the messages that this destination sends it with the same {@code key}. */
    public CompletableFuture<Long> send(String stream, String to, byte[] data, String key) {
        return sendOn(stream, data, "stream", stream, "to", to, "data", data, "key", key);
    }

    /** Sends on the stream on which a message arrived. */
    public CompletableFuture<Long> answer(String stream, byte[] data) {
        return sendOn(stream, data, "stream", stream, "data", data);
    }

    /** Says that the application has this message, and every earlier one of its stream. */
    public CompletableFuture<Fields> ack(Event.Message message) {
        return ack(streamId(message), message.seq());
    }

    /**
     * Says that the application has every message of the stream up to and including {@code seq}. A mailbox may refuse a
     * label that another connection chose, but never a {@link #streamId}.
     */
    public CompletableFuture<Fields> ack(String stream, long seq) {
        if (inbox.hasDropped(stream, seq)) {
            return CompletableFuture.failedFuture(new Refusal("timeout", "A message of that stream came too late."));
        }
        return request("ack", "stream", stream, "seq", seq);
    }

    /**
     * What a stream's receipts stand for: {@code acknowledged} by the application, {@code stored} on two of a mailbox's
     * hosts, or {@code held} on its one disk. Null before its first {@link Event.Delivered} has been taken, and after its
     * {@link Event.Closed}.
     */
    public @Nullable String deliveredAs(String stream) {
        EventDetails receipt = inbox.lastReceipt(stream);
        return receipt == null ? null : receipt.as();
    }

    /**
     * For a stream to a drop, the time until which the message of the last {@link Event.Delivered} that was taken waits
     * to be read. Null for any other stream, and whenever {@link #deliveredAs} is.
     */
    public @Nullable Instant storedUntil(String stream) {
        EventDetails receipt = inbox.lastReceipt(stream);
        return receipt == null ? null : receipt.until();
    }

    /** The drop of a message's sender, proven to be theirs. Null if they have none, or we are no mailbox. */
    public @Nullable String replyTo(Event.Message message) {
        EventDetails details = inbox.detailsOf(message);
        return details == null ? null : details.replyTo();
    }

    /** The label of our own stream that a message answers, also if it has come on another. Null if it answers none. */
    public @Nullable String answers(Event.Message message) {
        EventDetails details = inbox.detailsOf(message);
        return details == null ? null : details.answers();
    }

    /** In a mailbox, the name of a message's stream that is the same on every connection. Elsewhere it is its label. */
    public String streamId(Event.Message message) {
        EventDetails details = inbox.detailsOf(message);
        return details == null || details.streamId() == null ? message.stream() : details.streamId();
    }

    /** The invited reader who sent a message. Null unless our address is private, and they opened the stream. */
    public @Nullable String reader(Event.Message message) {
        EventDetails details = inbox.detailsOf(message);
        return details == null ? null : details.reader();
    }

    /** Whether earlier messages of its stream are missing, as when they have expired unread in our drop. */
    public boolean followsGap(Event.Message message) {
        EventDetails details = inbox.detailsOf(message);
        return details != null && details.gap();
    }

    /** Has a sleeping router call the network now, which shows that its user is there. Other routers do nothing. */
    public CompletableFuture<Fields> wake() {
        return request("wake");
    }

    public CompletableFuture<Fields> closeStream(String stream) {
        return request("close", "stream", stream);
    }

    public Fields lookup(String address) throws IOException {
        return await(request("lookup", "address", address));
    }

    public Fields status() throws IOException {
        return await(request("status"));
    }

    /** Any request, given as its fields' names and values in turn. Blocks while the router applies backpressure. */
    public CompletableFuture<Fields> request(String op, Object... fields) {
        var reply = new CompletableFuture<Fields>();
        try {
            Map<String, Object> request = Json.object("id", inbox.expect(reply), "op", op);
            request.putAll(Json.object(fields));
            write(ByteBuffer.wrap(Json.line(request)));
        } catch (IOException e) {
            reply.completeExceptionally(e);
        }
        return reply;
    }

    /**
     * Waits for an event. Throws once the connection has ended and every event that came before has been taken. A
     * message whose deadline has passed is left out, with the rest of its stream; its sender is told of a failure. So is a live one
     * that comes while 64 MiB, or an eighth of the heap, are unread.
     */
    public Event next() throws IOException {
        while (true) {
            Event event = poll(Duration.ofDays(1));
            if (event != null) return event;
        }
    }

    /** Like {@link #next}, but null if none comes in time. */
    public @Nullable Event poll(Duration timeout) throws IOException {
        Event event = inbox.poll(timeout);
        if (readsMailbox && event instanceof Event.Message message) returnCredit(message);
        return event;
    }

    /** Waits for one of this class's futures. */
    public static <T> T await(CompletableFuture<T> reply) throws IOException {
        try {
            return reply.get();
        } catch (ExecutionException e) {
            // It was made on the thread that reads the socket, whose stack does not say which request was refused.
            if (e.getCause() instanceof Refusal refusal) refusal.fillInStackTrace();
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    /** The destination goes offline, unless it is a mailbox. Messages that have no outcome yet will never get one. */
    @Override
    public void close() throws IOException {
        inbox.end(new IOException("the connection was closed"));
        channel.close();
    }

    private String openMailboxWith(Object... fields) throws IOException {
        readsMailbox = true; // Before the first message, which another thread may take.
        var all = Stream.concat(Stream.of(fields), Stream.of("mailbox", true, "credit", MAILBOX_CREDIT));
        Fields reply = await(request("open", all.toArray()));
        drop = reply.all().get("drop") instanceof String given ? given : null;
        quota = reply.all().get("quota") instanceof Number bytes ? bytes.longValue() : 0;
        return reply.text("address");
    }

    /** Waits here rather than in the socket, where an {@code ack} that the peer needs would be stuck behind it. */
    private CompletableFuture<Long> sendOn(String stream, byte[] data, Object... fields) {
        int size = data.length + BYTES_PER_MESSAGE;
        try {
            unanswered.add(stream, size, !Thread.currentThread().equals(reader));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return CompletableFuture.failedFuture(new InterruptedIOException());
        }
        return request("send", fields)
                .whenComplete((reply, failure) -> unanswered.remove(stream, size))
                .thenApply(reply -> reply.number("seq"));
    }

    /** A reply may lie behind all that the router has sent, so only the router can bound what waits here. */
    private void returnCredit(Event.Message taken) {
        if (creditOwed.addAndGet(taken.data().length + BYTES_PER_MESSAGE) < MAILBOX_CREDIT / 4) return;
        var unused = request("credit", "bytes", creditOwed.getAndSet(0));
    }

    private void write(ByteBuffer line) throws IOException {
        writing.lock();
        try {
            channel.writeAll(line);
        } catch (IOException e) {
            // The reading thread fails the request, after the router's last lines, which may say why it has hung up.
            if (channel.isOpen()) channel.shutdownOutput();
        } finally {
            writing.unlock();
        }
    }

    private void readAll() {
        var lines = new LineBuffer(MAX_LINE);
        try (channel) {
            while (lines.next(this::onLine) || lines.fill(channel)) {}
            inbox.end(new EOFException("the router closed the connection"));
        } catch (IOException e) {
            inbox.end(e);
        } catch (RuntimeException e) {
            inbox.end(new IOException("the router sent a malformed line", e));
        } catch (Error e) {
            inbox.end(new IOException("the thread that reads the socket has died", e));
            throw e;
        }
    }

    private void onLine(byte[] bytes, int offset, int length, boolean whole) throws IOException {
        var line = new Fields(new LinkedHashMap<>());
        Json.read(bytes, offset, length, line.all());
        CompletableFuture<Fields> reply = line.all().remove("id") instanceof Long id ? inbox.claim(id) : null;
        if (line.all().get("send_window") instanceof Long window) unanswered.setWindow(window);
        if (reply == null) onEvent(line);
        else if (line.flag("ok")) reply.complete(line);
        else reply.completeExceptionally(new Refusal(line.text("error"), line.text("hint")));
    }

    private void onEvent(Fields line) throws IOException {
        if ("stopped".equals(line.all().get("event"))) throw new MailboxStopped(line.text("error"), line.text("hint"));
        Event event = line.all().containsKey("event") ? Event.of(line) : null;
        try {
            if (event != null) inbox.add(event, EventDetails.of(line));
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
    }
}
