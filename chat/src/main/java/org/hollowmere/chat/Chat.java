package org.hollowmere.chat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Json;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** One run of the messenger. Its history can be read, and messages written, while the router or the network is away. */
public final class Chat {
    private static final int PAGE = 100;

    /** The mailbox {@code name} on the router in {@code data}. Only its first opening needs a token. */
    public record Account(Path data, String name, @Nullable String token, ChatLock lock) {
        Path file() throws Problem {
            return data.resolve("chat").resolve(DataDirectory.checkName(name) + ".db");
        }
    }

    /**
     * What the command line asks for.
     *
     * @param to who is chosen at the start
     * @param text sent to them in place of reading any input
     * @param count how many messages must have been shown before the end of a script ends the chat
     * @param now whether to wake a sleeping router
     */
    public record Errand(@Nullable String to, @Nullable String text, int count, boolean now) {}

    @FunctionalInterface
    public interface FilePreparer {
        /** What is to be sent of a file. */
        Attachment prepare(Path file) throws Problem;

        /** Once that has been copied to the history, or refused. */
        default void release() {}
    }

    /** What lasts as long as one connection to the router. */
    private record Session(Client router, Sender sender, Inbox inbox, CatchUp catchUp) {}

    private final ChatFile file;
    private final Screen screen;
    private final Errand errand;
    private final EventLoop loop = new EventLoop();
    private final QueuedInput queued = new QueuedInput(loop);
    private final Handler handler = new Handler();
    private final Connection connection;
    private final Commands commands;
    private final Transcript transcript;
    private @Nullable Session session;
    private @Nullable Problem offline;
    private boolean inputEnded;
    private boolean hadMistake;
    private long lastOfEarlierRuns;
    private int shown;
    private int acksAwaited;

    private Chat(ChatFile file, Account account, Errand errand, Screen screen, FilePreparer files) {
        this.file = file;
        this.screen = screen;
        this.errand = errand;
        connection = new Connection(account, loop, handler);
        commands = new Commands(file, screen, files, handler);
        transcript = new Transcript(file);
    }

    /** Returns when the user quits, or when a script's messages are all stored. */
    public static void run(Account account, Errand errand, Screen screen, FilePreparer files) throws Problem {
        Path path = account.file();
        try (ChatFile file = ChatFile.open(path, InstantSource.system(), account.lock)) {
            new Chat(file, account, errand, screen, files).run();
        } catch (IOException e) {
            throw Problem.cannot("use " + path, e, "Mail that has not been saved there is still in your mailbox.");
        }
    }

    /** Puts someone in the address book of a chat that is not running. */
    public static void introduce(Account account, String name, String drop) throws IOException, Problem {
        try (ChatFile file = ChatFile.open(account.file(), InstantSource.system(), account.lock)) {
            file.book.add(name, Card.parse(drop));
        } catch (Malformed e) {
            throw new IllegalArgumentException(e);
        }
    }

    private void run() throws IOException, Problem {
        try (loop;
                connection) {
            lastOfEarlierRuns = file.outbox.lastMessage();
            if (errand.now) connection.wake();
            if (file.book.ownCard().isPresent()) loop.post(this::begin);
            else if (screen.isInteractive()) screen.show("Opening your mailbox...");
            connection.start();
            loop.awaitEnd();
        }
    }

    /** Once our own card is known. */
    private void begin() throws IOException, Problem {
        if (screen.isInteractive())
            screen.show("/help lists the commands, and /card shows what others need to write to you.");
        // Its lines are carried out in later turns.
        if (errand.text == null && screen.speaksJson()) startReading();
        showUnread();
        if (errand.to != null) commands.choose(errand.to);
        if (errand.text == null) {
            if (!screen.speaksJson()) startReading();
            return;
        }
        commands.say(errand.text);
        inputEnded = true;
    }

    private void startReading() {
        Thread.ofPlatform().name("chat-input").daemon().start(this::readInput);
    }

    /** A person's next line waits, since its prompt depends on this one. */
    private void submit(int characters, EventLoop.Task line) {
        if (screen.speaksJson()) queued.add(characters, line);
        else loop.call(line);
    }

    private void readInput() {
        for (long next = 1; !loop.hasEnded(); next++) {
            long number = next;
            try {
                String line = screen.readLine();
                if (line == null) break;
                submit(line.length(), () -> execute(line, number));
            } catch (Problem e) {
                submit(0, () -> report(e, number));
            }
        }
        submit(0, () -> {
            inputEnded = true;
            if (screen.isInteractive()) handler.quit();
            else proceed();
        });
    }

    private void execute(String line, long number) throws IOException, Problem {
        try {
            if (!inputEnded) commands.execute(line);
        } catch (Problem e) {
            report(e, number);
        }
        if (session != null) session.sender.sendWaiting();
    }

    private void report(Problem mistake, long line) throws IOException, Problem {
        hadMistake = true;
        if (screen.isInteractive() || screen.speaksJson())
            screen.show(
                    mistake.what() + " " + mistake.hint(),
                    Json.object("event", "error", "line", line, "error", mistake.what(), "hint", mistake.hint()));
        else if (!hasWritten()) throw mistake;
        else
            throw new Problem(
                    mistake.what(),
                    (mistake.hint() + " The lines before it were carried out. " + describeWaiting()).strip());
    }

    private boolean hasWritten() throws IOException {
        return file.outbox.lastMessage() > lastOfEarlierRuns;
    }

    private void showUnread() throws IOException, Problem {
        if (!screen.showsMail()) return;
        while (true) {
            queued.catchUp();
            List<History.Message> page = file.history.unread(PAGE);
            if (page.isEmpty()) return;
            for (History.Message message : page)
                screen.show(screen.layOut(transcript.describeNew(message)), transcript.eventOfNew(message));
            file.database.transaction(() -> {
                for (History.Message message : page) {
                    if (screen.acknowledges()) file.history.markGiven(message);
                    else file.history.markRead(message);
                }
            });
            shown += page.size();
        }
    }

    /** After anything that may have ended a wait. It ends behind the turns that are already queued, which show the last outcomes. */
    private void proceed() throws IOException, Problem {
        boolean isCatchingUp = session != null && screen.showsMail() && session.catchUp.proceed();
        if (!inputEnded) return;
        if (offline != null) throw new Problem(offline.what(), (offline.hint() + " " + describeWaiting()).strip());
        if (session == null || (screen.showsMail() && !session.sender.hasTriedAll())) return;
        // A script that failed for an earlier run's message would be run again, and double its own, or miss its mail.
        boolean hasOwnErrand = hasWritten() || errand.count > 0 || !screen.showsMail();
        if (file.outbox.hasWaitingAfter(hasOwnErrand ? lastOfEarlierRuns : 0))
            loop.post(() -> {
                throw new Problem("Not everything has been stored.", describeWaiting());
            });
        else if (shown >= errand.count && acksAwaited == 0 && !isCatchingUp) loop.post(this::stop);
    }

    private void stop() throws IOException, Problem {
        if (!file.unchecked.due().isEmpty()) screen.note(CatchUp.UNFINISHED);
        if (session != null && session.inbox.hasUnfinishedFiles())
            screen.note("A file has not come whole. To finish it, run the chat again on this machine.");
        if (hadMistake && screen.speaksJson())
            throw new Problem("Not every line was carried out.", "The output has an error for each that was not.");
        loop.stop();
    }

    private String describeWaiting() throws IOException {
        int count = file.outbox.waitingMessages().size();
        String subject = count == 1 ? "One message has" : count + " messages have";
        return count == 0 ? "" : subject + " no receipt yet, and will be sent when the chat next runs.";
    }

    private final class Handler implements Connection.Listener, Sender.Listener, Commands.Actions {
        @Override
        public void onOpen(Client router, Card card) throws IOException, Problem {
            Optional<Card> known = file.book.ownCard();
            if (known.isPresent() && !known.get().address().equals(card.address())) {
                throw new Problem(
                        "This history belongs to other keys than the router has under that name.",
                        "Put them back with `hollowmere keys import`, or start anew under another --name.");
            }
            file.book.setOwnCard(card);
            if (offline != null) screen.show("Online.");
            offline = null;
            var opened = new Sender(file, router::send, loop::after, this);
            var catchUp = new CatchUp(file, router, loop, Chat.this::proceed);
            session = new Session(router, opened, new Inbox(file, router.quota()), catchUp);
            if (known.isEmpty()) begin();
            opened.sendWaiting();
            proceed();
        }

        @Override
        public void onEvents(Client router, List<Connection.Arrival> batch) throws IOException, Problem {
            Session current = session;
            if (current == null) return; // That connection is being replaced, and the next is given the mail again.
            boolean hadRoom = !current.inbox.hasDeferredStrangers();
            boolean hadDiskRoom = !current.inbox.lacksRoom();
            List<Long> waiting = file.outbox.waitingMessages();
            current.inbox.beginBatch();
            var begun = new ArrayList<History.Message>();
            file.database.transaction(() -> {
                for (Connection.Arrival arrival : batch) {
                    switch (arrival.event()) {
                        case Event.Message message -> {
                            current.catchUp.onMessage();
                            current.inbox
                                    .receive(message, arrival.replyTo(), arrival.followsGap())
                                    .ifPresent(begun::add);
                        }
                        case Event.Delivered receipt ->
                            current.sender.onDelivered(receipt.stream(), Objects.requireNonNull(arrival.until()));
                        case Event.Failed failed -> current.sender.onEnded(failed.stream(), failed.reason());
                        case Event.Closed closed -> current.sender.onEnded(closed.stream(), closed.reason());
                        case Event.Restored(String hint) -> loop.post(() -> screen.show(hint));
                        case Event.Published _ -> {}
                    }
                }
            });
            acknowledge(current);
            tellOfStored(waiting);
            showUnread();
            if (screen.isInteractive()) announce(begun);
            if (hadRoom && current.inbox.hasDeferredStrangers()) screen.note(StrangerQuota.FULL);
            if (hadDiskRoom && current.inbox.lacksRoom()) screen.note(DiskRoom.FULL);
            if (session == current) current.sender.sendWaiting();
            loop.post(Chat.this::proceed);
        }

        /** A recipient's word that they have a message may come in the place of their hosts' receipt. */
        private void tellOfStored(List<Long> waitingBefore) throws IOException {
            var stillWaiting = new HashSet<>(file.outbox.waitingMessages());
            for (long id : waitingBefore) {
                if (stillWaiting.contains(id)) continue;
                History.Message message = file.history.get(id).orElseThrow();
                loop.post(() -> showStored(message));
            }
        }

        private void announce(List<History.Message> files) throws IOException, Problem {
            for (History.Message begun : files) {
                if (!file.history.get(begun.id()).orElseThrow().whole()) screen.note(transcript.describeComing(begun));
            }
        }

        /** If one fails its messages come again, and are known by their ids. */
        private void acknowledge(Session current) {
            current.inbox.takeAcks().forEach((stream, seq) -> {
                acksAwaited++;
                var _ = current.router
                        .ack(stream, seq)
                        .whenComplete((_, _) -> loop.post(() -> {
                            acksAwaited--;
                            proceed();
                        }));
            });
        }

        @Override
        public void onAsleep() throws Problem {
            screen.note(
                    "The router is asleep, so this waits for its next call. To call now, type /now or run `hollowmere wake`.");
        }

        @Override
        public void onErased() throws IOException {
            releaseUnwantedFiles();
            if (session == null || !session.sender.hasOfferedErased()) return;
            session = null;
            connection.reopen();
        }

        @Override
        public void onBlocked() throws IOException {
            releaseUnwantedFiles();
        }

        private void releaseUnwantedFiles() throws IOException {
            if (session == null) return;
            session.inbox.releaseUnwantedFiles();
            acknowledge(session);
        }

        @Override
        public void onOffline(Problem why) throws IOException, Problem {
            if (file.book.ownCard().isEmpty()) throw why;
            boolean isNews = offline == null;
            offline = why;
            session = null;
            proceed();
            if (isNews) screen.show("Offline; what you write will wait. " + why.what() + " " + why.hint());
        }

        private void showStored(History.Message message) throws IOException, Problem {
            String state = transcript.state(message);
            screen.show(
                    "[" + message.id() + "] " + state,
                    Json.object("event", "stored", "id", message.id(), "state", state));
        }

        @Override
        public void onFailed(Contact person, String why) throws IOException, Problem {
            screen.show("No receipt from the hosts of " + person.name() + " (" + why + "). It will be sent again.");
            proceed();
        }

        @Override
        public void sendNow() throws IOException {
            if (session != null) session.sender.endPauses();
            connection.wake();
        }

        @Override
        public void quit() throws IOException, Problem {
            inputEnded = true;
            if (!screen.isInteractive()) {
                proceed();
                return;
            }
            if (!file.outbox.waitingMessages().isEmpty()) screen.show(describeWaiting());
            stop();
        }
    }
}
