package org.hollowmere.lab.transfer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Fields;
import org.hollowmere.core.wire.Bytes;

/** The application on one real device that sleeps, and a stranger who writes to its drop. */
final class Sleeper {
    private static final int MESSAGE_BYTES = 200;

    /** Their messages are sent one after another, so each is a letter of its own, as in a conversation. */
    private static final int STREAMS = 20;

    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final int MAX_PAUSE_MILLIS = 4_000;

    /** Its times count from the request to wake. */
    record Call(int messages, double secondsToMail, double secondsAwake, long bytes) {}

    private final Client owner;
    private final Client sender;
    private final SplittableRandom random = new SplittableRandom();
    private int round;

    private Sleeper(Client owner, Client sender) {
        this.owner = owner;
        this.sender = sender;
    }

    static List<Call> measure(Path device, Path other, String token, List<Integer> counts, int callsOfEach)
            throws IOException, InterruptedException {
        try (Client owner = Client.connect(device);
                Client sender = Client.connect(other)) {
            Client.await(owner.wake());
            owner.openMailbox("box", token);
            sender.openThrowaway();
            var sleeper = new Sleeper(owner, sender);
            sleeper.awaitSleep();
            var calls = new ArrayList<Call>();
            for (int count : counts) {
                for (int i = 0; i < callsOfEach; i++) calls.add(sleeper.call(count));
            }
            return calls;
        }
    }

    private Call call(int count) throws IOException, InterruptedException {
        Set<ByteBuffer> waiting = leave(count);
        Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS)); // Or all devices would wake together.
        long before = traffic();
        long began = System.nanoTime();
        Client.await(owner.wake());
        while (!waiting.isEmpty()) {
            Event.Message message = next(owner, Event.Message.class);
            if (!waiting.remove(ByteBuffer.wrap(message.data()))) throw new IOException("a wrong or repeated message");
            var _ = owner.ack(message.stream(), message.seq());
        }
        double toMail = Trial.secondsSince(began);
        awaitSleep();
        return new Call(count, toMail, Trial.secondsSince(began), traffic() - before);
    }

    private Set<ByteBuffer> leave(int count) throws IOException {
        var sent = new HashSet<ByteBuffer>();
        round++;
        while (sent.size() < count) {
            int streams = Math.min(STREAMS, count - sent.size());
            for (int stream = 0; stream < streams; stream++) {
                byte[] data = Bytes.random(random, MESSAGE_BYTES);
                sent.add(ByteBuffer.wrap(data));
                Client.await(sender.send(round + "-" + stream, requireNonNull(owner.drop()), data));
            }
            for (int stream = 0; stream < streams; stream++) next(sender, Event.Delivered.class);
        }
        return sent;
    }

    private void awaitSleep() throws IOException, InterruptedException {
        for (long began = System.nanoTime(); !owner.status().text("sleep").equals("asleep"); Thread.sleep(POLL)) {
            if (Trial.secondsSince(began) > LIMIT.toSeconds()) throw new IOException("a device does not fall asleep");
        }
    }

    private long traffic() throws IOException {
        Fields traffic = owner.status().object("traffic");
        return traffic.number("sent") + traffic.number("received");
    }

    private static <T extends Event> T next(Client client, Class<T> kind) throws IOException {
        while (true) {
            Event event = client.poll(LIMIT);
            if (event == null) throw new IOException("nothing came for " + LIMIT.toSeconds() + " s");
            if (event instanceof Event.Failed failed) throw new IOException("a message failed: " + failed.reason());
            if (kind.isInstance(event)) return kind.cast(event);
        }
    }
}
