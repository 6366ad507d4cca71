package org.hollowmere.mail.hosts;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.hollowmere.mail.box.Background;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.facts.LetterFeed;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.mail.hosts.MailFormat.RecordType;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.jspecify.annotations.Nullable;

/**
 * The letters at a mailbox's hosts, for one reader. It scans the parcels and the drop side by side, at two hosts. After that, new
 * parcels come from this run's memory and new letters from the hosts' watches. It finds all others in the hosts' logs: in two when it is
 * polled, and in all three when it <i>audits</i>, which nothing waits for.
 */
final class HostedFeed implements LetterFeed, DropWatch.Listener {
    private final int pageBytes = Platform.current().bound("bytes in a page", 1 << 20, 20);

    /** Of the letters that wait for a reader who lags. It must then scan for them. */
    private final int maxFreshBytes = Platform.current().bound("fresh bytes", 2 << 20, 200);

    /** For so long a write that has failed, or an earlier run's, may still be on its way. */
    private static final Duration UNSETTLED = Duration.ofSeconds(70);

    private static final Duration AUDIT_WHILE_UNSETTLED = Duration.ofSeconds(5);
    private static final Duration AUDIT_WHILE_UNHEARD = Duration.ofSeconds(30);
    private static final Duration AUDIT_PERIOD = Duration.ofMinutes(5);

    /** A sender takes longer than this from one stream's last receipt to the next stream's first. */
    private static final Duration EVEN_WITHIN = Duration.ofSeconds(2);

    /** Calls to the hosts, which begin only when the reader wants more. */
    private abstract class Step {
        boolean isDue;
        boolean isRunning;

        /** True if it must be run again. */
        abstract boolean run() throws StorageFailure;

        boolean isPending() {
            return isDue || isRunning;
        }

        void startIfDue() {
            if (!isDue || isRunning) return;
            isDue = false;
            isRunning = true;
            var _ = Background.start(this::run).whenComplete((isDueAgain, thrown) -> onEnded(this, isDueAgain, thrown));
        }
    }

    private final class Scan extends Step {
        final boolean ofDrop;

        /** New letters, in the order in which they came. They follow what it scans. */
        final List<Fresh> fresh = new ArrayList<>();

        int freshBytes;

        @Nullable
        RecordId after;

        Scan(boolean ofDrop) {
            this.ofDrop = ofDrop;
            goBackTo(Position.START);
        }

        void goBackTo(Position from) {
            goOnAfter(letters.id(from.withCount(from.count() == 0 ? 0 : from.count() - 1), ofDrop));
        }

        void goOnAfter(RecordId id) {
            if (after == null || RecordId.ORDER.compare(id, after) < 0) after = id;
            isDue = true;
        }

        void add(Fresh letter) {
            fresh.add(letter);
            freshBytes += letter.bytes;
            if (freshBytes <= maxFreshBytes) return;
            for (Fresh it : takeFresh()) {
                if (!ofDrop) met.remove(letters.id(it.position));
                goBackTo(it.position);
            }
        }

        List<Fresh> takeFresh() {
            List<Fresh> all = List.copyOf(fresh);
            fresh.clear();
            freshBytes = 0;
            return all;
        }

        @Override
        boolean run() throws StorageFailure {
            Optional<RecordId> next;
            synchronized (HostedFeed.this) {
                next = Optional.ofNullable(after);
                after = null;
                isDue = false;
            }
            try {
                Slice slice = ofDrop
                        ? letters.hosts.scanAtOnce(letters.box(true), letters.drop.credential(), next)
                        : letters.hosts.scan(letters.box(false), next);
                take(slice.found());
                next = slice.next();
            } finally {
                synchronized (HostedFeed.this) {
                    next.ifPresent(this::goOnAfter);
                }
            }
            return false;
        }
    }

    private final class LogRead extends Step {
        /** A router that sleeps pays for each request and each round trip. So one host sends it the letters at once, and all three are heard. */
        @Override
        boolean run() throws StorageFailure {
            boolean isCall = this == poll && watch == null;
            if (this == poll
                    && letters.hosts.addresses().stream().filter(log::hasRead).count() < 2) hasMetFacts.set(true);
            long askedAt = Platform.current().nanoTime();
            Optional<Quorum> heard = log.read(
                    host -> !log.hasRead(host)
                            ? ofLetters
                            : isCall && letters.hosts.isDonor(host) ? ofAll.inlined() : ofAll,
                    this == audit || isCall,
                    page -> !putsOff(this, page, askedAt) && take(page.found()) == 0);
            if (this == audit)
                hasHeardAll =
                        heard.filter(it -> it.assurance() == Assurance.ALL).isPresent();
            letters.drop.openAgainIfInDoubt();
            return heard.isEmpty();
        }
    }

    /** A parcel that this run has stored, or a letter that two hosts have pushed. With neither, they have only named it. */
    private record Fresh(
            Position position,
            int bytes,
            @Nullable Parcel parcel,
            @Nullable Entry pushed) {}

    /** A page of the logs that {@link #putsOff} has left. It takes the same one when it comes again, since only the logs may have its letters. */
    private record PutOff(Position first, boolean isWhole) {}

    private final HostedLetters letters;
    private final HostedFacts facts;
    private final Consumer<HostedFeed> onClosed;

    /** The letters that have been given, and this run's parcels, which come from memory unless their writes fail. */
    private final Recent met = new Recent();
    /** For each parcel that this run is writing, where the hosts' logs had been read to before. */
    private final Map<Position, Cursor> beingWritten = new HashMap<>();

    private final Selection ofLetters;
    private final Selection ofAll;
    private final LogReader log;
    private final AtomicBoolean hasMetFacts = new AtomicBoolean();
    private final Scan parcels;
    private final Scan inDrop;
    private final Step poll = new LogRead();
    private final Step audit = new LogRead();
    private final Deque<StoredLetter> ready = new ArrayDeque<>();
    private final Signal changed = new Signal();

    /** Of the drop's letters that the logs have named, and that it had not met. */
    private @Nullable Position firstListed;

    private @Nullable PutOff lastPutOff;

    private @Nullable StorageFailure failure;
    private volatile @Nullable DropWatch watch;
    private final long beganAt = Platform.current().nanoTime();
    private long auditedAt = beganAt;
    private long doubtedAt = beganAt;
    private OptionalLong writeFailedAt = OptionalLong.empty();
    private boolean isClosed;
    private volatile Runnable onNews = () -> {};
    private volatile boolean hasHeardAll;

    HostedFeed(HostedLetters letters, HostedFacts facts, Consumer<HostedFeed> onClosed) {
        this.letters = letters;
        this.facts = facts;
        this.onClosed = onClosed;
        parcels = new Scan(false);
        inDrop = new Scan(true);
        ofLetters = Selection.of(
                List.of(RecordType.SEALED.ordinal(), DropFormat.PAID, DropFormat.FREE),
                List.of(letters.box(false), letters.box(true)));
        ofAll = Selection.of(
                ofLetters.kinds(),
                Stream.concat(ofLetters.boxes().stream(), facts.telltaleBoxes().stream())
                        .toList());
        log = new LogReader(letters.hosts, ofAll, letters.drop.credential(), this::isWanted);
        audit.isDue = true;
    }

    @Override
    public List<StoredLetter> next() throws StorageFailure {
        while (true) {
            takeFresh();
            synchronized (this) {
                if (!ready.isEmpty() || isClosed) return page();
                StorageFailure why = failure;
                failure = null;
                if (why != null) throw why;
                parcels.startIfDue();
                inDrop.startIfDue();
                if (!parcels.isPending() && !inDrop.isPending()) {
                    if (!parcels.fresh.isEmpty() || !(inDrop.fresh.isEmpty() || poll.isPending())) continue;
                    poll.startIfDue();
                    if (!poll.isPending()) audit.startIfDue();
                    if (!poll.isPending()) return List.of();
                }
            }
            try {
                Futures.await(changed, AUDIT_PERIOD);
            } catch (InterruptedIOException _) {
                throw StorageFailure.offline();
            }
        }
    }

    @Override
    public synchronized void poll() {
        poll.isDue = true;
        if (watch != null) letters.drop.doubtRegistration();
        changed.raise();
    }

    @Override
    public boolean hasMetFacts() {
        return hasMetFacts.getAndSet(false);
    }

    @Override
    public synchronized void follow(Runnable onNews) {
        if (isClosed || watch != null) return;
        this.onNews = onNews;
        Selection ofDrop = Selection.of(List.of(DropFormat.PAID, DropFormat.FREE), List.of(letters.box(true)));
        watch = new DropWatch(letters.hosts.watch(ofDrop, letters.drop.credential()), this, onNews);
        changed.raise();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (watch != null) watch.close();
        ready.clear();
        changed.raise();
        onClosed.accept(this);
    }

    /** This run has begun to write it. */
    synchronized void onWriting(Position parcel) {
        beingWritten.put(parcel, log.place());
        met.add(letters.id(parcel), MailFormat.KEPT);
    }

    /** Some host may have it all the same, where it takes room until it is shown and acknowledged. */
    synchronized void onFailed(Position parcel) {
        met.remove(letters.id(parcel));
        log.goBackTo(Objects.requireNonNull(beingWritten.remove(parcel)));
        writeFailedAt = OptionalLong.of(Platform.current().nanoTime());
    }

    void onConfirmed(Parcel parcel) {
        synchronized (this) {
            beingWritten.remove(parcel.position());
            parcels.add(new Fresh(parcel.position(), parcel.size(), parcel, null));
        }
        changed.raise();
        onNews.run();
    }

    void onMoveEnded() {
        synchronized (this) {
            parcels.goBackTo(Position.START);
            log.rewind(); // It has passed that move's letters while they were hidden.
            audit.isDue = true;
        }
        changed.raise();
        onNews.run();
    }

    @Override
    public synchronized void onPushed(Position position, @Nullable Entry letter) {
        if (hasMet(position)) return;
        inDrop.add(new Fresh(position, letter == null ? Position.SIZE : letter.bytes().length, null, letter));
        changed.raise();
    }

    @Override
    public synchronized void onMayHaveMissed() {
        poll.isDue = true;
        changed.raise();
    }

    @Override
    public synchronized void onPushedByOne(Position position) {
        if (hasMet(position)) return;
        audit.isDue = true;
        onMayHaveMissed();
    }

    @Override
    public synchronized boolean hasMet(Position position) {
        return met.has(letters.id(position, true), 0);
    }

    @Override
    public synchronized boolean onTick() {
        boolean awaitsFailedWrite = writeFailedAt.stream().anyMatch(at -> auditedAt - at < UNSETTLED.toNanos());
        Duration period = !Futures.hasPassed(UNSETTLED, beganAt)
                ? AUDIT_WHILE_UNSETTLED
                : hasHeardAll && !awaitsFailedWrite ? AUDIT_PERIOD : AUDIT_WHILE_UNHEARD;
        if (audit.isPending() || !Futures.hasPassed(period, auditedAt)) return false;
        if (Futures.hasPassed(AUDIT_PERIOD, doubtedAt)) {
            doubtedAt = Platform.current().nanoTime();
            letters.drop.doubtRegistration();
        }
        audit.isDue = true;
        return true;
    }

    private void onEnded(Step step, @Nullable Boolean isDueAgain, @Nullable Throwable thrown) {
        synchronized (this) {
            step.isRunning = false;
            if (step == audit) auditedAt = Platform.current().nanoTime();
            if (thrown == null) step.isDue |= Objects.requireNonNull(isDueAgain);
            else if (step == audit) hasHeardAll = false;
            else step.isDue = true;
            if (thrown != null && (step != audit || isWorthTelling(thrown)))
                failure = thrown instanceof StorageFailure why ? why : StorageFailure.offline();
        }
        changed.raise();
        if (step == audit) onNews.run();
    }

    /** Of an audit. It is all that a reader who only waits ever asks. A device that sleeps does not follow, and its calls end at any time. */
    private boolean isWorthTelling(Throwable thrown) {
        return thrown instanceof StorageFailure it
                && (it.kind() == StorageFailure.Kind.DAMAGED
                        || (it.kind() == StorageFailure.Kind.UNAVAILABLE && watch != null));
    }

    private void takeFresh() throws StorageFailure {
        var pushed = new ArrayList<Found>();
        synchronized (this) {
            if (!parcels.isPending() && ready.isEmpty())
                for (Fresh it : parcels.takeFresh())
                    ready.add(Objects.requireNonNull(it.parcel).toLetter(true));
            // A pushed letter may begin a stream, and then nothing else keeps it behind its sender's earlier ones.
            if (!inDrop.isPending() && !poll.isPending() && ready.isEmpty()) {
                for (Fresh it : inDrop.takeFresh()) {
                    if (hasMet(it.position)) continue;
                    if (it.pushed == null || inDrop.isPending()) inDrop.goBackTo(it.position);
                    else pushed.add(new Found(it.pushed, 2));
                }
            }
        }
        try {
            take(pushed);
        } catch (StorageFailure e) {
            onMayHaveMissed();
            throw e;
        }
    }

    private boolean isWanted(RecordId id, long version) {
        if (!HostedLetters.isLetter(version) || met.has(id, 0)) return false;
        if (!facts.hides(DropKey.positionOf(id))) return true;
        hasMetFacts.set(true); // Its move may have ended.
        return false;
    }

    private boolean isWanted(Listed line) {
        Position at = DropKey.positionOf(line.id());
        if (!letters.id(at).equals(line.id())) {
            if (facts.isNews(line)) hasMetFacts.set(true);
            return false;
        }
        boolean isWanted = isWanted(line.id(), line.version());
        if (isWanted && at.isInDrop()) onListed(at);
        return isWanted;
    }

    private synchronized void onListed(Position letter) {
        if (firstListed == null || letter.compareTo(firstListed) < 0 || hasMet(firstListed)) firstListed = letter;
    }

    /**
     * Has a page read again if it may have a letter of the drop without an earlier one. So it may if it stops short of two logs' ends, and
     * the drop is then scanned first, which keeps their order. And so it may if one host's listing is much later than the other's.
     */
    private synchronized boolean putsOff(Step read, Page page, long askedAt) {
        List<Found> ofDrop = page.found().stream()
                .filter(it -> HostedLetters.positionOf(it.entry()).isInDrop()
                        && !met.has(it.entry().id(), 0))
                .toList();
        boolean isWhole = page.complete().assurance().isAtLeast(Assurance.CONFIRMED);
        boolean isUneven =
                Futures.hasPassed(EVEN_WITHIN, askedAt) && ofDrop.stream().anyMatch(it -> it.holders() < 2);
        if (ofDrop.isEmpty() || (isWhole && !isUneven)) return false;

        Position first = Collections.min(
                ofDrop.stream().map(it -> HostedLetters.positionOf(it.entry())).toList());
        var putOff = new PutOff(first, isWhole);
        if (putOff.equals(lastPutOff) && (isWhole || !inDrop.isPending())) return false;

        lastPutOff = putOff;
        log.goBackTo(log.place());
        read.isDue = true;
        if (isWhole) return true;

        inDrop.goBackTo(first);
        if (firstListed != null && !hasMet(firstListed)) inDrop.goBackTo(firstListed);
        firstListed = null;
        return true;
    }

    /** Returns how many letters it has made ready. */
    private int take(List<Found> page) throws StorageFailure {
        if (page.isEmpty()) return 0;
        long now = letters.hosts.networkTime();
        List<Found> wanted = page.stream()
                .filter(it -> isWanted(it.entry().id(), it.entry().version())
                        && !HostedLetters.hasExpired(HostedLetters.positionOf(it.entry()), now))
                .sorted(Comparator.comparing(it -> HostedLetters.positionOf(it.entry())))
                .toList();
        Set<Position> gone = letters.writeBack(wanted.stream()
                        .filter(it -> it.holders() < 2)
                        .map(Found::entry)
                        .toList())
                .keySet();
        var opened = new ArrayList<StoredLetter>();
        var junk = new ArrayList<Position>();
        for (Found found : wanted) {
            Position at = HostedLetters.positionOf(found.entry());
            if (!gone.contains(at)) letters.open(found.entry()).ifPresentOrElse(opened::add, () -> junk.add(at));
        }
        if (!junk.isEmpty()) {
            var _ = Background.start(() -> {
                letters.erase(junk, false);
                return true;
            });
        }
        synchronized (this) {
            opened.removeIf(it -> !met.add(letters.id(it.position()), MailFormat.KEPT));
            ready.addAll(opened);
        }
        return opened.size();
    }

    private List<StoredLetter> page() {
        var page = new ArrayList<StoredLetter>();
        for (int bytes = 0; bytes < pageBytes && !ready.isEmpty(); ) {
            page.add(ready.remove());
            for (StoredLetter.Part part : page.getLast().messages()) bytes += part.data().length;
        }
        return page;
    }
}
