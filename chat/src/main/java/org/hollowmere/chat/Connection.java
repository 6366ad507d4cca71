package org.hollowmere.chat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.MailboxStopped;
import org.hollowmere.client.Refusal;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** The thread that keeps the mailbox open, through restarts of the router, and passes its events on in batches. */
final class Connection implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final int MAX_BATCH = 32;
    private static final Set<String> PASSING_REFUSALS =
            Set.of("mailbox_unavailable", "not_ready", "no_capacity", "timeout", "in_use");

    /** {@code until} is for a receipt, and the rest for a message. */
    record Arrival(
            Event event, @Nullable Instant until, @Nullable String replyTo, boolean followsGap) {}

    /** Called on the loop's thread. */
    interface Listener {
        void onOpen(Client router, Card card) throws IOException, Problem;

        void onEvents(Client router, List<Arrival> batch) throws IOException, Problem;

        void onAsleep() throws Problem;

        /** It will try again. */
        void onOffline(Problem why) throws IOException, Problem;
    }

    private final Chat.Account account;
    private final EventLoop loop;
    private final Listener listener;
    private final Thread thread =
            Thread.ofPlatform().name("chat-connection").daemon().unstarted(this::run);
    private volatile @Nullable Client current;
    private volatile boolean isOpen;
    private volatile boolean wakeWanted;

    /** From {@link #reopen} until the next opening. */
    private volatile boolean isReopening;

    Connection(Chat.Account account, EventLoop loop, Listener listener) {
        this.account = account;
        this.loop = loop;
        this.listener = listener;
    }

    void start() {
        thread.start();
    }

    /** Has a sleeping router call now, or as soon as it is reached. */
    void wake() {
        wakeWanted = true;
        Client router = current;
        if (router == null) return;
        wakeWanted = false;
        var _ = router.wake();
        if (!isOpen && !Thread.currentThread().equals(thread)) Thread.startVirtualThread(this::wakeBesideOpening);
    }

    /** Ends the connection and makes another, which is the only way to take back sends that wait at the router. */
    void reopen() throws IOException {
        isReopening = true;
        isOpen = false;
        Client router = current;
        if (router != null) router.close();
    }

    /** A request behind an opening would wait, with it, for the very call that it asks for. */
    private void wakeBesideOpening() {
        try (Client router = Client.connect(account.data())) {
            Client.await(router.wake());
        } catch (IOException _) {
            wakeWanted = true;
        }
    }

    @Override
    public void close() throws IOException {
        thread.interrupt();
        Client router = current;
        if (router != null) router.close();
    }

    private void run() {
        try {
            while (!loop.hasEnded()) {
                EventLoop.Task ending = connectOnce();
                isOpen = false;
                current = null;
                loop.call(ending);
                Thread.sleep(PAUSE);
            }
        } catch (InterruptedException _) {
            // The chat has ended.
        }
    }

    private EventLoop.Task connectOnce() {
        boolean wasOpen = false;
        try (Client router = Client.connect(account.data())) {
            current = router;
            if (wakeWanted) wake();
            else if (!isReopening && "asleep".equals(router.status().all().get("sleep"))) loop.call(listener::onAsleep);
            Card card = open(router);
            isReopening = false;
            wasOpen = isOpen = true;
            loop.call(() -> listener.onOpen(router, card));
            while (true) {
                List<Arrival> batch = nextBatch(router);
                loop.call(() -> listener.onEvents(router, batch));
            }
        } catch (Problem e) {
            return () -> {
                throw e;
            };
        } catch (Refusal e) {
            if (isReopening && e.code().equals("in_use"))
                return () -> {}; // It has yet to notice that the last has ended.
            return () ->
                    listener.onOffline(new Problem("Your mailbox cannot be opened yet (" + e.code() + ").", e.hint()));
        } catch (MailboxStopped e) {
            return () -> listener.onOffline(new Problem("Your mailbox has stopped (" + e.code() + ").", e.hint()));
        } catch (IOException e) {
            if (isReopening && wasOpen) return () -> {};
            String hint = "Start one with `hollowmere router`, or name a running one's directory with --data.";
            return () -> listener.onOffline(Problem.cannot("reach a router at " + account.data(), e, hint));
        }
    }

    /** It does not publish, so nobody who has the card can see when its owner is online. */
    private Card open(Client router) throws IOException, Problem {
        try {
            return Card.parse(router.openDrop(account.name(), account.token()));
        } catch (Malformed e) {
            throw new IOException(e.getMessage(), e);
        } catch (Refusal e) {
            if (PASSING_REFUSALS.contains(e.code())) throw e;
            if (!e.code().equals("bad_request") || account.token() != null)
                throw new Problem("Your mailbox cannot be opened (" + e.code() + ").", e.hint());
            throw new Problem(
                    "A chat needs mail hosts, which keep your messages while you are away.",
                    "Add --hosts FILE this once, with a token from their operator.");
        }
    }

    private static List<Arrival> nextBatch(Client router) throws IOException {
        var batch = new ArrayList<Arrival>();
        for (Event event = router.next();
                event != null;
                event = batch.size() < MAX_BATCH ? router.poll(Duration.ZERO) : null) {
            batch.add(new Arrival(
                    event,
                    event instanceof Event.Delivered receipt ? router.storedUntil(receipt.stream()) : null,
                    event instanceof Event.Message message ? router.replyTo(message) : null,
                    event instanceof Event.Message message && router.followsGap(message)));
        }
        return batch;
    }
}
