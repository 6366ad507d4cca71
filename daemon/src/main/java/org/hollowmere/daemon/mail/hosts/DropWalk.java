package org.hollowmere.daemon.mail.hosts;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.mail.box.Drop;
import org.hollowmere.daemon.mail.box.Position;
import org.hollowmere.daemon.mail.box.StorageFailure;
import org.hollowmere.daemon.mail.box.StreamLabels;
import org.hollowmere.daemon.mail.drop.DropFormat;
import org.hollowmere.daemon.mail.drop.DropKey;
import org.hollowmere.daemon.mail.drop.DropSecrets;
import org.hollowmere.daemon.mail.drop.Envelope;
import org.hollowmere.daemon.mail.drop.Letter;
import org.hollowmere.daemon.mail.hosts.LetterFates.Fate;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.client.Watch;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.jspecify.annotations.Nullable;

/**
 * Reads a drop. What counts is a scan of two hosts, which gives letters in the order of their times. A letter that one host has
 * pushed is taken on its word only if it is too new for any ack of it to have been forgotten, and its predecessor has been
 * taken. Any other only says where to scan from. The argument is verify/models/drop.pml.
 */
final class DropWalk implements Drop.Walk {
    /** After this, no host admits a letter. */
    private static final long SETTLED_MILLIS = DropPolicy.LATEST_MILLIS + 20_000;

    private static final long FRESH_MILLIS = 60_000;
    /** For what no host has pushed, and for letters that wait for a host to come back. */
    private static final Duration POLL_PERIOD = Duration.ofMinutes(5);

    private static final int MAX_PUSHED = 256;
    private static final int MAX_AWAITED = 1024;
    private static final Position NOWHERE = new Position(0xffff_ffffL, -1, -1);

    /** @param opened null if it is no letter to this drop's owner */
    private record Candidate(Position position, boolean isPaid, Letter.@Nullable Opened opened) {
        Optional<Position> previous() {
            return opened == null ? Optional.empty() : opened.letter().previous();
        }
    }

    /** @param entry null if it was too long to be pushed */
    private record Pushed(Position position, @Nullable Entry entry) {}

    private static final class Scan {
        final Position from;
        final long beganAt;
        Position after;
        boolean hasTaken;
        boolean lacksLetter;
        /** The first letter that a host was found to have after the scan had passed its place. */
        Position overlooked = NOWHERE;

        Scan(Position from, long beganAt) {
            this.from = from;
            this.beganAt = beganAt;
            after = from.withCount(from.count() == 0 ? 0 : from.count() - 1);
        }
    }

    private final HostCalls hosts;
    private final HostedDrop drop;
    private final DropSecrets secrets;
    private final byte[] credential;
    private final Queue<Pushed> pushed = new ArrayBlockingQueue<>(MAX_PUSHED);
    private final AtomicReference<Position> scanFrom = new AtomicReference<>(Position.START);
    private final AtomicBoolean wantsPoll = new AtomicBoolean();
    /** The predecessors for which letters wait. Past its bound, those wait for the next poll. */
    private final Set<Position> awaited = new HashSet<>();

    private @Nullable Scan scan;
    /** It has met every stored letter that was sent before this time. */
    private volatile long wholeUpTo;

    private volatile Position firstWaiting = NOWHERE;
    private volatile @Nullable Watch watch;

    DropWalk(HostCalls hosts, HostedDrop drop, DropSecrets secrets, byte[] credential) {
        this.hosts = hosts;
        this.drop = drop;
        this.secrets = secrets;
        this.credential = credential;
    }

    @Override
    public boolean step(Drop.Sink sink) throws StorageFailure {
        if (scan == null && pushed.isEmpty() && !wantsPoll.get() && NOWHERE.equals(scanFrom.get())) return false;
        long now = hosts.networkTime();
        var toWrite = new ArrayList<Entry>();
        if (scan == null) {
            if (wantsPoll.getAndSet(false)) scanFrom(new Position(wholeUpTo / 1000, 0, 0));
            for (int left = pushed.size(); left > 0; left--, pushed.remove())
                onPushed(pushed.element(), now, sink, toWrite);
            Position from = scanFrom.getAndSet(NOWHERE);
            if (from.compareTo(firstWaiting) <= 0 && !from.equals(NOWHERE)) {
                firstWaiting = NOWHERE;
                awaited.clear();
            }
            if (!from.equals(NOWHERE)) scan = new Scan(from, now);
        } else {
            readPage(scan, now, sink, toWrite);
        }
        if (!toWrite.isEmpty()) {
            var _ = Background.start(() -> hosts.write(toWrite));
        }
        return true;
    }

    @Override
    public void poll() {
        scanFrom(firstWaiting);
        wantsPoll.set(true);
    }

    @Override
    public void follow(Runnable onNews) {
        Watch begun = hosts.watch(
                Selection.of(
                        List.of(DropFormat.PAID, DropFormat.FREE),
                        List.of(secrets.key().letters())),
                credential);
        watch = begun;
        Platform.current().start(() -> {
            try {
                for (long polledAt = Platform.current().nanoTime(); watch != null && !hosts.isClosed(); onNews.run()) {
                    begun.next(POLL_PERIOD).ifPresent(this::onNews);
                    if (watch == null || !Futures.hasPassed(POLL_PERIOD, polledAt)) continue;
                    polledAt = Platform.current().nanoTime();
                    poll();
                }
            } catch (InterruptedIOException _) {
                // The process is ending.
            }
            begun.close();
        });
    }

    @Override
    public boolean hasReachedEnd() {
        return wholeUpTo > 0;
    }

    @Override
    public void close() {
        Watch ended = watch;
        watch = null;
        if (ended != null) ended.close();
    }

    private void onNews(Watch.News news) {
        if (news.mayHaveMissed()) wantsPoll.set(true);
        news.omitted().forEach(id -> push(new Pushed(DropKey.positionOf(id), null)));
        news.entries().forEach(letter -> push(new Pushed(DropKey.positionOf(letter.id()), letter)));
    }

    private void push(Pushed letter) {
        if (!pushed.offer(letter)) scanFrom(letter.position);
    }

    private void scanFrom(Position position) {
        scanFrom.accumulateAndGet(position, DropWalk::earlier);
    }

    private void onPushed(Pushed news, long now, Drop.Sink sink, List<Entry> toWrite) throws StorageFailure {
        Position position = news.position;
        if (sink.has(position)) return;
        // A scan that is due may have earlier mail.
        boolean isFresh =
                NOWHERE.equals(scanFrom.get()) && drop.isNew(position, now) && age(position, now) < FRESH_MILLIS;
        Candidate letter = isFresh && news.entry != null ? open(news.entry) : null;
        if (letter == null || letter.opened == null || !follows(letter, sink)) {
            scanFrom(position);
            return;
        }
        take(letter, false, now, sink, toWrite);
        if (awaited.remove(position)) scanFrom(position);
    }

    private void readPage(Scan at, long now, Drop.Sink sink, List<Entry> toWrite) throws StorageFailure {
        Slice slice = hosts.scanAtOnce(
                secrets.key().letters(), credential, Optional.of(secrets.key().letter(at.after)));
        var letters = new LinkedHashMap<Position, Candidate>();
        var doubtful = new LinkedHashSet<Position>();
        Optional<RecordId> next = slice.next();
        for (Found found : slice.found()) {
            Position position = DropKey.positionOf(found.entry().id());
            if (hasExpired(position, now) || sink.has(position)) continue;
            Candidate letter = open(found.entry());
            letters.put(position, letter);
            // The host that has not listed it may have its ack.
            if (letter.opened != null && !HostCalls.isListedByAll(found, slice)) doubtful.add(position);
            if (!follows(letter, sink))
                letter.previous().filter(it -> !letters.containsKey(it)).ifPresent(doubtful::add);
            if (letters.size() == Entry.MAX_BATCH / 2) {
                next = Optional.of(found.entry().id());
                break;
            }
        }
        Map<Position, Fate> fates =
                new LetterFates(hosts, secrets.key()).of(List.copyOf(doubtful), it -> age(it, now) > SETTLED_MILLIS);
        for (Candidate letter : letters.values()) {
            Fate own = fates.computeIfAbsent(letter.position, _ -> Fate.HELD);
            if (own == Fate.UNSURE) firstWaiting = earlier(firstWaiting, letter.position);
            if (own != Fate.HELD) continue;
            switch (judge(letter, fates, now, sink)) {
                case TAKE -> take(letter, false, now, sink, toWrite);
                case TAKE_AFTER_GAP -> take(letter, true, now, sink, toWrite);
                case DISCARD -> {
                    fates.put(letter.position, Fate.DISCARDED);
                    toWrite.add(secrets.erasure(letter.position, false));
                }
                case WAIT -> await(letter, fates, at);
            }
        }
        if (next.isPresent()) at.after = DropKey.positionOf(next.get());
        else end(at);
    }

    private enum Verdict {
        TAKE,
        TAKE_AFTER_GAP,
        WAIT,
        DISCARD
    }

    private static Verdict judge(Candidate letter, Map<Position, Fate> fates, long now, Drop.Sink sink)
            throws StorageFailure {
        if (letter.opened == null) return Verdict.DISCARD;
        if (follows(letter, sink)) return Verdict.TAKE;
        Position previous = letter.previous().orElseThrow();
        Fate fate = fates.getOrDefault(previous, Fate.UNSURE);
        boolean wasStored = letter.opened.letter().isPreviousStored();
        if (fate == Fate.ACKNOWLEDGED) return Verdict.TAKE;
        if (fate != Fate.DISCARDED && hasExpired(previous, now)) return Verdict.TAKE_AFTER_GAP;
        return switch (fate) {
            // Unless the one before it was stored, its sender was told that it failed.
            case DISCARDED, NEVER_STORED -> wasStored ? Verdict.TAKE_AFTER_GAP : Verdict.DISCARD;
            case GONE -> wasStored ? Verdict.TAKE_AFTER_GAP : Verdict.WAIT;
            default -> Verdict.WAIT;
        };
    }

    private void await(Candidate letter, Map<Position, Fate> fates, Scan at) {
        Position previous = letter.previous().orElseThrow();
        if (fates.get(previous) == Fate.HELD) at.overlooked = earlier(at.overlooked, previous);
        else at.lacksLetter |= Objects.requireNonNull(letter.opened).letter().isPreviousStored();
        if (awaited.size() < MAX_AWAITED) awaited.add(previous);
        firstWaiting = earlier(firstWaiting, letter.position);
    }

    private void end(Scan ended) {
        scan = null;
        if (1000 * ended.from.began() + (ended.from.isInDrop() ? 1000 : 0) <= wholeUpTo)
            wholeUpTo = ended.beganAt - SETTLED_MILLIS;
        // A host that only claims to have a letter must not keep the reader scanning.
        if (!ended.overlooked.equals(NOWHERE) && (ended.hasTaken || ended.overlooked.compareTo(ended.from) < 0))
            scanFrom(earlier(ended.overlooked, firstWaiting));
        if (ended.lacksLetter || firstWaiting.equals(NOWHERE)) drop.setLacksLetter(ended.lacksLetter);
    }

    private void take(Candidate candidate, boolean followsGap, long now, Drop.Sink sink, List<Entry> toWrite)
            throws StorageFailure {
        Letter.Opened opened = Objects.requireNonNull(candidate.opened);
        Letter letter = opened.letter();
        sink.take(new Drop.Delivery(
                candidate.position,
                StreamLabels.of(secrets.nameOf(opened)),
                opened.from(),
                letter.replyTo().map(it -> it.drop().revealText()).orElse(null),
                letter.first(),
                letter.messages(),
                followsGap,
                drop.isNew(candidate.position, now)));
        letter.replyTo()
                .flatMap(it -> drop.passes().learn(it, candidate.isPaid))
                .ifPresent(toWrite::add);
        if (scan != null) scan.hasTaken = true;
    }

    private Candidate open(Entry entry) {
        Position position = DropKey.positionOf(entry.id());
        try {
            return new Candidate(position, entry.kind() == DropFormat.PAID, secrets.open(Envelope.of(entry)));
        } catch (Malformed _) {
            return new Candidate(position, true, null);
        }
    }

    private static boolean follows(Candidate letter, Drop.Sink sink) throws StorageFailure {
        return letter.previous().isEmpty() || sink.has(letter.previous().get());
    }

    /** By the network's clock alone, so a host that keeps a letter longer cannot show it after its successor. */
    private static boolean hasExpired(Position letter, long now) {
        return DropFormat.expiry(letter) <= Days.of(now);
    }

    private static long age(Position letter, long now) {
        return now - 1000 * letter.began();
    }

    private static Position earlier(Position a, Position b) {
        return a.compareTo(b) <= 0 ? a : b;
    }
}
