package org.hollowmere.mail.box;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.hollowmere.mail.facts.Acks;
import org.hollowmere.mail.facts.FactStore;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.Ledger;
import org.hollowmere.mail.facts.LetterFeed;
import org.hollowmere.mail.facts.MessageName;
import org.hollowmere.mail.facts.Origin;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.Reading;
import org.hollowmere.mail.facts.Rows;
import org.hollowmere.mail.facts.Showing;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.facts.Sweeper;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * One run of a mailbox over its {@link MailStorage}. It begins knowing nothing, and can store mail at once: a message that was
 * sent again is stored too if its key has not been learned, and is left out when it is read.
 *
 * <p>Batches may be stored side by side, but never two that have the same stream. Beside them, one thread may acknowledge, and any
 * may read or sweep.
 */
public final class MailStore implements AutoCloseable {
    /** A message this close to its deadline is not stored, so that a write hardly ever ends after a deadline. */
    public static final long SYNC_MARGIN_MILLIS = 1_000;

    /** A batch may pass this only if it has one message. Each counts {@link Arrival#size}. */
    public static final int MAX_BATCH_BYTES = Storage.MAX_BYTES / 2;

    /** Each may have a parcel and a label's fact, with a label of up to a kilobyte in both. */
    public static final int MAX_BATCH_STREAMS = 128;

    /** A start lists fewer in one short page, and a device that sleeps pays for each request. */
    private final int picksWorthErasing = Platform.current().bound("picks worth erasing", 8, 1);

    /** A message's pick and its done key together can be longer than the message, so picks cannot all wait for the hourly upkeep. */
    private final int keysBetweenErasures = Platform.current().bound("keys between erasures of picks", 8192, 8);

    /** Beyond so many, one search for the letters of acks goes on to the end. */
    private final int maxUnmet = Platform.current().bound("unmet acks", 1024, 1);

    /**
     * What the messages of one incoming stream share.
     *
     * @param readerCameAt if a reader chose the label, the network's time at which it connected. Otherwise 0.
     * @param number tells it from that reader's other streams, whatever their labels
     * @param header that of its first message
     * @param lastParcel the last that was confirmed
     * @param refusal why a resend that has had its receipt was not stored. Nothing may be stored behind that one.
     */
    public record Inflow(
            long readerCameAt,
            long number,
            byte[] header,
            AtomicReference<Position> lastParcel,
            AtomicReference<@Nullable Verdict> refusal) {
        public Inflow(long readerCameAt, long number, byte[] header) {
            this(readerCameAt, number, header, new AtomicReference<>(Position.START), new AtomicReference<>());
        }
    }

    /** A message that is to be stored. */
    public record Arrival(StoredMessage stored, byte[] key, Deadline deadline, Inflow inflow) {
        public Arrival(StoredMessage stored, byte[] key, Deadline deadline) {
            this(stored, key, deadline, new Inflow(0, 0, new byte[0]));
        }

        public int size() {
            return stored.data().length + Parcel.LETTER_OVERHEAD;
        }
    }

    /** A message for a reader. */
    public record Shown(StoredMessage message, MessageName name, long sentAt, boolean mayBeKnown) {}

    /** The reader on that pass has everything up to {@code seq} under that label, as that stands now. */
    public record Ack(Pass pass, Acks.Request request) {
        public Ack(Pass pass, String label, long seq) {
            this(pass, Acks.Request.of(pass.reading, label, seq));
        }
    }

    /** With a failure, a file may still hold the text that it names. That is not shown again all the same. */
    public record AckResult(Acks.Resolved ack, @Nullable StorageFailure failure) {
        public Acks.Result result() {
            return ack.result();
        }
    }

    public enum Verdict {
        /** Durable: stored now, or earlier under the same key. */
        SAFE,
        OVER_QUOTA,
        REVOKED,
        TOO_MANY_KEYS,
        DISK_FULL,
        UNAVAILABLE,
        CONGESTED,
        LATE,
        /** Not stored, because an earlier message of its stream was not. */
        SKIPPED;

        public static Verdict of(StorageFailure failure) {
            return switch (failure.kind()) {
                case OVER_QUOTA -> OVER_QUOTA;
                case DISK_FULL, DAMAGED -> DISK_FULL;
                case UNAVAILABLE -> UNAVAILABLE;
                case CONGESTED -> CONGESTED;
                case LATE -> LATE;
                case REVOKED -> REVOKED;
            };
        }
    }

    /** One connection's way through the mail. */
    public final class Pass {
        private final long startedAt = Platform.current().nanoTime();
        private final long ownBefore = own.count();
        private final Queue<MessageName> given = new ConcurrentLinkedQueue<>();
        private final Reading reading;

        /** By the network's time, once it has read. */
        private long beganAt;

        private Pass(long cameAt) {
            reading = new Reading(ledger, newRows.get(), own.connectionAt(cameAt), this::isNew);
        }

        /** The next few messages; none if the reader has seen all that can be shown for now. */
        public List<Shown> read(long networkTime) throws StorageFailure {
            return inTurn(readings, () -> {
                if (scratch.isShortOfRoom())
                    throw new StorageFailure(
                            StorageFailure.Kind.DISK_FULL,
                            "No disk has room for the index of more mail.",
                            "Acknowledge what you have been shown, or free some space on the router's disk.");

                begin();
                long elapsed =
                        Futures.since(startedAt).toMillis(); // First, so that a pause can only make the start later.
                long now = storage.timeOr(networkTime);
                if (beganAt == 0) beganAt = now - elapsed;
                return reading.next(now).stream().map(MailStore::shown).toList();
            });
        }

        /**
         * The labels of stored messages that a reader chose, and not the router.
         *
         * @param mayCall if not, they are as this run last heard
         */
        public List<String> readersLabels(int limit, boolean mayCall) throws StorageFailure {
            if (!mayCall && ledger.hasListed()) return checked(() -> ledger.readersLabels(limit));
            return inTurn(readings, () -> {
                begin();
                return ledger.readersLabels(limit);
            });
        }

        /** As {@link Reading#originOf}. It asks no host. */
        public Optional<Origin> originOf(String label) throws StorageFailure {
            return checked(() -> reading.originOf(label));
        }

        /** The reader has been given it, and not only this pass. It does not wait. */
        public void onShown(Shown message) {
            given.add(message.name);
            reading.labels().onShown(message.message.stream());
        }

        /** Its methods that do not wait. */
        public Reading reading() {
            return reading;
        }

        /** Once its acks have been carried out. It does not wait. */
        public void close() {
            reading.stop();
            var _ = Background.start(() -> inTurn(readings, () -> {
                reading.close();
                return true;
            }));
            givenEarlier.addAll(given);
        }

        private void begin() throws StorageFailure {
            noteGiven();
            reading.listIfDue();
            quota.onLoaded();
        }

        private void noteGiven() {
            ledger.onGiven(givenEarlier);
            reading.onGiven(given);
        }

        /** A file has no other reader, and this run knows what it has shown. */
        private boolean isNew(StoredLetter letter) {
            Position at = letter.position();
            if (at.isInDrop()) return 1000 * at.began() - Acks.CLOCK_MILLIS > beganAt;
            return at.writer() == own.writer() && (at.count() > ownBefore || !storage.isRemote());
        }
    }

    private final MailStorage storage;
    private final Supplier<Rows> newRows;
    private final Rows scratch;
    private final OwnRecords own = new OwnRecords();
    private final KeyQuota quota;
    private final Ledger ledger;
    private final Sweeper sweeper;
    private final Turns readings = new Turns();
    private final Turns sweeps = new Turns();
    private final Turns indexing = new Turns();
    /** Of a file: a batch holds it from when it draws its positions until they are stored. */
    private final Turns storing = new Turns();

    /** What the last readers were given, until the ledger has been told. */
    private final Queue<MessageName> givenEarlier = new ConcurrentLinkedQueue<>();

    /** What acks have named in letters that this run has not met. */
    private final Set<MessageName> unmet = ConcurrentHashMap.newKeySet();

    /** Of a file: the {@link Key#high} of each key that has become done while some of its letters had not been met. */
    private final Set<Long> newlyDone = ConcurrentHashMap.newKeySet();

    /** Of a file: the letters that it has yet to meet. */
    private @Nullable LetterFeed unindexed;

    private volatile boolean isIndexed;
    private volatile boolean lacksRoomForIndex;

    /** A reader meets the oldest letters itself, so they need not be fetched twice. */
    private volatile boolean hasHadReader;

    private volatile boolean hasSweepDue;
    private volatile boolean awaitsThirdHost;
    private volatile long flooredAt;
    private final AtomicLong keysSinceErasure = new AtomicLong();

    /** @param newRows gives empty ones, for what the run knows and for each connection */
    public MailStore(MailStorage storage, Supplier<Rows> newRows) {
        this.newRows = newRows;
        scratch = newRows.get();
        this.storage = storage;
        quota = new KeyQuota(storage.quotaBytes());
        ledger = new Ledger(
                storage, scratch, !storage.isRemote(), Platform.current().random(), this::onDone);
        sweeper = new Sweeper(ledger);
    }

    public MailStorage storage() {
        return storage;
    }

    /** Whether it is of no more use, though the mail is sound. */
    public boolean hasFailed() {
        return scratch.hasFailed() || storage.hasFailed();
    }

    /** Stores a batch, and returns the result for each message, in order. */
    public List<Verdict> store(List<Arrival> arrivals, long networkTime, Consumer<StorageFailure> onTrouble) {
        return store(arrivals, () -> networkTime, onTrouble);
    }

    /** The same, with a clock that runs on while the batch waits for its thread, as the deadlines do. */
    public List<Verdict> store(List<Arrival> arrivals, LongSupplier networkTime, Consumer<StorageFailure> onTrouble) {
        var intake = new Intake(storage, own, ledger, quota, networkTime);
        List<Verdict> verdicts = Collections.nCopies(arrivals.size(), Verdict.DISK_FULL);
        try {
            verdicts = storage.isRemote()
                    ? intake.store(arrivals, onTrouble)
                    : inTurn(storing, () -> intake.store(arrivals, onTrouble));
            if (storage.isRemote() || isIndexed) {
                try (var _ = indexing.take()) { // A file's letters must be met in their order.
                    for (Parcel parcel : intake.confirmed()) ledger.meet(parcel.toLetter(storage.isRemote()));
                }
            }
        } catch (Rows.Failed e) {
            onTrouble.accept(e.failure);
        } catch (StorageFailure e) {
            onTrouble.accept(e);
        }
        return verdicts;
    }

    /** Learns the facts, and frees what an earlier run has left. Storing does not need it, but then stores fewer repeats. */
    public void warmUp() throws StorageFailure {
        checked(() -> {
            ledger.list(false);
            quota.onLoaded();
            if (!storage.isRemote()) indexIfThereIsRoom();
            else if (!hasHadReader) meetUntil(hasErased -> !hasErased);
            return sweep(!storage.isRemote());
        });
    }

    /** For the reader that connected at that time, as the {@link Inflow}s of its own streams say. It does not wait. */
    public Pass newPass(long readerCameAt) {
        hasHadReader = true;
        return new Pass(readerCameAt);
    }

    /** Writes acks. With hosts that frees no room yet. A file is swept at once, since it must not hold the text afterwards. */
    public List<AckResult> acknowledge(List<Ack> acks, long networkTime) throws StorageFailure {
        return checked(() -> {
            acks.stream().map(Ack::pass).distinct().forEach(Pass::noteGiven);
            List<Acks.Request> requests = acks.stream().map(it -> it.request).toList();
            if (!ledger.hasListed() && !storage.isRemote()) ledger.list(false);
            if (!storage.isRemote() && !Acks.areOfWhatWasGiven(ledger, requests)) index();
            Acks.Outcome outcome = Acks.write(ledger, requests, storage.timeOr(networkTime));
            if (storage.isRemote()) {
                if (unmet.size() <= maxUnmet) unmet.addAll(outcome.unmet());
                hasSweepDue = true;
                return outcome.results().stream()
                        .map(it -> new AckResult(it, null))
                        .toList();
            }
            StorageFailure failure = sweepFile();
            var results = new ArrayList<AckResult>();
            for (Acks.Resolved it : outcome.results())
                results.add(new AckResult(it, failure != null && holds(it.letter()) ? failure : null));
            return results;
        });
    }

    /** Whether {@link #sweep} may have work. */
    public boolean needsSweep() throws StorageFailure {
        return hasSweepDue || checked(sweeper::hasWork);
    }

    /** Whether the last sweep has left room that it could free if all three hosts were heard. It does not wait. */
    public boolean awaitsThirdHost() {
        return awaitsThirdHost;
    }

    /** Frees the room of what is acknowledged. Returns whether it has erased a letter. */
    public boolean sweep(boolean asksThirdHost) throws StorageFailure {
        hasSweepDue = false;
        if (lacksRoomForIndex)
            checked(() -> {
                indexIfThereIsRoom();
                return true;
            });
        if (!ledger.hasListed()) checked(() -> ledger.list(false));
        boolean hasErased = sweepWhatIsMet(asksThirdHost);
        if (hasErased && storage.isRemote() && keysSinceErasure.get() >= keysBetweenErasures)
            inTurn(sweeps, () -> erasePicks(1));
        List<MessageName> sought = List.copyOf(unmet);
        if (sought.isEmpty()) return hasErased;
        checked(() -> {
            meetUntil(_ -> sought.size() <= maxUnmet && sought.stream().allMatch(ledger::hasMet));
            return true;
        });
        sought.forEach(unmet::remove);
        return sweepWhatIsMet(asksThirdHost) || hasErased;
    }

    public static int floorPeriodMillis() {
        return Platform.current().bound("floors", 3_600_000, 5_000);
    }

    /** Only when the time is certain. Once an hour it lets the storage forget what is old. */
    public void raiseFloor(long networkTime) throws StorageFailure {
        if (Math.abs(networkTime - flooredAt) <= floorPeriodMillis() || !(storage.isRemote() || isIndexed)) return;
        flooredAt = networkTime;
        try (var _ = storing.take()) { // So that the floor passes no epoch that still takes records.
            storage.beginEpoch(networkTime / 1000);
        }
        inTurn(sweeps, () -> {
            sweeper.raiseFloor(
                    networkTime,
                    storage.isRemote() ? Platform.current().wallClock() : networkTime,
                    storage.mayLackLetters());
            return erasePicks(picksWorthErasing);
        });
    }

    /** Returns once its drop takes letters, or else refuses them. Without hosts it has none. */
    public void setDropOpen(boolean isOpen) throws StorageFailure {
        Drop drop = storage.drop().orElse(null);
        if (drop != null && isOpen) drop.open();
        else if (drop != null) drop.shut();
    }

    /** Returns whether the hosts still have no room to open its drop. It calls none unless they have refused that. */
    public boolean retryRefusedDrop() throws StorageFailure {
        Drop drop = storage.drop().orElse(null);
        if (drop != null && drop.lacksRoom()) drop.open();
        return isDropRefused();
    }

    /** It does not wait. */
    public boolean isDropRefused() {
        return storage.drop().filter(Drop::lacksRoom).isPresent();
    }

    /** Whether it holds no message that a reader would be shown, now or once a host is back. It does no harm to a reader. */
    public boolean isEmpty(long networkTime) throws StorageFailure {
        var pass = new Pass(-1);
        try {
            pass.reading.poll(); // That hears the third host too, since one of the first two may lie.
            return pass.read(networkTime).isEmpty() && !pass.reading.lacksLetter();
        } finally {
            pass.close();
        }
    }

    /** Of a mailbox that is being deleted, and is empty. Mail that has come meanwhile is left, and then so are the keys. */
    public void eraseLeftovers() throws StorageFailure {
        sweep(true);
        if (storage.isRemote())
            inTurn(sweeps, () -> {
                sweeper.raiseFloor(storage.timeOr(0), Platform.current().wallClock(), false);
                return true;
            });
        storage.forgetKeys();
    }

    @Override
    public void close() {
        storage.close();
        scratch.close();
    }

    private boolean sweepWhatIsMet(boolean asksThirdHost) throws StorageFailure {
        return inTurn(sweeps, () -> {
            boolean hasErased = sweeper.sweep(asksThirdHost);
            awaitsThirdHost = sweeper.awaitsThirdHost();
            return hasErased;
        });
    }

    private boolean erasePicks(int least) throws StorageFailure {
        keysSinceErasure.set(0);
        sweeper.erasePicks(least, () -> inTurn(readings, ledger::prepare));
        return true;
    }

    private void onDone(List<Key> keys) {
        if (ledger.hasListed()) keysSinceErasure.addAndGet(keys.size());
        quota.onDone(keys);
        if (!storage.isRemote() && ledger.hasListed() && !isIndexed) keys.forEach(it -> newlyDone.add(it.high()));
    }

    /** Returns why some text may be left. */
    private @Nullable StorageFailure sweepFile() throws StorageFailure {
        try {
            sweepWhatIsMet(true);
            Set<Long> sought = Set.copyOf(newlyDone);
            if (sought.isEmpty()) return null;
            try (var _ = sweeps.take()) {
                sweeper.eraseTextOfRepeats(key -> sought.contains(key.high()));
            }
            newlyDone.removeAll(sought);
            return null;
        } catch (StorageFailure e) {
            if (e.kind() != StorageFailure.Kind.DISK_FULL || hasFailed()) throw e;
            return e;
        }
    }

    private boolean holds(@Nullable Position letter) throws StorageFailure {
        return letter == null || storage.find(List.of(letter)).get(letter) instanceof FactStore.Finding.Stored;
    }

    private void indexIfThereIsRoom() throws StorageFailure {
        lacksRoomForIndex = !isIndexed && !storage.hasRoomForIndex();
        if (!lacksRoomForIndex) index();
    }

    /** Meets all letters of a file, once its facts are known. From then on each new one is met as it is stored. */
    private void index() throws StorageFailure {
        if (isIndexed) return;
        try (var _ = indexing.take()) {
            LetterFeed feed = unindexed != null ? unindexed : storage.letters();
            unindexed = feed;
            while (meet(feed.next())) {}
            isIndexed = true;
            while (meet(feed.next())) {}
        }
    }

    /** Goes through the hosts' letters from the oldest on, and sweeps after each page. */
    private void meetUntil(Predicate<Boolean> isEnough) throws StorageFailure {
        try (LetterFeed feed = storage.letters()) {
            while (meet(feed.next()) && !isEnough.test(sweepWhatIsMet(false))) {}
        }
    }

    private boolean meet(List<StoredLetter> letters) {
        letters.forEach(ledger::meet);
        return !letters.isEmpty();
    }

    private static Shown shown(Showing it) {
        StoredLetter letter = it.letter();
        var posting = new StoredMessage.Posting(
                StreamLabels.of(it.name().stream()),
                Origin.of(letter),
                letter.label(),
                it.followsGap(),
                letter.sentAt());
        return new Shown(
                new StoredMessage(
                        it.label(), it.name().seq(), letter.from(), it.part().data(), posting),
                it.name(),
                letter.sentAt(),
                it.mayBeKnown());
    }

    private static <T> T inTurn(Turns turns, Background.Call<T> work) throws StorageFailure {
        try (var _ = turns.take()) {
            return checked(work);
        }
    }

    private static <T> T checked(Background.Call<T> work) throws StorageFailure {
        try {
            return work.make();
        } catch (Rows.Failed e) {
            throw e.failure;
        }
    }
}
