package org.hollowmere.daemon.drop;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.problem.Problem;
import org.jspecify.annotations.Nullable;

/** One stream to a drop. Any trouble ends it, and the {@link Upload} makes another. */
final class Attempt {
    private static final int PIECE_BYTES = 64 << 10;
    private static final int MOST_IN_FLIGHT = 96;
    /** A message fails after 60 s, so on a slow line only a few may be waiting. This is the wait to aim for. */
    private static final Duration TARGET_WAIT = Duration.ofSeconds(6);
    /** Long enough for the drop to check a large file. If not, asking again does no harm. */
    private static final Duration ANSWER_PATIENCE = Duration.ofSeconds(65);

    /** The stream ended, for the reason that the application socket gave, or {@link #SILENT}. */
    static final class Broken extends IOException {
        static final String SILENT = "not_a_drop";
        private static final long serialVersionUID = 1;

        Broken(String reason) {
            super(reason);
        }
    }

    private record InFlight(long end, long sentAt) {}

    private final Client router;
    private final String stream;
    private final String address;
    private final byte[] token;
    private final Bundle bundle;
    private final Queue<InFlight> inFlight = new ArrayDeque<>();
    private int window = 2;

    Attempt(Client router, String stream, String address, byte[] token, Bundle bundle) {
        this.router = router;
        this.stream = stream;
        this.address = address;
        this.token = token;
        this.bundle = bundle;
    }

    Answer offer() throws IOException {
        Client.await(send(new Request.Offer(token, bundle.manifest()), 0));
        while (true) {
            Answer answer = hear(_ -> {});
            if (answer != null) return answer;
        }
    }

    /** Sends the rest, and returns the drop's next answer. {@code onArrived} hears how much its mailbox has. */
    Answer sendFrom(long offset, LongConsumer onArrived) throws IOException, Problem {
        long size = bundle.manifest().size();
        long next = offset;
        while (true) {
            while (next < size && inFlight.size() < window) {
                var piece = new Request.Piece(token, next, bundle.read(next, PIECE_BYTES));
                next += piece.data().length;
                // Waiting until each is accepted leaves the pace to the stream, whenever its window is the smaller.
                Client.await(send(piece, next));
            }
            Answer answer = hear(onArrived);
            if (answer != null) return answer;
        }
    }

    private CompletableFuture<Long> send(Request request, long end) {
        inFlight.add(new InFlight(end, System.nanoTime()));
        return router.send(stream, address, request.toBytes());
    }

    private @Nullable Answer hear(LongConsumer onArrived) throws IOException {
        switch (nextEvent()) {
            case null -> throw new Broken(Broken.SILENT);
            case Event.Failed failed -> throw new Broken(failed.reason());
            case Event.Closed closed -> throw new Broken(closed.reason());
            case Event.Published _ -> {}
            case Event.Delivered _ -> {
                InFlight arrived = inFlight.remove();
                boolean prompt = System.nanoTime() - arrived.sentAt < TARGET_WAIT.toNanos();
                window = Math.clamp(window + (prompt ? 1 : -1), 1, MOST_IN_FLIGHT);
                onArrived.accept(arrived.end);
            }
            case Event.Message message -> {
                var _ = router.ack(message.stream(), message.seq());
                return answerIn(message);
            }
        }
        return null;
    }

    /** Passes over what earlier attempts left, and over streams that the drop has opened. Null after a silence. */
    private @Nullable Event nextEvent() throws IOException {
        long deadline = System.nanoTime() + ANSWER_PATIENCE.toNanos();
        while (true) {
            Event event = router.poll(Duration.ofNanos(deadline - System.nanoTime()));
            String label = switch (event) {
                case null -> stream;
                case Event.Message message -> message.stream();
                case Event.Delivered delivered -> delivered.stream();
                case Event.Failed failed -> failed.stream();
                case Event.Closed closed -> closed.stream();
                case Event.Published _ -> stream;
            };
            if (label.equals(stream)) return event;
        }
    }

    private Answer answerIn(Event.Message message) throws Broken {
        try {
            Answer answer = Answer.read(message.data());
            boolean sane =
                    answer.offset() >= 0 && answer.offset() <= bundle.manifest().size();
            if (sane) return answer;
        } catch (Malformed _) {
            // Reported below.
        }
        throw new Broken(Broken.SILENT);
    }
}
