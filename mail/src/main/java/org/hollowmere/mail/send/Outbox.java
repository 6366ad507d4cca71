package org.hollowmere.mail.send;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.Heading;
import org.hollowmere.mail.facts.Series;
import org.hollowmere.mail.hosts.HostedDrop;
import org.hollowmere.node.Budget;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.View;
import org.jspecify.annotations.Nullable;

/** One sender's streams to drops. For the router's thread. */
public final class Outbox implements Sleep.Listener {
    static final int MAX_STREAMS = 16_384;
    static final int MAX_DROPS = 256;

    private static final long MAX_BYTES = 9 << 20;
    /** A drop that has had no letter for so long gives up its caller to another. */
    private static final long YIELDS_AFTER_MILLIS = 60_000;
    /** Nothing says when others give back memory. */
    private static final long ROOM_RETRY_MILLIS = 250;

    /**
     * What it needs of the router, and shares with its other senders.
     *
     * @param thread the router's
     */
    public record Host(
            Reactor loop,
            Executor thread,
            NetworkTime clock,
            Sleep sleep,
            Callers.Opener callers,
            Budget memory,
            LetterTimes times) {
        public static Host of(RouterLoop loop, Budget memory) {
            return new Host(
                    loop,
                    loop,
                    loop.router().clock(),
                    loop.router().sleep(),
                    new Throwaways(loop),
                    memory,
                    new LetterTimes());
        }
    }

    /** As a {@link StreamListener}, for streams on which nothing arrives. */
    public interface Listener {
        void onDelivered(Stream stream, long seq);

        void onFailed(Stream stream, long seq, Outcome outcome, Reason reason);

        void onRoom(Stream stream);

        void onClosed(Stream stream, Reason reason);
    }

    /** Answers go to its own drop, which also has its passes, or else to its address if it publishes that. */
    public record Sender(Seed keys, @Nullable HostedDrop ownDrop, boolean publishes) {}

    final Host host;
    final Sender sender;
    final Listener listener;
    final Budget memory;
    final Semaphore dearSearches = new Semaphore(1);

    private final Callers callers;
    private final Set<DropStream> streams = new LinkedHashSet<>();
    private final SequencedSet<DropStream> wantingRoom = new LinkedHashSet<>();
    /** The least recently used first. */
    private final Map<DropKey, Correspondence> correspondences = new LinkedHashMap<>(16, 0.75f, true);
    /** So that it still finds a group whose first hosts have all gone. */
    private final SequencedMap<GroupId, View> views = new LinkedHashMap<>();

    private final Timer roomRetry;
    private final Runnable stopListening;

    public Outbox(Host host, Sender sender, Listener listener) {
        this.host = host;
        this.sender = sender;
        this.listener = listener;
        memory = host.memory.share(MAX_BYTES);
        callers = new Callers(host.callers);
        roomRetry = host.loop.timer(this::offerRoom);
        stopListening = host.sleep.listen(this);
    }

    public DropStream connect(DropAddress to) throws Refused {
        if (streams.size() >= MAX_STREAMS) throw new Refused(Reason.NO_CAPACITY);
        var _ = correspondenceWith(to);
        var stream = new DropStream(this, to);
        streams.add(stream);
        return stream;
    }

    /**
     * For a stream that the sender opens. There is a ticket only if an answer can come on another stream.
     *
     * @param answers the ticket of the peer's stream that it answers, or empty
     */
    public Heading headingOf(Stream stream, Object label, byte[] answers, Optional<Series> series) {
        boolean isToDrop = stream instanceof DropStream; // Its letters name the sender's drop anyway.
        Optional<DropAddress> replyTo =
                Optional.ofNullable(sender.ownDrop).filter(_ -> !isToDrop).map(HostedDrop::address);
        byte[] ticket = isToDrop || replyTo.isPresent() || sender.publishes
                ? Heading.ticket(sender.keys, stream.peer(), label)
                : new byte[0];
        return new Heading(replyTo, ticket, answers, series);
    }

    /** The label of this sender's stream that a peer's message answers. */
    public Optional<Object> labelAnsweredBy(Heading heading, Address peer) {
        return heading.answeredLabel(sender.keys, peer);
    }

    /** The listener is told nothing more. */
    public void close() {
        List.copyOf(streams).forEach(DropStream::discard);
        List.copyOf(correspondences.values()).forEach(this::end);
        roomRetry.cancel();
        stopListening.run();
    }

    @Override
    public void onOnline() {
        offerRoom();
    }

    /** A caller would take tunnels in every later call. */
    @Override
    public void onOffline() {
        correspondences.values().stream().filter(it -> it.isIdleFor(0)).toList().forEach(this::end);
    }

    /** Null while as many others as it may have are all busy. */
    @Nullable
    Correspondence correspondenceWith(DropAddress to) throws Refused {
        Correspondence known = correspondences.get(to.key());
        if (known != null) return known;
        boolean isFull = correspondences.size() >= MAX_DROPS;
        if (isFull || callers.isFull())
            correspondences.values().stream()
                    .filter(it -> it.isIdleFor(isFull ? 0 : YIELDS_AFTER_MILLIS))
                    .findFirst()
                    .ifPresent(this::end);
        if (correspondences.size() >= MAX_DROPS) return null;
        var begun =
                new Correspondence(this, to, callers.take(), views.getOrDefault(to.group(), View.empty(to.group())));
        correspondences.put(to.key(), begun);
        return begun;
    }

    void end(Correspondence ended) {
        if (!correspondences.values().remove(ended)) return;
        View view = ended.close();
        views.putLast(
                view.group(),
                View.of(
                        view.group(),
                        view.merge(views.getOrDefault(view.group(), view)).seatings()));
        if (views.size() > MAX_DROPS) views.pollFirstEntry();
        callers.giveBack(ended.caller());
    }

    void onWantsRoom(DropStream stream) {
        wantingRoom.add(stream);
        if (host.sleep.isOnline()) roomRetry.noLaterThan(host.loop.now() + ROOM_RETRY_MILLIS);
    }

    void onFreed() {
        if (!wantingRoom.isEmpty()) roomRetry.after(0);
    }

    void onEnded(DropStream stream) {
        streams.remove(stream);
        wantingRoom.remove(stream);
    }

    /** A stream that is served goes to the back. */
    private void offerRoom() {
        for (DropStream stream : List.copyOf(wantingRoom)) {
            if (stream.hasWantedRoom() && wantingRoom.remove(stream)) listener.onRoom(stream);
        }
    }
}
