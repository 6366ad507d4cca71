package org.hollowmere.daemon.drop;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.hollowmere.client.Client;
import org.hollowmere.client.Refusal;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.daemon.problem.Problem;
import org.jspecify.annotations.Nullable;

/** Gets a {@link Bundle} to a drop, through any number of failures and restarts at either end. All attempts come from one throwaway destination, for as long as our router runs, so that a drop cannot make us build tunnels by failing them. */
public final class Upload {
    /** Before the drop has ever answered, the address may simply be wrong. A restart takes less than this. */
    private static final Duration FIRST_PATIENCE = Duration.ofSeconds(60);

    private static final long LONGEST_PAUSE_MILLIS = 20_000;
    private static final String NO_ROUTER = "no_router";

    public interface Watcher {
        /** The drop has answered, and has this many bytes already. */
        void onStarted(long offset);

        void onProgress(long bytes);

        /** {@code reason} is a code of the application socket's, {@code no_router} or {@code not_a_drop}. */
        void onInterrupted(String reason);
    }

    /**
     * Why there is no receipt: a reason as {@link Watcher#onInterrupted} gives them, {@code peer_full} or
     * {@code garbled}.
     */
    public static final class Failure extends Exception {
        private static final long serialVersionUID = 1;

        Failure(String reason) {
            super(reason, null, false, false);
        }
    }

    private final Path data;
    private final Address drop;
    private final Bundle bundle;
    private final Ticket ticket;
    private final Watcher watcher;
    private final byte[] token;
    private @Nullable Client router;
    private int attempts;
    private boolean answered;
    private long furthest;
    private long advancedAt = System.nanoTime();
    private long pauseMillis;

    /** {@code data} is the directory of the source's router. */
    public Upload(Path data, Address drop, Bundle bundle, Ticket ticket, Watcher watcher) {
        this.data = data;
        this.drop = drop;
        this.bundle = bundle;
        this.ticket = ticket;
        this.watcher = watcher;
        token = ticket.tokenFor(drop, bundle.manifest());
    }

    /** Returns the receipt's number. Gives up when nothing new has arrived for as long as {@code patience}. */
    public String run(Duration patience) throws Failure, Problem, InterruptedException {
        try {
            return retry(patience);
        } finally {
            disconnect();
        }
    }

    private String retry(Duration patience) throws Failure, Problem, InterruptedException {
        boolean garbledBefore = false;
        while (true) {
            String trouble;
            try {
                Answer answer = attempt();
                if (answer.equals(Answer.COMPLETE)) return Request.idOf(token);
                if (answer.equals(Answer.FULL)) throw new Failure("peer_full");
                // A power cut at the drop can spoil one try. If two are spoiled, the files are changing.
                if (answer.equals(Answer.GARBLED) && garbledBefore) throw new Failure("garbled");
                garbledBefore |= answer.equals(Answer.GARBLED);
                if (answer.equals(Answer.GARBLED)) furthest = 0;
                trouble = "peer_restarted";
            } catch (Refusal e) {
                trouble = e.code();
            } catch (Attempt.Broken e) {
                trouble = String.valueOf(e.getMessage());
            } catch (IOException _) {
                disconnect();
                trouble = NO_ROUTER;
                if (!answered) throw new Failure(trouble);
            }
            Duration limit = answered || patience.compareTo(FIRST_PATIENCE) < 0 ? patience : FIRST_PATIENCE;
            if (System.nanoTime() - advancedAt > limit.toNanos()) throw new Failure(trouble);
            watcher.onInterrupted(trouble);
            pauseMillis = Math.clamp(2 * pauseMillis, 1_000, LONGEST_PAUSE_MILLIS);
            Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis));
        }
    }

    private Answer attempt() throws IOException, Problem {
        Client client = connected();
        String stream = "attempt " + attempts++;
        try {
            var attempt = new Attempt(client, stream, drop.revealText(), token, bundle);
            Answer answer = attempt.offer();
            if (answer.kind() != Answer.Kind.GO_ON_FROM) return answer;
            if (!answered) ticket.keep();
            answered = true;
            watcher.onStarted(answer.offset());
            return attempt.sendFrom(answer.offset(), this::onArrived);
        } finally {
            var _ = client.closeStream(stream);
        }
    }

    private Client connected() throws IOException {
        if (router != null) return router;
        Client client = Client.connect(data);
        try {
            client.openThrowaway();
        } catch (IOException e) {
            client.close();
            throw e;
        }
        router = client;
        return client;
    }

    private void disconnect() {
        try {
            if (router != null) router.close();
        } catch (IOException _) {
            // The destination goes offline with the connection, however that ends.
        }
        router = null;
    }

    private void onArrived(long bytes) {
        if (bytes == 0) return; // That was the offer.
        if (bytes > furthest) {
            furthest = bytes;
            advancedAt = System.nanoTime();
            pauseMillis = 0;
        }
        watcher.onProgress(bytes);
    }
}
