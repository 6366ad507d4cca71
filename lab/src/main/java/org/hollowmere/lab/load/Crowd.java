package org.hollowmere.lab.load;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Refusal;
import org.hollowmere.node.Deadline;
import org.jspecify.annotations.Nullable;

/** Both ends of many streams that stay open. Each end has one message under way at most, and checks every one that it gets. */
final class Crowd implements Closeable {
    private static final long POLL_NANOS = 1_000_000;

    private final List<Party> parties = new ArrayList<>();
    private final AtomicInteger underWay = new AtomicInteger();
    private final Map<String, Integer> problems = new ConcurrentHashMap<>();

    /** While messages go round, the ends that have none under way. */
    private volatile @Nullable Queue<End> ready;

    private volatile Waits waits = new Waits();

    /** One destination, with its ends of the streams. */
    final class Party {
        final Client client;
        final AtomicLong messages = new AtomicLong();
        private final Map<String, End> ends = new ConcurrentHashMap<>();

        private Party(Client client) {
            this.client = client;
        }

        void open(String label, String to) {
            endOf(label).send(to);
        }

        List<End> ends() {
            return List.copyOf(ends.values());
        }

        private End endOf(String label) {
            return ends.computeIfAbsent(label, _ -> new End(this, label));
        }

        private void onEvent(Event event) {
            switch (event) {
                case Event.Message message -> endOf(message.stream()).onMessage(message);
                case Event.Delivered delivered -> endOf(delivered.stream()).onOutcome(null);
                case Event.Failed failed -> endOf(failed.stream()).onOutcome(failed.reason());
                case Event.Closed closed -> {
                    End end = ends.remove(closed.stream());
                    if (end != null && end.wasOpen) problems.merge("ended with " + closed.reason(), 1, Integer::sum);
                }
                default -> {}
            }
        }
    }

    final class End {
        private final Party party;
        private final String label;
        private long received;
        private boolean wasOpen;
        private volatile long sentAt;

        private End(Party party, String label) {
            this.party = party;
            this.label = label;
        }

        void send(@Nullable String to) {
            underWay.incrementAndGet();
            waits.onSent();
            sentAt = Deadline.monotonicClock();
            byte[] data = dataFrom(ThreadLocalRandom.current().nextLong());
            var _ = (to == null ? party.client.answer(label, data) : party.client.send(label, to, data))
                    .exceptionally(error -> {
                        waits.onFailed(
                                error.getCause() instanceof Refusal refusal ? "refused " + refusal.code() : "error", 0);
                        party.ends.remove(label);
                        underWay.decrementAndGet();
                        return null;
                    });
        }

        private void onMessage(Event.Message message) {
            wasOpen = true;
            party.messages.incrementAndGet();
            if (message.seq() != received++
                    || !Arrays.equals(
                            message.data(),
                            dataFrom(ByteBuffer.wrap(message.data()).getLong())))
                problems.merge("wrong message", 1, Integer::sum);
            var _ = party.client.ack(label, message.seq());
        }

        private void onOutcome(@Nullable String failure) {
            long millis = Deadline.monotonicClock() - sentAt;
            if (failure == null) {
                wasOpen = true;
                party.messages.incrementAndGet();
                waits.onConfirmed(millis);
            } else {
                waits.onFailed(failure, millis);
            }
            Queue<End> queue = ready;
            if (queue != null) {
                if (failure == null) queue.add(this);
                End next = queue.poll();
                if (next != null) next.send(null);
            }
            underWay.decrementAndGet();
        }
    }

    /** The caller opens its destination. */
    Party join(Path router) throws IOException {
        var party = new Party(Client.connect(router));
        parties.add(party);
        Sockets.inBackground(() -> {
            while (true) party.onEvent(party.client.next());
        });
        return party;
    }

    /** Sends so many messages at this rate, or slower while {@code most} are under way. Returns once all have an outcome. */
    Waits sendEach(int count, double perSecond, int most, IntConsumer send) {
        waits = new Waits();
        long began = System.nanoTime();
        for (int i = 0; i < count; i++) {
            while (System.nanoTime() - began < i * 1e9 / perSecond || underWay.get() >= most)
                LockSupport.parkNanos(POLL_NANOS);
            send.accept(i);
        }
        return awaitOutcomes();
    }

    /** Keeps so many messages under way, on these ends in turn. */
    Waits sendRound(List<End> ends, int most, int seconds) throws InterruptedException {
        waits = new Waits();
        int first = Math.min(most, ends.size());
        ready = new ConcurrentLinkedQueue<>(ends.subList(first, ends.size()));
        for (End end : ends.subList(0, first)) end.send(null);
        Thread.sleep(1000L * seconds);
        ready = null;
        return awaitOutcomes();
    }

    /** Wrong messages, and streams that were open and have ended. */
    Map<String, Integer> problems() {
        return problems;
    }

    @Override
    public void close() throws IOException {
        for (Party party : parties) party.client.close();
    }

    private Waits awaitOutcomes() {
        long limit = Deadline.monotonicClock() + 2 * TimedSender.OUTCOME_WITHIN_MILLIS;
        while (underWay.get() > 0 && Deadline.monotonicClock() < limit) LockSupport.parkNanos(POLL_NANOS);
        return waits;
    }

    /** It begins with its seed, so the receiver can check the rest. */
    private static byte[] dataFrom(long seed) {
        byte[] data = new byte[TimedSender.SMALL];
        new SplittableRandom(seed).nextBytes(data);
        return ByteBuffer.wrap(data).putLong(seed).array();
    }
}
