package org.hollowmere.lab.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.text.Problem;

/** Owners who are online, and throwaways that each write ten messages to one of their drops. Any failure or wrong message ends it. */
final class DropConversations implements AutoCloseable {
    private static final int MESSAGES = 10;
    private static final long MEAN_GAP_MILLIS = 3_000;
    private static final Duration LIMIT = Duration.ofMinutes(2);

    private record Sent(byte[] data, long at, CompletableFuture<Long> storedAt, CompletableFuture<Long> shownAt) {}

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Map<ByteBuffer, Sent> unshown = new ConcurrentHashMap<>();
    private final List<String> drops = new CopyOnWriteArrayList<>();
    private final Map<String, List<Double>> waits = new TreeMap<>();

    void run(List<Path> owners, String token, List<Path> senders, int conversations)
            throws InterruptedException, Problem {
        onEach(owners, home -> open(home, token));
        onEach(senders, home -> converse(home, false)); // So that no code is run for the first time.
        onEach(senders, home -> {
            for (int i = 0; i < conversations; i++) converse(home, true);
        });
    }

    /** In milliseconds from the request to send. */
    Map<String, List<Double>> waits() {
        return waits;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    @FunctionalInterface
    private interface Application {
        void runAt(Path home) throws IOException, InterruptedException;
    }

    private void onEach(List<Path> homes, Application application) throws InterruptedException, Problem {
        List<Callable<Path>> tasks = homes.stream()
                .<Callable<Path>>map(home -> () -> {
                    application.runAt(home);
                    return home;
                })
                .toList();
        try {
            for (Future<Path> task : threads.invokeAll(tasks)) task.get();
        } catch (ExecutionException e) {
            throw new Problem("A conversation failed: " + e.getCause() + ".", "Use fewer routers, or more cores.");
        }
    }

    private void open(Path home, String token) throws IOException {
        Client owner = Client.connect(home);
        owner.openMailbox("box", token);
        drops.add(Objects.requireNonNull(owner.drop()));
        listen(owner, event -> {
            if (!(event instanceof Event.Message message)) return;
            Sent sent = Objects.requireNonNull(
                    unshown.remove(ByteBuffer.wrap(message.data())), "a wrong or repeated message");
            sent.shownAt.complete(System.nanoTime());
            var _ = owner.ack(message.stream(), message.seq());
        });
    }

    private void converse(Path home, boolean counts) throws IOException, InterruptedException {
        var random = new SplittableRandom();
        Thread.sleep(random.nextLong(3 * MEAN_GAP_MILLIS));
        String drop = drops.get((int) (drops.size() * Math.pow(random.nextDouble(), 2))); // The first is the busiest.
        List<Sent> sent = new CopyOnWriteArrayList<>();
        try (Client sender = Client.connect(home)) {
            sender.openThrowaway();
            listen(sender, event -> {
                if (event instanceof Event.Delivered it)
                    sent.get((int) it.seq()).storedAt.complete(System.nanoTime());
                if (event instanceof Event.Failed it)
                    sent.get((int) it.seq()).storedAt.completeExceptionally(new IOException(it.reason()));
            });
            while (sent.size() < MESSAGES) {
                if (!sent.isEmpty()) Thread.sleep((long) (MEAN_GAP_MILLIS * random.nextExponential()));
                byte[] data = Bytes.random(
                        random, random.nextInt(5) > 0 ? random.nextInt(64, 900) : random.nextInt(900, 4096));
                sent.add(new Sent(data, System.nanoTime(), new CompletableFuture<>(), new CompletableFuture<>()));
                unshown.put(ByteBuffer.wrap(data), sent.getLast());
                Client.await(sender.send("s", drop, data, "key " + sent.size()));
                Futures.await(sent.getFirst().storedAt, LIMIT);
            }
            for (int i = 0; i < sent.size(); i++) {
                long stored = Futures.await(sent.get(i).storedAt, LIMIT);
                long shown = Futures.await(sent.get(i).shownAt, LIMIT);
                if (counts) note(i == 0 ? "first, stored" : "further, stored", stored - sent.get(i).at);
                if (counts) note(i == 0 ? "first, shown" : "further, shown", shown - sent.get(i).at);
            }
        }
    }

    private synchronized void note(String what, long nanos) {
        waits.computeIfAbsent(what, _ -> new ArrayList<>()).add(nanos / 1e6);
    }

    private void listen(Client client, Consumer<Event> listener) {
        threads.execute(() -> {
            try (client) {
                while (true) listener.accept(client.next());
            } catch (IOException _) {
                // It has been closed. Whoever still waits for an event gives up.
            }
        });
    }
}
