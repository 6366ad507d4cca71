package org.hollowmere.daemon.drop;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Refusal;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a drop's mailbox as any application would, and moves what comes to the {@link Counter}. For one connection. */
final class Clerk {
    private static final Logger LOG = LoggerFactory.getLogger("drop");
    private static final Duration IDLE = Duration.ofMinutes(1);
    /**
     * The client library reads ahead without limit while a reply is due. So we speak only between batches, which are
     * much larger than what can arrive during one reply.
     */
    private static final int BATCH_BYTES = 16 << 20;

    private static final int LEAST_LETTER_BYTES = 4 << 10;

    private final Client mailbox;
    private final Counter counter;
    private final Map<String, Long> acks = new HashMap<>();
    private final Map<String, Answer> answers = new HashMap<>();
    /**
     * Streams with a note that found no room. It has had its receipt, so it stays in the mailbox, which bounds this.
     */
    private final Set<String> held = new HashSet<>();

    private long nextWarningNanos = System.nanoTime();

    Clerk(Client mailbox, Counter counter) {
        this.mailbox = mailbox;
        this.counter = counter;
    }

    /** Returns when it is time to connect again, and be shown the notes that were held back, or to close. */
    void work(BooleanSupplier closing) throws IOException {
        for (long quietSeconds = 0; ; ) {
            Event event = mailbox.poll(Duration.ofSeconds(1));
            quietSeconds = event == null ? quietSeconds + 1 : 0;
            if (quietSeconds == IDLE.toSeconds()) {
                quietSeconds = 0;
                counter.sweep();
                if (!held.isEmpty()) return;
            }
            for (int taken = 0; event != null; event = taken < BATCH_BYTES ? mailbox.poll(Duration.ZERO) : null) {
                if (!(event instanceof Event.Message letter)) continue;
                take(letter);
                taken += Math.max(letter.data().length, LEAST_LETTER_BYTES);
            }
            speak();
            if (closing.getAsBoolean()) return;
        }
    }

    private void take(Event.Message letter) {
        boolean note = !Request.isOne(letter.data());
        try {
            if (note) {
                byte[] token = Bytes.ascii(letter.stream() + " " + letter.seq());
                if (!counter.keepNote(token, letter.data())) {
                    held.add(letter.stream());
                    warn("it has reached --mail-quota-mib");
                }
            } else {
                Answer answer = counter.take(Request.read(letter.data()));
                if (Answer.FULL.equals(answer)) warn("it has reached --mail-quota-mib");
                if (answer != null) answers.put(letter.stream(), answer);
            }
        } catch (Malformed _) {
            // No source of ours sent this, so nobody is waiting for an answer.
        } catch (IOException e) {
            warn("it cannot use its disk: " + e.getMessage());
            if (note) held.add(letter.stream());
            else answers.put(letter.stream(), Answer.FULL);
        }
        if (!held.contains(letter.stream())) acks.put(letter.stream(), letter.seq());
    }

    private void warn(String why) {
        if (System.nanoTime() - nextWarningNanos < 0) return;
        nextWarningNanos = System.nanoTime() + IDLE.toNanos();
        LOG.warn("A drop is turning sources away, because {}", why);
    }

    private void speak() throws IOException {
        var replies = new ArrayList<CompletableFuture<?>>();
        acks.forEach((stream, seq) -> replies.add(mailbox.ack(stream, seq)));
        // Not awaited: a source that takes no answers could make its stream, and so the whole drop, wait.
        for (var answer : answers.entrySet()) {
            var _ = mailbox.answer(answer.getKey(), answer.getValue().toBytes());
        }
        acks.clear();
        answers.clear();
        for (CompletableFuture<?> reply : replies) {
            try {
                Client.await(reply);
            } catch (Refusal _) {
                // The letters will be shown again some day, and change nothing then.
            }
        }
    }
}
