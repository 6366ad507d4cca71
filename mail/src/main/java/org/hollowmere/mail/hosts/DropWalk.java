package org.hollowmere.mail.hosts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.Background;
import org.hollowmere.mail.box.Drop;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.DropSecrets;
import org.hollowmere.mail.drop.Envelope;
import org.hollowmere.mail.drop.Letter;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.hosts.LetterFates.Fate;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.jspecify.annotations.Nullable;

/**
 * Reads a drop. What counts is a scan of two hosts, which gives letters in the order of their times. A letter that two hosts have
 * pushed is taken on their word only if it is too new for any ack of it to have been forgotten, and its predecessor has been
 * taken. Any other only says where to scan from. The argument is verify/models/drop.pml.
 */
final class DropWalk implements Drop.Walk, DropWatch.Listener {
    /** After this, no host admits a letter. */
    private static final long SETTLED_MILLIS = DropPolicy.LATEST_MILLIS + 20_000;

    private static final long FRESH_MILLIS = 60_000;

    private static final int MAX_PUSHED = 8192;
    private static final int MAX_PUSHED_BODIES = 256;
    private static final int MAX_AWAITED = 1024;
    private static final Position NOWHERE = new Position(0xffff_ffffL, -1, -1);

    /** @param opened null if it is no letter to this drop's owner */
    private record Candidate(Position position, Entry entry, Letter.@Nullable Opened opened) {
        Optional<Position> previous() {
            return opened == null ? Optional.empty() : opened.letter().previous();
        }
    }

    /** A letter whose predecessor hosts may have lost, or never have stored. */
    private record Orphan(Position position, Position missing) {}

    private record Pushed(Position position, @Nullable Entry entry) {}

    private static final class Scan {
        final Position from;
        final Position upTo;
        final long beganAt;
        Position after;
        boolean hasTaken;
        boolean lacksLetter;
        /** The first letter that a host was found to have after the scan had passed its place. */
        Position overlooked = NOWHERE;

        Scan(Position from, Position upTo, long beganAt) {
            this.upTo = upTo;
            this.from = from;
            this.beganAt = beganAt;
            after = from.withCount(from.count() == 0 ? 0 : from.count() - 1);
        }
    }

    private final HostCalls hosts;
    private final HostedDrop drop;
    private final DropSecrets secrets;
    private final byte[] credential;
    private final long startedAt = Platform.current().nanoTime();
    private final Queue<Pushed> pushed = new ArrayBlockingQueue<>(MAX_PUSHED);
    private final AtomicReference<Position> scanFrom = new AtomicReference<>(Position.START);
    private final AtomicBoolean wantsPoll = new AtomicBoolean();

    /** The predecessors for which letters wait. Past its bound, those wait for the next poll. */
    private final Set<Position> awaited = new HashSet<>();

    /** The first such of each stream, which all its later letters wait behind. It has the same bound. */
    private final Map<Long, Orphan> orphans = new HashMap<>();

    /** Their predecessors, once a later letter has shown them to have had a receipt. */
    private final Set<Position> lost = new HashSet<>();

    /** By the network's time, once it has taken a step. */
    private long beganAt;

    private @Nullable Scan scan;
    /** It has met every stored letter that was sent before this time. */
    private volatile long wholeUpTo;

    private volatile Position firstWaiting = NOWHERE;
    private volatile @Nullable DropWatch watch;

    DropWalk(HostCalls hosts, HostedDrop drop, DropSecrets secrets, byte[] credential) {
        this.hosts = hosts;
        this.drop = drop;
        this.secrets = secrets;
        this.credential = credential;
    }

    @Override
    public boolean step(Drop.Sink sink) throws StorageFailure {
        if (scan == null && pushed.isEmpty() && !wantsPoll.get() && NOWHERE.equals(scanFrom.get())) return false;
        long elapsed = Futures.since(startedAt).toMillis(); // First, so that a pause can only make the start later.
        long now = hosts.networkTime();
        if (beganAt == 0) beganAt = now - elapsed;
        var toWrite = new ArrayList<Entry>();
        if (scan == null) takePushed(now, sink, toWrite);
        else readPage(scan, now, sink, toWrite);
        while (!pushed.isEmpty() && sink.has(pushed.element().position)) pushed.remove();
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
        Selection letters = Selection.of(
                List.of(DropFormat.PAID, DropFormat.FREE), List.of(secrets.key().letters()));
        watch = new DropWatch(hosts.watch(letters, credential), this, onNews);
    }

    @Override
    public boolean hasReachedEnd() {
        return wholeUpTo > 0;
    }

    @Override
    public void close() {
        if (watch != null) watch.close();
    }

    @Override
    public void onPushed(Position position, @Nullable Entry letter) {
        if (!pushed.offer(new Pushed(position, pushed.size() < MAX_PUSHED_BODIES ? letter : null))) scanFrom(position);
    }

    @Override
    public void onMayHaveMissed() {
        wantsPoll.set(true);
    }

    @Override
    public void onPushedByOne(Position position) {
        onPushed(position, null);
    }

    @Override
    public boolean onTick() {
        return false;
    }

    private void scanFrom(Position position) {
        scanFrom.accumulateAndGet(position, DropWalk::earlier);
    }

    /** It then begins the scan that is due, if any. One that is only for pushed letters ends at the last of them. */
    private void takePushed(long now, Drop.Sink sink, List<Entry> toWrite) throws StorageFailure {
        if (wantsPoll.getAndSet(false)) scanFrom(new Position(wholeUpTo / 1000, 0, 0));
        var untaken = new TreeSet<Position>();
        List<Pushed> all = List.copyOf(pushed);
        for (Pushed news : all) {
            if (sink.has(news.position)) continue;
            // A scan that is due may have earlier mail.
            boolean isNext = untaken.isEmpty() && NOWHERE.equals(scanFrom.get());
            boolean isFresh = isNew(news.position) && age(news.position, now) < FRESH_MILLIS;
            Candidate letter = isNext && isFresh && news.entry != null ? open(news.entry) : null;
            if (letter != null && letter.opened != null && follows(letter, sink)) take(letter, false, sink, toWrite);
            else untaken.add(news.position);
        }
        all.forEach(_ -> pushed.remove());

        Position due = scanFrom.getAndSet(NOWHERE);
        if (!due.equals(NOWHERE)) untaken.addAll(List.of(due, NOWHERE));
        if (untaken.isEmpty()) return;
        // The scan judges them anew.
        orphans.values().removeIf(it -> untaken.floor(it.position) != null && untaken.ceiling(it.position) != null);
        scan = new Scan(untaken.first(), untaken.last(), now);
        if (scan.upTo.equals(NOWHERE) && scan.from.compareTo(firstWaiting) <= 0) {
            firstWaiting = NOWHERE;
            awaited.clear();
        }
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
        Map<Position, Fate> fates = new LetterFates(hosts, secrets.key(), credential)
                .of(List.copyOf(doubtful), it -> age(it, now) > SETTLED_MILLIS);
        writeBack(letters.values().stream()
                .filter(it -> fates.get(it.position) == Fate.ON_ONE_HOST)
                .map(Candidate::entry)
                .toList());
        fates.replaceAll((_, fate) -> fate == Fate.ON_ONE_HOST ? Fate.HELD : fate);
        for (Candidate letter : letters.values()) {
            Fate own = fates.computeIfAbsent(letter.position, _ -> Fate.HELD);
            if (own == Fate.UNSURE) firstWaiting = earlier(firstWaiting, letter.position);
            if (own != Fate.HELD) continue;
            switch (judge(letter, fates, now, sink)) {
                case TAKE -> take(letter, false, sink, toWrite);
                case TAKE_AFTER_GAP -> take(letter, true, sink, toWrite);
                case DISCARD -> {
                    fates.put(letter.position, Fate.DISCARDED);
                    toWrite.add(secrets.erasure(letter.position, false));
                }
                case WAIT -> await(letter, fates, at);
            }
        }
        at.after = next.map(DropKey::positionOf).orElse(NOWHERE);
        if (at.after.compareTo(at.upTo) >= 0) end(at);
    }

    /** Hosts that have no room for them must not keep the drop from being read and emptied. */
    private void writeBack(List<Entry> letters) throws StorageFailure {
        if (!letters.isEmpty())
            hosts.confirm(hosts.writeBack(letters, credential).answered());
    }

    private enum Verdict {
        TAKE,
        TAKE_AFTER_GAP,
        WAIT,
        DISCARD
    }

    private Verdict judge(Candidate letter, Map<Position, Fate> fates, long now, Drop.Sink sink) throws StorageFailure {
        if (letter.opened == null) return Verdict.DISCARD;
        if (follows(letter, sink)) return Verdict.TAKE;
        if (orphanBefore(letter) != null) return Verdict.WAIT;
        Position previous = letter.previous().orElseThrow();
        Fate fate = fates.getOrDefault(previous, Fate.UNSURE);
        boolean wasStored = letter.opened.letter().isPreviousStored();
        if (fate == Fate.ACKNOWLEDGED) return Verdict.TAKE;
        if (fate != Fate.DISCARDED && hasExpired(previous, now)) return Verdict.TAKE_AFTER_GAP;
        return switch (fate) {
            // Unless the one before it was stored, its sender was told that it failed.
            case DISCARDED, NEVER_STORED -> wasStored ? Verdict.TAKE_AFTER_GAP : Verdict.DISCARD;
            case GONE -> wasStored || lost.remove(previous) ? Verdict.TAKE_AFTER_GAP : Verdict.WAIT;
            default -> Verdict.WAIT;
        };
    }

    private void await(Candidate letter, Map<Position, Fate> fates, Scan at) {
        Position previous = letter.previous().orElseThrow();
        if (fates.get(previous) == Fate.HELD) at.overlooked = earlier(at.overlooked, previous);
        else at.lacksLetter |= Objects.requireNonNull(letter.opened).letter().isPreviousStored();
        if (awaited.size() < MAX_AWAITED) awaited.add(previous);
        firstWaiting = earlier(firstWaiting, letter.position);
        noteLoss(letter, fates.get(previous) == Fate.GONE);
    }

    /** A failure ends its stream, so a letter shows that all which were settled when it was sent have had receipts. */
    private void noteLoss(Candidate waiting, boolean isPreviousGone) {
        Letter.Opened opened = Objects.requireNonNull(waiting.opened);
        Orphan first = orphanBefore(waiting);
        if (first != null) {
            boolean hadReceipt = opened.letter().isPreviousStored()
                    || age(first.missing, 1000 * waiting.position.began()) > SETTLED_MILLIS;
            if (hadReceipt && lost.add(first.missing)) scanFrom(first.position);
        } else if (isPreviousGone && orphans.size() + lost.size() < MAX_AWAITED) {
            orphans.put(
                    secrets.nameOf(opened),
                    new Orphan(waiting.position, waiting.previous().orElseThrow()));
        }
    }

    private @Nullable Orphan orphanBefore(Candidate letter) {
        if (orphans.isEmpty()) return null;
        Orphan first = orphans.get(secrets.nameOf(Objects.requireNonNull(letter.opened)));
        return first != null && first.position.compareTo(letter.position) < 0 ? first : null;
    }

    private void end(Scan ended) {
        drop.openAgainIfInDoubt();
        scan = null;
        if (ended.upTo.equals(NOWHERE) && 1000 * ended.from.began() + (ended.from.isInDrop() ? 1000 : 0) <= wholeUpTo)
            wholeUpTo = ended.beganAt - SETTLED_MILLIS;
        // A host that only claims to have a letter must not keep the reader scanning.
        if (!ended.overlooked.equals(NOWHERE) && (ended.hasTaken || ended.overlooked.compareTo(ended.from) < 0))
            scanFrom(earlier(ended.overlooked, firstWaiting));
        if (ended.lacksLetter || firstWaiting.equals(NOWHERE)) drop.setLacksLetter(ended.lacksLetter);
    }

    private void take(Candidate candidate, boolean followsGap, Drop.Sink sink, List<Entry> toWrite)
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
                isNew(candidate.position)));
        letter.replyTo()
                .flatMap(it -> drop.passes().learn(it, candidate.entry.kind() == DropFormat.PAID))
                .ifPresent(toWrite::add);
        if (!orphans.isEmpty())
            orphans.computeIfPresent(
                    secrets.nameOf(opened), (_, it) -> it.position.equals(candidate.position) ? null : it);
        if (scan != null) scan.hasTaken = true;
        if (awaited.remove(candidate.position)) scanFrom(candidate.position);
    }

    private boolean isNew(Position letter) {
        return 1000 * letter.began() - HostedDrop.CLOCK_MILLIS > beganAt;
    }

    private Candidate open(Entry entry) {
        Position position = DropKey.positionOf(entry.id());
        try {
            return new Candidate(position, entry, secrets.open(Envelope.of(entry)));
        } catch (Malformed _) {
            return new Candidate(position, entry, null);
        }
    }

    private static boolean follows(Candidate letter, Drop.Sink sink) throws StorageFailure {
        return letter.previous().isEmpty() || sink.has(letter.previous().get());
    }

    /** By the network's clock alone, so a host that keeps a letter longer cannot show it after its successor. */
    static boolean hasExpired(Position letter, long now) {
        return DropFormat.expiry(letter) <= Days.of(now);
    }

    private static long age(Position letter, long now) {
        return now - 1000 * letter.began();
    }

    private static Position earlier(Position a, Position b) {
        return a.compareTo(b) <= 0 ? a : b;
    }
}
