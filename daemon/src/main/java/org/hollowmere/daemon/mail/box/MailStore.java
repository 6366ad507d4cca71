package org.hollowmere.daemon.mail.box;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.mail.box.Storage.Item;
import org.hollowmere.daemon.mail.box.Storage.Name;
import org.hollowmere.daemon.mail.box.Storage.Page;
import org.hollowmere.daemon.mail.box.Storage.Section;
import org.hollowmere.daemon.mail.box.StorageFailure.Kind;
import org.hollowmere.node.Deadline;
import org.jspecify.annotations.Nullable;

/**
 * One run of a mailbox over its {@link Storage}. It begins knowing nothing, and can store mail at once: a message that was
 * sent again is stored too if its key has not been loaded, and is left out when it is read.
 *
 * <p>Batches may be stored side by side, but never two that have the same stream. Beside them, one thread may read and one
 * may remove.
 */
public final class MailStore implements AutoCloseable {
    /** A message this close to its deadline is not stored, so that a write hardly ever ends after a deadline. */
    public static final long SYNC_MARGIN_MILLIS = 1_000;

    /** A batch may pass this only if it has one message. Each counts {@link Arrival#size}. */
    public static final int MAX_BATCH_BYTES = Storage.MAX_BYTES / 2;

    /** Each may have a parcel and a note, with a label of up to a kilobyte in both. */
    public static final int MAX_BATCH_STREAMS = 128;

    private static final long SWEEP_EVERY_MILLIS = Duration.ofHours(1).toMillis();

    /** Far longer than an epoch of any writer, and than clocks differ. */
    private static final long COMPACT_AFTER_MILLIS = Duration.ofDays(2).toMillis();

    /** An ack must be answered within 55 s. */
    private static final Duration LONGEST_SEARCH = Duration.ofSeconds(15);

    public record Arrival(StoredMessage stored, byte[] key, Deadline deadline) {
        public int size() {
            return stored.data().length + Parcel.LETTER_OVERHEAD;
        }
    }

    /** A message for a reader. Its number counts from 1, in the order in which this run first read its own mail. It is 0 for any other run's. */
    public record Shown(StoredMessage message, long number) {}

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

    /** One reader's way through the mail: first that of other runs, and then this run's as it comes. */
    public final class Pass {
        private final long id;
        /** What is marked as shown outlasts a failure in the middle of its page. */
        private final List<Shown> found = new ArrayList<>();

        private final List<KeyPin> unpinned = new ArrayList<>();
        private long looks = -1;
        private boolean inOthers;
        private Position after = Position.START;
        private long ownUpTo;
        private final Drop.@Nullable Walk letters = newWalk();
        private final List<Shown> foundInDrop = new ArrayList<>();
        private long looksForDrop = -1;

        private Pass(long id) {
            this.id = id;
        }

        /** As {@link #read}, for the drop. A second thread may do this, so that neither kind of mail waits for the other. */
        public List<Shown> readDrop() throws StorageFailure {
            if (letters == null) return List.of();
            return checked(() -> {
                long wanted = looksWanted.get();
                if (looksForDrop < wanted) load();
                looksForDrop = wanted;
                while (foundInDrop.isEmpty() && letters.step(new DropIndexer(parcels, id, foundInDrop))) {}
                List<Shown> shown = List.copyOf(foundInDrop);
                foundInDrop.clear();
                return shown;
            });
        }

        /** Has the next read ask the hosts for the drop's new letters. Any thread may call it. */
        public void poll() {
            if (letters != null) letters.poll();
        }

        /** As {@link Drop.Walk#follow}, until it is ended. */
        public void follow(Runnable onNews) {
            if (letters != null) letters.follow(onNews);
        }

        public void end() {
            if (letters != null) letters.close();
        }

        /** Another router has the same keys, and may have stored mail. Any thread may call it. */
        public void lookAgain() {
            MailStore.this.lookAgain();
        }

        /** The next few messages; none if the reader has seen them all. */
        public List<Shown> read() throws StorageFailure {
            return checked(() -> {
                while (found.isEmpty() && readPage()) {}
                if (recovery != null) {
                    unlessRefused(() -> {
                        if (!unpinned.isEmpty()) keys.write(unpinned, recovery.surelyPast());
                        if (found.isEmpty() && !hasBegunToClose.getAndSet(true)) recovery.closeAsListed();
                        return true;
                    });
                }
                unpinned.clear();
                List<Shown> shown = List.copyOf(found);
                found.clear();
                return shown;
            });
        }

        private boolean readPage() throws StorageFailure, Malformed {
            long wanted = looksWanted.get();
            if (looks < wanted && !inOthers) {
                load();
                looks = wanted;
                inOthers = true;
                after = Position.START;
            }
            if (inOthers) {
                after = listOthers(after, this::show);
                inOthers = !after.equals(Position.START);
                return true;
            }
            long upTo = own.settledUpTo();
            if (ownUpTo >= upTo) return false;
            List<Parcel> kept = own.take(ownUpTo, upTo);
            if (kept == null) upTo = listOwn(upTo);
            else for (Parcel parcel : kept) show(parcel);
            ownUpTo = upTo;
            ownIndexedUpTo = Math.max(ownIndexedUpTo, upTo);
            return true;
        }

        private void show(Parcel parcel) throws StorageFailure {
            List<Shown> shown = parcels.add(parcel, id);
            found.addAll(shown);
            if (recovery == null || !recovery.mayBeOvertaken(parcel)) return;
            Set<Long> seqs = shown.stream().map(it -> it.message().seq()).collect(Collectors.toSet());
            for (Parcel.Letter letter : parcel.letters()) {
                if (letter.digest().length == 0 || !seqs.contains(letter.seq())) continue;
                var pin =
                        new KeyPin(new MessageKey(letter.digest(), parcel.storedAt()), parcel.position(), letter.seq());
                if (!keys.has(pin)) unpinned.add(pin);
            }
        }

        private long listOwn(long upTo) throws StorageFailure, Malformed {
            List<Position> hidden = own.hidden();
            Position end = own.at(upTo);
            for (Position from = own.at(ownUpTo); ; ) {
                Page page = storage.list(Section.PARCELS, from);
                long reached = ownUpTo;
                for (Item item : page.items()) {
                    from = item.name().position();
                    if (!own.has(from) || from.count() > upTo) continue;
                    reached = from.count();
                    if (!hidden.contains(from)) show(Parcel.of(item));
                }
                if (!page.more() || from.compareTo(end) >= 0) return upTo;
                if (reached > ownUpTo) return reached;
            }
        }
    }

    @FunctionalInterface
    interface Work<T> {
        T run() throws StorageFailure, Malformed;
    }

    @FunctionalInterface
    private interface ParcelReader {
        void take(Parcel parcel) throws StorageFailure;
    }

    private final Storage storage;
    private final Scratch scratch = new Scratch(
            KeyIndex.KEYS,
            KeyIndex.PINS,
            KeyIndex.RECORDS,
            ParcelIndex.PARCELS,
            ParcelIndex.BY_LABEL,
            ParcelIndex.SPENT,
            ParcelIndex.ERASED,
            ParcelIndex.NOTES);
    private final OwnRecords own;
    private final KeyIndex keys;
    private final ParcelIndex parcels;
    private final @Nullable LogRecovery recovery;
    private final AtomicLong passes = new AtomicLong();
    private final AtomicLong looksWanted = new AtomicLong();
    private final AtomicBoolean hasBegunToClose = new AtomicBoolean();
    private final Object loading = new Object();
    private volatile boolean isLoaded;
    private volatile boolean hasIndexedOthers;
    private volatile long ownIndexedUpTo;
    private volatile Position searchedUpTo = Position.START;
    private volatile long sweptAt;
    /** The latest reader's way through the drop, and another for acks that are ahead of that. */
    private volatile Drop.@Nullable Walk readersWalk;

    private volatile Drop.@Nullable Walk search;

    public MailStore(Storage storage) {
        this.storage = storage;
        own = new OwnRecords(() -> Math.max(Import.EPOCH, storage.newestEpoch()) + 1);
        keys = new KeyIndex(storage, scratch, own);
        parcels = new ParcelIndex(scratch, keys, own);
        recovery = storage instanceof LogRecovery.Hosts hosts ? new LogRecovery(hosts, own, keys) : null;
        readersWalk = search = newWalk();
    }

    public Storage storage() {
        return storage;
    }

    /** Whether it is of no more use, though the mail is sound. */
    public boolean hasLostItsIndex() {
        return scratch.hasFailed();
    }

    /** Stores a batch, and returns the result for each message, in order. */
    public List<Verdict> store(List<Arrival> arrivals, long networkTime, Consumer<StorageFailure> onTrouble) {
        return store(arrivals, () -> networkTime, onTrouble);
    }

    /** The same, with a clock that runs on while the batch waits for its thread, as the deadlines do. */
    public List<Verdict> store(List<Arrival> arrivals, LongSupplier networkTime, Consumer<StorageFailure> onTrouble) {
        var intake = new Intake(storage, own, keys, networkTime);
        List<Verdict> verdicts = intake.store(arrivals, onTrouble);
        try {
            for (Parcel parcel : intake.confirmed()) {
                if (parcel.hasReadersLabel())
                    parcels.add(new Note(parcel.position(), parcel.label().toString(), 0));
                // Before that, an earlier run's letter may have the key, and a reader may have seen it.
                if (!hasIndexedOthers) continue;
                for (Parcel.Letter letter : parcel.letters()) {
                    if (letter.digest().length > 0) keys.claim(parcel, letter);
                }
            }
        } catch (StorageFailure e) {
            onTrouble.accept(e);
        }
        return verdicts;
    }

    public boolean hasUnconfirmed() {
        return !own.retracted().isEmpty();
    }

    public boolean hasFewUnconfirmed() {
        return own.retracted().size() < Storage.MAX_RECORDS;
    }

    /** Erases what batches that failed may have left. Meanwhile no reader is shown it. */
    public void retractUnconfirmed() throws StorageFailure {
        for (List<Name> names = own.retracted(); !names.isEmpty(); names = own.retracted()) {
            storage.retract(names);
            own.onErased(names);
        }
    }

    /** Loads the keys, and looks at the oldest mail. Storing does not need it, but then has fewer repeated messages to store. */
    public boolean warmUp() throws StorageFailure {
        return checked(() -> {
            if (!isLoaded) load();
            if (!hasIndexedOthers) searchedUpTo = listOthers(searchedUpTo, parcel -> parcels.add(parcel, 0));
            return hasIndexedOthers;
        });
    }

    public Pass newPass() {
        own.keep(true);
        var pass = new Pass(passes.incrementAndGet());
        readersWalk = pass.letters;
        search = newWalk();
        return pass;
    }

    /** Another router has the same keys, and may have stored or acknowledged mail. Any thread may call it. */
    public void lookAgain() {
        if (recovery != null) recovery.reopen();
        listAgain();
    }

    /** Whether another run's mail may still turn up, so that a reader needs {@link #closeOtherLogs}. It does not wait. */
    public boolean hasOpenLogs() {
        return recovery != null && recovery.isOpen();
    }

    /** A step of the {@link LogRecovery}, after which a pass may have more to read. False if the hosts will take no more. */
    public boolean closeOtherLogs() throws StorageFailure {
        return recovery != null
                && unlessRefused(() -> {
                    recovery.close(this::listAgain);
                    return true;
                });
    }

    public void onReaderGone() {
        own.keep(false);
    }

    /** Returns once its drop takes letters, or else refuses them. Without hosts it has none. */
    public void setDropOpen(boolean isOpen) throws StorageFailure {
        Drop drop = storage.drop().orElse(null);
        if (drop != null && isOpen) drop.open();
        else if (drop != null) drop.shut();
    }

    /** The labels of stored messages that a reader chose, and not the router. */
    public List<String> readersLabels(int limit) throws StorageFailure {
        loadNotes();
        return parcels.readersLabels(limit);
    }

    /** Whether {@link #remove} has work even without an ack. */
    public boolean hasSpentParcels() throws StorageFailure {
        return !parcels.spent().isEmpty();
    }

    /** Carries out acks: for each stream, up to that {@code seq}, but no further than the {@link Shown#number} given. */
    public void remove(Map<String, Long> acks, long shownUpTo, long networkTime) throws StorageFailure {
        checked(() -> {
            var removal = new Removal(storage, own, keys, parcels, networkTime);
            long began = System.nanoTime();
            for (var ack : acks.entrySet()) {
                // A reader may acknowledge what an earlier run showed it, without being shown it again.
                while (!hasIndexedOthers && !parcels.reaches(ack.getKey(), ack.getValue())) {
                    if (System.nanoTime() - began > LONGEST_SEARCH.toNanos()) throw stillSearching();
                    warmUp();
                }
                searchDrop(ack.getKey(), ack.getValue(), began);
                removal.acknowledge(ack.getKey(), ack.getValue(), shownUpTo);
            }
            removal.finish();
            return true;
        });
    }

    /**
     * For one thread at a time, and only when the time is certain: once an hour, erases old keys and compacts the storage. A key is
     * needed for as long as a message that repeats it may be waiting, so all mail must have been seen.
     */
    public void sweep(long networkTime) {
        if (!hasIndexedOthers || Math.abs(networkTime - sweptAt) <= SWEEP_EVERY_MILLIS) return;
        long unseen = own.oldestAfter(ownIndexedUpTo, networkTime);
        sweptAt = networkTime;
        try {
            Drop drop = storage.drop().orElse(null);
            long oldest = parcels.oldestOr(drop == null ? unseen : drop.oldestOr(unseen));
            for (List<Name> names = keys.expiredBy(oldest); !names.isEmpty(); names = keys.expiredBy(oldest)) {
                storage.erase(names);
                keys.onErased(names);
            }
            keys.forgetExpiredBy(oldest);
            storage.compact(Math.min(networkTime, System.currentTimeMillis()) - COMPACT_AFTER_MILLIS);
        } catch (StorageFailure _) {
            // An expired key is ignored wherever it is left, and the next sweep tries again.
        }
    }

    /** Whether it holds no message that a reader would be shown. There must be no reader. */
    public boolean isEmpty() throws StorageFailure {
        var pass = new Pass(-passes.incrementAndGet());
        return pass.read().isEmpty() && pass.readDrop().isEmpty();
    }

    /** Of a mailbox that is being deleted: its keys and notes. Mail that has come meanwhile is left. */
    public void eraseLeftovers(long networkTime) throws StorageFailure {
        retractUnconfirmed();
        remove(Map.of(), 0, networkTime);
        for (Section section : List.of(Section.KEYS, Section.NOTES)) {
            storage.forEachPage(section, items -> {
                for (int from = 0; from < items.size(); from += Storage.MAX_RECORDS) {
                    storage.erase(items.stream()
                            .skip(from)
                            .limit(Storage.MAX_RECORDS)
                            .map(Item::name)
                            .toList());
                }
            });
        }
    }

    @Override
    public void close() {
        storage.close();
        scratch.close();
    }

    private void listAgain() {
        storage.forgetWhatIsKnown();
        looksWanted.incrementAndGet();
    }

    private void load() throws StorageFailure, Malformed {
        synchronized (loading) {
            loadNotes();
            if (recovery != null) recovery.onNotesLoaded();
            keys.load();
            isLoaded = true;
        }
    }

    private Drop.@Nullable Walk newWalk() {
        return storage.drop().map(Drop::walk).orElse(null);
    }

    private void searchDrop(String label, long seq, long began) throws StorageFailure, Malformed {
        Drop.Walk readers = readersWalk;
        Drop.Walk walk = search;
        if (readers == null || walk == null || !StreamLabels.isRouters(label)) return;
        while (!readers.hasReachedEnd() && !parcels.reaches(label, seq)) {
            if (System.nanoTime() - began > LONGEST_SEARCH.toNanos()) throw stillSearching();
            if (!isLoaded) load();
            if (!walk.step(new DropIndexer(parcels, 0, new ArrayList<>()))) return;
        }
    }

    private void loadNotes() throws StorageFailure {
        List<Position> hidden = own.hidden();
        storage.forEachPage(Section.NOTES, items -> {
            for (Item item : items) {
                if (!hidden.contains(item.name().position())) parcels.add(Note.of(item));
            }
        });
    }

    /** Indexes a page of other runs' parcels. Returns where to go on, or the start once there are no more. */
    private Position listOthers(Position after, ParcelReader reader) throws StorageFailure, Malformed {
        Page page = storage.list(Section.PARCELS, after);
        List<Item> others = page.items().stream()
                .filter(it -> !own.has(it.name().position()))
                .toList();
        if (recovery == null) for (Item item : others) reader.take(Parcel.of(item));
        else for (Parcel parcel : recovery.admit(others)) reader.take(parcel);
        if (!page.more()) {
            if (recovery != null) recovery.onAllListed();
            hasIndexedOthers = true;
            return Position.START;
        }
        Position last = page.items().getLast().name().position();
        return own.has(last) ? last.withCount(Long.MAX_VALUE) : last;
    }

    private static StorageFailure stillSearching() {
        return new StorageFailure(
                Kind.LATE, "The mailbox has not found that message yet.", "Send the acknowledgement again.");
    }

    /** Mail must be readable even at hosts that have no room left for anything, or it could never be erased. */
    static boolean unlessRefused(Work<Boolean> write) throws StorageFailure {
        try {
            return checked(write);
        } catch (StorageFailure e) {
            if (e.kind() != Kind.OVER_QUOTA && e.kind() != Kind.DISK_FULL && e.kind() != Kind.REVOKED) throw e;
            return false;
        }
    }

    private static <T> T checked(Work<T> work) throws StorageFailure {
        try {
            return work.run();
        } catch (Malformed e) {
            throw StorageFailure.unreadable(e);
        }
    }
}
