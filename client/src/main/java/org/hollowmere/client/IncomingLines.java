package org.hollowmere.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes replies and events from the thread that reads the socket to the application's threads. */
final class IncomingLines {
    private static final long MAX_UNREAD_BYTES = 8 << 20;
    /** While a reply is awaited the socket must be read on, so beyond this a live message is left out. */
    private static final long MAX_KEPT_BYTES =
            Math.max(10 << 20, Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8));

    private record Unread(Event event, EventDetails details, boolean isLeftOut) {}

    private final Map<Long, CompletableFuture<Fields>> replies = new HashMap<>();
    private final Queue<Unread> events = new ArrayDeque<>();
    /** For each open stream that has one, the number of the first message that was left out. */
    private final Map<String, Long> droppedFrom = new HashMap<>();
    /** For each open stream that has had a receipt, the last one. */
    private final Map<String, EventDetails> receipts = new HashMap<>();
    /** Of those that have any worth asking for, while the application holds the message. */
    private final Map<Event.Message, EventDetails> messages = new WeakHashMap<>();

    private long unreadBytes;
    private long nextId;
    private @Nullable IOException end;

    /** Returns the id to put on the request. */
    synchronized long expect(CompletableFuture<Fields> reply) throws IOException {
        if (end != null) throw end;
        replies.put(nextId, reply);
        notifyAll();
        return nextId++;
    }

    synchronized @Nullable CompletableFuture<Fields> claim(long id) {
        return replies.remove(id);
    }

    /** Blocks the reading thread while too many events are unread, unless an awaited reply could be behind them. */
    synchronized void add(Event event, EventDetails details) throws InterruptedException {
        Unread unread = unreadBytes > MAX_KEPT_BYTES && details.isLive() && event instanceof Event.Message it
                ? new Unread(new Event.Message(it.stream(), "", it.seq(), new byte[0], false), details, true)
                : new Unread(event, details, false);
        events.add(unread);
        unreadBytes += size(unread.event);
        notifyAll();
        while (unreadBytes > MAX_UNREAD_BYTES && replies.isEmpty() && end == null) wait();
    }

    synchronized @Nullable Event poll(Duration timeout) throws IOException {
        long start = System.nanoTime();
        while (true) {
            while (!events.isEmpty()) {
                Unread next = events.remove();
                if (unreadBytes > MAX_UNREAD_BYTES) notifyAll();
                unreadBytes -= size(next.event);
                if (admit(next)) return next.event;
            }
            long left = timeout.toNanos() - (System.nanoTime() - start);
            if (end != null) throw end;
            if (left <= 0) return null;
            try {
                TimeUnit.NANOSECONDS.timedWait(this, left);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
    }

    /** Whether an acknowledgement up to {@code seq} would cover a message that the application never got. */
    synchronized boolean hasDropped(String stream, long seq) {
        return droppedFrom.containsKey(stream) && seq >= droppedFrom.get(stream);
    }

    synchronized @Nullable EventDetails lastReceipt(String stream) {
        return receipts.get(stream);
    }

    synchronized @Nullable EventDetails detailsOf(Event.Message message) {
        return messages.get(message);
    }

    void end(IOException cause) {
        List<CompletableFuture<Fields>> unanswered;
        synchronized (this) {
            if (end == null) end = cause;
            unanswered = List.copyOf(replies.values());
            replies.clear();
            notifyAll();
        }
        unanswered.forEach(reply -> reply.completeExceptionally(cause));
    }

    /**
     * Drops a late message, and the rest of its stream with it, so that there is no gap. Its sender gets no receipt, and
     * so ends the stream.
     */
    private boolean admit(Unread unread) {
        if (unread.event instanceof Event.Delivered delivered) receipts.put(delivered.stream(), unread.details);
        if (unread.event instanceof Event.Closed closed) {
            droppedFrom.remove(closed.stream());
            receipts.remove(closed.stream());
        }
        if (!(unread.event instanceof Event.Message message)) return true;
        if (unread.details.addsToMessage()) messages.put(message, unread.details);
        if (unread.isLeftOut || System.currentTimeMillis() >= unread.details.deadline())
            droppedFrom.putIfAbsent(message.stream(), message.seq());
        return !droppedFrom.containsKey(message.stream());
    }

    private static int size(Event event) {
        return 128 + (event instanceof Event.Message message ? message.data().length : 0);
    }
}
