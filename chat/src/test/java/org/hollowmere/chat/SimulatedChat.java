package org.hollowmere.chat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.attachment.LocalFile;
import org.hollowmere.client.Event;
import org.hollowmere.text.Problem;

/** One machine's chat without its threads, socket or clock. Its caller decides what becomes of each message, and when. */
final class SimulatedChat implements Commands.Actions, Closeable {
    private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

    record Letter(String to, String replyTo, Event.Message message) {}

    final Card card;
    final ChatFile file;
    /** What the router has accepted, and not yet stored. */
    final List<Letter> accepted = new ArrayList<>();

    private final Map<String, List<Letter>> drops;
    private final Commands commands;
    private final Queue<EventLoop.Task> timers = new ArrayDeque<>();
    private final Map<String, Long> nextSeq = new HashMap<>();
    private final Set<Letter> fetched = new HashSet<>();
    private Sender sender;
    private Inbox inbox;

    SimulatedChat(Path path, Card card, Map<String, List<Letter>> drops) throws IOException, Problem {
        this.card = card;
        this.drops = drops;
        drops.putIfAbsent(card.drop(), new ArrayList<>());
        file = ChatFile.open(path, InstantSource.fixed(NOW), ChatLock.PLAIN);
        file.book.setOwnCard(card);
        commands = new Commands(file, new Person.FakeScreen(true), LocalFile::of, this);
        sender = new Sender(file, this::accept, (_, task) -> timers.add(task), new Unheard());
        inbox = new Inbox(file, Long.MAX_VALUE);
    }

    /** False if a line is refused. */
    boolean type(String... lines) throws IOException {
        try {
            for (String line : lines) commands.execute(line);
        } catch (Problem _) {
            return false;
        }
        sender.sendWaiting();
        return true;
    }

    /** As after a kill, only what is committed remains. */
    void restart() throws IOException {
        accepted.clear();
        fetched.clear();
        timers.clear();
        sender = new Sender(file, this::accept, (_, task) -> timers.add(task), new Unheard());
        inbox = new Inbox(file, Long.MAX_VALUE);
        sender.sendWaiting();
    }

    /** For the first of its stream. */
    void settle(Letter letter, boolean isStored, boolean hasReceipt) throws IOException {
        String stream = letter.message.stream();
        accepted.remove(letter);
        if (isStored) Objects.requireNonNull(drops.get(letter.to)).add(letter);
        if (isStored && hasReceipt) {
            sender.onDelivered(stream, NOW.plus(Duration.ofDays(30)));
        } else {
            accepted.removeIf(later -> later.message.stream().equals(stream));
            sender.onEnded(stream, "timeout");
        }
        sender.sendWaiting();
    }

    void runTimers() throws IOException, Problem {
        while (!timers.isEmpty()) timers.remove().run();
    }

    /** As {@link CatchUp} does. */
    void checkChangesIfAllIsRead() throws IOException {
        if (unfetched().isEmpty()) file.unchecked.onChecked(file.unchecked.due());
    }

    List<Letter> atHosts() {
        return Objects.requireNonNull(drops.get(card.drop()));
    }

    List<Letter> unfetched() {
        return atHosts().stream().filter(letter -> !fetched.contains(letter)).toList();
    }

    boolean awaitsFile() {
        return inbox.hasUnfinishedFiles();
    }

    /** For the first of its stream. Returns what is then shown. */
    List<History.Message> fetch(Letter letter, boolean acksArrive) throws IOException {
        fetched.add(letter);
        var shown = new ArrayList<History.Message>();
        inbox.beginBatch();
        file.database.transaction(() -> {
            inbox.receive(letter.message, letter.replyTo, false);
            shown.addAll(file.history.unread(Integer.MAX_VALUE));
            for (History.Message message : shown) file.history.markRead(message);
        });
        Map<String, Long> acks = inbox.takeAcks();
        if (acksArrive) erase(acks);
        sender.sendWaiting();
        return shown;
    }

    private void erase(Map<String, Long> acks) {
        atHosts().removeIf(it -> it.message.seq() <= acks.getOrDefault(it.message.stream(), -1L));
    }

    private CompletableFuture<Long> accept(String stream, String to, byte[] data, String unusedKey) {
        long seq = nextSeq.merge(stream, 1L, Long::sum) - 1;
        accepted.add(new Letter(to, card.drop(), new Event.Message(stream, card.address(), seq, data, false)));
        return CompletableFuture.completedFuture(seq);
    }

    @Override
    public void onErased() throws IOException {
        onBlocked();
        if (sender.hasOfferedErased()) restart();
    }

    @Override
    public void onBlocked() throws IOException {
        inbox.releaseUnwantedFiles();
        erase(inbox.takeAcks());
    }

    @Override
    public void sendNow() {}

    @Override
    public void quit() {}

    @Override
    public void close() throws IOException {
        file.close();
    }
}
