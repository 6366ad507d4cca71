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
import picocli.CommandLine.ExitCode;

/** Both ends of many streams, on running routers. Each end times the messages that it sends, and checks those that it gets. */
final class Crowd implements Closeable {
    static final int SMALL = 200;

    private static final long OUTCOMES_WITHIN_MILLIS = 130_000;
    private static final long POLL_NANOS = 500_000;

    private final int size;
    private final List<Party> parties = new ArrayList<>();
    private final AtomicInteger underWay = new AtomicInteger();
    private final Map<String, Integer> problems = new ConcurrentHashMap<>();

    /** While messages go round, the ends that have none under way. */
    private volatile @Nullable Queue<End> ready;

    private volatile Waits waits = new Waits();

    private volatile boolean streamsStayOpen = true;

    /** One destination, with its ends of the streams. */
    final class Party {
        final Client client;
        final AtomicLong messages = new AtomicLong();
        private final Map<String, End> ends = new ConcurrentHashMap<>();

        private int spoken;

        private Party(Client client) {
            this.client = client;
        }

        void open(String label, String to) {
            endOf(label).send(to, Deadline.monotonicClock());
        }

        /** Opens a new, published destination, and returns its address. */
        String publish() throws IOException {
            return Client.await(client.request("open")).text("address");
        }

        private void speak(String to, int perStream, long due) {
            End end = endOf("t" + spoken / perStream);
            end.closeAfter = perStream;
            end.send(to, due);
            spoken++;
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
                    if (end != null && end.wasOpen && streamsStayOpen)
                        problems.merge("ended with " + closed.reason(), 1, Integer::sum);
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
        private int confirmed;
        private volatile int closeAfter;

        /** When each message that is under way was due. */
        private final Queue<Long> dues = new ConcurrentLinkedQueue<>();

        private End(Party party, String label) {
            this.party = party;
            this.label = label;
        }

        void send() {
            send(null, Deadline.monotonicClock());
        }

        private void send(@Nullable String to, long due) {
            underWay.incrementAndGet();
            waits.onSent();
            dues.add(due);
            byte[] data = dataFrom(ThreadLocalRandom.current().nextLong());
            var _ = (to == null ? party.client.answer(label, data) : party.client.send(label, to, data))
                    .exceptionally(error -> {
                        waits.onFailed(
                                error.getCause() instanceof Refusal refusal ? "refused " + refusal.code() : "error",
                                Deadline.monotonicClock() - due);
                        dues.remove(due);
                        if (dues.isEmpty()) party.ends.remove(label);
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
            long millis = Deadline.monotonicClock() - dues.remove();
            if (failure == null) {
                wasOpen = true;
                party.messages.incrementAndGet();
                waits.onConfirmed(millis);
                if (++confirmed == closeAfter) {
                    var _ = party.client.closeStream(label);
                }
            } else {
                waits.onFailed(failure, millis);
            }
            Queue<End> queue = ready;
            if (queue != null) {
                if (failure == null) queue.add(this);
                End next = queue.poll();
                if (next != null) next.send();
            }
            underWay.decrementAndGet();
        }
    }

    /** Messages have this size, which is at least eight bytes. */
    Crowd(int size) {
        this.size = Math.max(size, Long.BYTES);
    }

    /** A throwaway destination on each of these routers. */
    List<Party> callersOn(List<Path> routers) throws IOException {
        var callers = new ArrayList<Party>();
        for (Path router : routers) {
            callers.add(join(router));
            callers.getLast().client.openThrowaway();
        }
        return callers;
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

    /**
     * The callers take turns to send, each to the address at its own index, in streams that close after {@code perStream}
     * messages. A message is timed from when it was due.
     */
    Waits talk(List<Party> callers, List<String> to, int perSecond, int seconds, int perStream) {
        streamsStayOpen = false;
        long began = Deadline.monotonicClock();
        return sendEach(
                perSecond * seconds,
                perSecond,
                Integer.MAX_VALUE,
                i -> callers.get(i % callers.size())
                        .speak(to.get(i % callers.size()), perStream, began + 1000L * i / perSecond));
    }

    /** Keeps so many messages under way, on these ends in turn. */
    Waits sendRound(List<End> ends, int most, int seconds) throws InterruptedException {
        waits = new Waits();
        int first = Math.min(most, ends.size());
        ready = new ConcurrentLinkedQueue<>(ends.subList(first, ends.size()));
        for (End end : ends.subList(0, first)) end.send();
        Thread.sleep(1000L * seconds);
        ready = null;
        return awaitOutcomes();
    }

    /** Prints the wrong messages, and the streams that should have stayed open. Returns the command's exit code. */
    int reportProblems() {
        System.out.println("problems: " + (problems.isEmpty() ? "none" : problems));
        return problems.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    @Override
    public void close() throws IOException {
        for (Party party : parties) party.client.close();
    }

    private Waits awaitOutcomes() {
        long limit = Deadline.monotonicClock() + OUTCOMES_WITHIN_MILLIS;
        while (underWay.get() > 0 && Deadline.monotonicClock() < limit) LockSupport.parkNanos(POLL_NANOS);
        return waits;
    }

    /** It begins with its seed, so the receiver can check the rest. */
    byte[] dataFrom(long seed) {
        byte[] data = new byte[size];
        new SplittableRandom(seed).nextBytes(data);
        return ByteBuffer.wrap(data).putLong(seed).array();
    }
}
