package org.hollowmere.chat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.client.Client;
import org.hollowmere.client.Refusal;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/**
 * Empties the outbox through one connection, with a stream for each recipient. After a failure it sends again what has
 * no receipt, under the same keys, so the recipient gets each message once and in order.
 */
final class Sender {
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(2);
    private static final int MAX_DOUBLINGS = 8;
    /** Such a post does not wait for other people's files. */
    private static final int SHORT_POST_BYTES = 4 << 10;
    /** The hosts have answered, so the line is not at fault. */
    private static final Set<String> REFUSALS_BY_HOSTS = Set.of("not_found", "peer_full");

    /** As {@link Client#send(String, String, byte[], String)}. */
    @FunctionalInterface
    interface Router {
        CompletableFuture<Long> send(String stream, String to, byte[] data, String key);
    }

    /** As {@link EventLoop#after}. */
    @FunctionalInterface
    interface Scheduler {
        void after(Duration delay, EventLoop.Task task);

        default void post(EventLoop.Task task) {
            after(Duration.ZERO, task);
        }
    }

    /** Called in a later turn, when what it is told has been committed. */
    interface Listener {

        /** Not for a failure that only repeats the last one. */
        void onFailed(Contact person, String why) throws IOException, Problem;
    }

    /** Its time counts from when it was {@code accepted}, since it may first wait for a sleeping router's call. */
    private record Sent(History.Message message, int part, int bytes, CompletableFuture<Instant> accepted) {}

    private static final class Stream {
        final String label = Post.newId();
        final long person;
        final SendWindow window = SendWindow.ofRecipient();
        final Queue<Sent> unconfirmed = new ArrayDeque<>();

        @Nullable
        Sent last;

        long lastTurn;

        Stream(long person) {
            this.person = person;
        }
    }

    private record Failure(String why, int count) {}

    private final ChatFile file;
    private final Router router;
    private final Scheduler loop;
    private final Listener listener;
    private final Map<Long, Stream> byPerson = new HashMap<>();
    private final Map<String, Stream> byLabel = new HashMap<>();
    /** Since each person's last receipt. */
    private final Map<Long, Failure> failures = new HashMap<>();

    private final Set<Long> paused = new HashSet<>();
    private final SendWindow line = SendWindow.ofLine();
    private long turns;

    Sender(ChatFile file, Router router, Scheduler loop, Listener listener) {
        this.file = file;
        this.router = router;
        this.loop = loop;
        this.listener = listener;
    }

    /** Whoever has least on its way goes first, so hosts that do not answer cannot take the whole window. */
    void sendWaiting() throws IOException {
        var ready = new PriorityQueue<>(Comparator.<Stream>comparingInt(it -> it.window.inFlight())
                .thenComparingLong(it -> it.lastTurn)
                .thenComparingLong(it -> it.person));
        for (long person : file.outbox.waitingPeople()) {
            if (paused.contains(person)) continue;
            Stream stream = byPerson.computeIfAbsent(person, Stream::new);
            byLabel.put(stream.label, stream);
            ready.add(stream);
        }
        for (Stream stream = ready.poll(); stream != null; stream = ready.poll()) {
            if (sendNext(stream)) ready.add(stream);
        }
    }

    void endPauses() throws IOException {
        paused.clear();
        sendWaiting();
    }

    /** Whether the router has been given a message that has since been erased, and has no receipt for it. */
    boolean hasOfferedErased() throws IOException {
        for (Stream stream : byLabel.values()) {
            for (Sent sent : stream.unconfirmed) {
                if (file.history.get(sent.message.id()).isEmpty()) return true;
            }
        }
        return false;
    }

    /** Whether every message has been stored, or has failed at least once. */
    boolean hasTriedAll() throws IOException {
        return failures.keySet().containsAll(file.outbox.waitingPeople());
    }

    void onDelivered(String label, Instant until) throws IOException {
        Stream stream = byLabel.get(label);
        if (stream == null) return;
        Sent sent = stream.unconfirmed.remove();
        Instant now = file.outbox.clock().instant();
        Duration took = Duration.between(sent.accepted.getNow(now), now);
        stream.window.onStored(sent.bytes, took);
        line.onStored(sent.bytes, took);
        failures.remove(stream.person);
        if (!file.outbox.hasOutlivedItsStart(sent.message, stream.person, until)) {
            file.outbox.markStored(sent.message, stream.person, sent.part, until);
            return;
        }
        // A new stream sends the file from its start.
        byLabel.remove(label);
        byPerson.remove(stream.person);
        line.onFailed(stream.window.inFlight(), false);
    }

    void onEnded(String label, String why) throws IOException {
        Stream stream = byLabel.remove(label);
        if (stream == null) return;
        byPerson.remove(stream.person);
        // When the same hosts fail again, and others' receipts have opened the window since, it is not the line.
        line.onFailed(
                stream.window.inFlight(),
                stream.window.inFlight() > 0
                        && !failures.containsKey(stream.person)
                        && !REFUSALS_BY_HOSTS.contains(why));
        if (stream.unconfirmed.isEmpty()
                || file.outbox.firstWaiting(stream.person, 0).isEmpty()) return;

        Failure earlier = failures.getOrDefault(stream.person, new Failure("", 0));
        failures.put(stream.person, new Failure(why, earlier.count + 1));
        paused.add(stream.person);
        loop.after(FIRST_PAUSE.multipliedBy(1L << Math.min(earlier.count, MAX_DOUBLINGS)), () -> {
            paused.remove(stream.person);
            sendWaiting();
        });
        Contact person = file.book.get(stream.person);
        if (!why.equals(earlier.why)) loop.post(() -> listener.onFailed(person, why));
    }

    private boolean sendNext(Stream stream) throws IOException {
        Sent last = stream.last;
        long from = last == null ? 0 : last.message.id() + (last.part + 1 == last.message.parts() ? 1 : 0);
        Optional<Outbox.Delivery> next = file.outbox.firstWaiting(stream.person, from);
        if (next.isEmpty()) return false;

        History.Message message = file.history.get(next.get().message()).orElseThrow();
        int part = last != null && last.message.id() == message.id() ? last.part + 1 : file.outbox.resume(next.get());
        Contact person = file.book.get(stream.person);
        byte[] data = new Post(
                        message.post(),
                        message.kind(),
                        message.group(),
                        next.get().number(),
                        next.get().previous(),
                        file.outbox.lastStoredFor(person),
                        file.receipts.owedTo(person),
                        message.text(),
                        part,
                        message.parts(),
                        file.history.part(message, part))
                .renumbered(number -> file.columns.numberInPost(number, Columns.Direction.SENT, person.key()))
                .toBytes();
        int bytes = data.length + Client.BYTES_PER_MESSAGE;
        boolean mayPass = stream.window.inFlight() == 0
                && bytes <= SHORT_POST_BYTES
                && line.inFlight() + bytes <= Client.MAX_UNANSWERED_BYTES;
        if (!mayPass && !(stream.window.hasRoomFor(bytes) && line.hasRoomFor(bytes))) return false;

        String drop = Objects.requireNonNull(person.card()).drop();
        CompletableFuture<Instant> accepted = router.send(stream.label, drop, data, message.post() + "/" + part)
                .thenApply(_ -> file.outbox.clock().instant())
                .whenComplete((_, failure) -> {
                    if (failure != null && failure.getCause() instanceof Refusal refusal)
                        loop.post(() -> {
                            onEnded(stream.label, refusal.code());
                            sendWaiting();
                        });
                });
        var sent = new Sent(message, part, bytes, accepted);
        stream.last = sent;
        stream.lastTurn = ++turns;
        stream.unconfirmed.add(sent);
        stream.window.onSent(bytes);
        line.onSent(bytes);
        return true;
    }
}
