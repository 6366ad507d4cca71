package org.hollowmere.mail.box;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Page;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.platform.Platform;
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

    /**
     * A message that is to be stored.
     *
     * @param readerCameAt if a reader chose the label, the network's time at which it connected. Otherwise 0.
     * @param lastParcel the last of its stream that was confirmed. All messages of the stream share it.
     */
    public record Arrival(
            StoredMessage stored,
            byte[] key,
            Deadline deadline,
            long readerCameAt,
            AtomicReference<Position> lastParcel) {
        public Arrival(StoredMessage stored, byte[] key, Deadline deadline) {
            this(stored, key, deadline, 0, new AtomicReference<>(Position.START));
        }

        public int size() {
            return stored.data().length + Parcel.LETTER_OVERHEAD;
        }
    }

    /**
     * A message for a reader.
     *
     * @param number it counts from 1, in the order in which this run first read its own mail. It is 0 for any other run's.
     * @param mayBeKnown whether another router may have shown it before this reader came
     */
    public record Shown(StoredMessage message, long number, boolean mayBeKnown) {}

    public enum AckResult {
        DONE,
        /** No stored message has that name. */
        NOTHING,
        /** Its label may mean another stream than the one that is stored, so nothing was erased. */
        AMBIGUOUS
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

    /** One reader's way through the mail: first that of other runs, and then this run's as it comes. */
    public final class Pass {
        private final long id;
        private final Lineup direct;
        private final Lineup inDrop;
        private final long ownBefore = own.count();
        private volatile boolean hasMetOldParcels;
        private volatile boolean hasMetOldLetters;
        private long looks = -1;
        private boolean inOthers;
        private Position after = Position.START;
        private long ownUpTo;
        private final Drop.@Nullable Walk letters =
                storage.drop().map(Drop::walk).orElse(null);

        private Pass(long id) {
            this.id = id;
            direct = new Lineup(id, storage, scratch, parcels, keys, election);
            inDrop = new Lineup(id, storage, scratch, parcels, keys, election);
        }

        /** As {@link #read}, for the drop. A second thread may do this, so that neither kind of mail waits for the other. */
        public List<Shown> readDrop() throws StorageFailure {
            if (letters == null) return List.of();
            return checked(() -> {
                load();
                List<Shown> found =
                        inDrop.next(() -> letters.step(new DropIndexer(parcels, id, inDrop, hasMetOldParcels)));
                hasMetOldLetters = letters.hasReachedEnd();
                return found;
            });
        }

        /** The reader has been given it, and not only this pass. It does not wait. */
        public void onShown(StoredMessage message) {
            Labels known = labels;
            if (known != null && known.pass == id) known.shown.raise(message.stream(), message.seq());
        }

        /** Whether {@link #readDrop} may have left work for {@link #read}. It does not wait. */
        public boolean mayLackOriginal() {
            return inDrop.mayLackOriginal();
        }

        /** Whether mail waits because the hosts refuse pins. It does not wait. */
        public boolean isHeldUp() {
            return direct.isHeldUp() || inDrop.isHeldUp();
        }

        public boolean hasShown(String label, long seq) {
            Labels known = labels;
            return known != null && known.pass == id && known.shown.reaches(label, seq);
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
                List<Shown> found = direct.next(this::readPage);
                if (recovery != null && found.isEmpty() && !hasBegunToClose.getAndSet(true)) {
                    unlessRefused(() -> {
                        recovery.closeAsListed();
                        return true;
                    });
                }
                return found;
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
                after = list(after, id, false, this::show);
                inOthers = !after.equals(Position.START);
                return true;
            }
            long upTo = own.settledUpTo();
            hasMetOldParcels = ownUpTo >= ownBefore;
            if (ownUpTo >= upTo) {
                if (!direct.lacksOriginal() && !inDrop.lacksOriginal()) return false;
                listAgain(); // Another router has stored it.
                return true;
            }
            List<Parcel> kept = own.take(ownUpTo, upTo);
            if (kept == null) upTo = listOwn(upTo);
            else for (Parcel parcel : kept) show(parcel);
            ownUpTo = upTo;
            ownIndexedUpTo = Math.max(ownIndexedUpTo, upTo);
            return true;
        }

        private void show(Parcel parcel) throws StorageFailure {
            Object label = labelsFor(id).owners.labelOf(parcel);
            boolean isNew = own.has(parcel.position()) && parcel.position().count() > ownBefore;
            direct.add(parcel, new Lineup.Context(label, isNew, hasMetOldLetters, null));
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

    private final class Everything implements AckSearch.Listing {
        @Override
        public void begin() throws StorageFailure, Malformed {
            reload();
        }

        @Override
        public void reloadKeys() throws StorageFailure {
            MailStore.this.reloadKeys();
        }

        @Override
        public LabelOwners currentLabels() throws StorageFailure {
            storage.forget(Section.NOTES);
            return new LabelOwners(storage, own, keys, reader);
        }

        /** Another router may have shown this run's mail. */
        @Override
        public Position index(Position after) throws StorageFailure, Malformed {
            if (!storage.isRemote() && hasIndexedOthers) return Position.START;
            return list(after, 0, storage.isRemote(), parcels::add);
        }
    }

    private record Labels(long pass, LabelOwners owners, StreamMarks shown) {}

    private final Storage storage;
    private final Scratch scratch = new Scratch(
            KeyIndex.KEYS,
            Originals.CHOSEN,
            Originals.DETACHED,
            Originals.NAMED,
            Originals.BY_LABEL,
            KeyIndex.RECORDS,
            ParcelIndex.PARCELS,
            ParcelIndex.BY_STREAM,
            ParcelIndex.REPEATS,
            ParcelIndex.GAPS,
            ParcelIndex.SPENT,
            ParcelIndex.ERASED,
            NoteIndex.NOTES);
    private final Originals originals = new Originals(scratch);
    private final NoteIndex notes = new NoteIndex(scratch);
    private final OwnRecords own;
    private final KeyIndex keys;
    private final ParcelIndex parcels;
    private final Election election;
    private final Retraction retraction;
    private final AckSearch search;
    private final @Nullable LogRecovery recovery;
    private final AtomicLong passes = new AtomicLong();
    private final AtomicLong looksWanted = new AtomicLong();
    private final AtomicBoolean hasBegunToClose = new AtomicBoolean();
    private final Turns loading = new Turns();
    /** The count of {@link #looksWanted} for which the notes and keys have been loaded. */
    private volatile long loadedFor = -1;

    private volatile Asker reader;
    private volatile @Nullable Labels labels;
    private volatile boolean hasIndexedOthers;
    private volatile long ownIndexedUpTo;
    private volatile Position warmUpTo = Position.START;
    private volatile long sweptAt;

    public MailStore(Storage storage) {
        this.storage = storage;
        own = new OwnRecords(() -> Math.max(Import.EPOCH, storage.newestEpoch()) + 1);
        reader = own.reader(0);
        keys = new KeyIndex(storage, scratch, originals);
        retraction = new Retraction(storage, keys);
        parcels = new ParcelIndex(storage, scratch, own);
        election = new Election(storage, originals, keys, this::reloadKeys);
        recovery =
                storage instanceof LogRecovery.Hosts hosts ? new LogRecovery(hosts, own, originals, retraction) : null;
        search = new AckSearch(storage, own, parcels, keys, originals, new Everything());
    }

    public Storage storage() {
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
        var intake = new Intake(storage, own, keys, networkTime);
        List<Verdict> verdicts = intake.store(arrivals, onTrouble);

        try {
            for (Parcel parcel : intake.confirmed()) keys.onConfirmed(parcel.keyed());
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
            retraction.takeBack(names, own.notesAmong(names));
            own.onErased(names);
        }
    }

    /** Loads the keys, and looks at the oldest mail. Storing does not need it, but then has fewer repeated messages to store. */
    public boolean warmUp() throws StorageFailure {
        return checked(() -> {
            load();
            if (!hasIndexedOthers) warmUpTo = list(warmUpTo, 0, false, parcels::add);
            return hasIndexedOthers;
        });
    }

    /** For a reader that opens no streams. */
    public Pass newPass() {
        return newPass(0);
    }

    /** For the reader that connected at that time, as the {@link Arrival}s on its own streams say. */
    public Pass newPass(long readerCameAt) {
        reader = own.reader(readerCameAt);
        own.keep(true);
        return new Pass(passes.incrementAndGet());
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
        return new ArrayList<>(labelsFor(passes.get()).owners.labels(limit));
    }

    /** Whether {@link #remove} has work even without an ack. */
    public boolean hasSpentParcels() throws StorageFailure {
        return !parcels.spent().isEmpty();
    }

    /**
     * Carries out acks: for each label, up to that {@code seq}.
     *
     * @param shownUpTo the highest {@link Shown#number} that readers here have seen
     */
    public Map<String, AckResult> remove(Map<String, Long> acks, long shownUpTo, long networkTime)
            throws StorageFailure {

        return checked(() -> {
            load();
            var removal = new Removal(storage, scratch, own, keys, parcels, election, networkTime);
            Labels known = labelsFor(0); // They may be the last of a reader whose successor has come.
            Map<String, AckResult> results =
                    search.carryOut(acks, new AckSearch.Reader(known.owners, known.shown, shownUpTo), removal);
            removal.finish();
            return results;
        });
    }

    /** After {@link #remove} has failed: the {@code seq} below which that label's mail is gone all the same. Hosts cannot be asked then. */
    public long erasedBelow(String label) throws StorageFailure {
        if (storage.isRemote()) return 0;
        String stream = labelsFor(0).owners.streamInFileUnder(label).orElse(null);
        return stream == null ? 0 : parcels.erasedBelow(stream);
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
            if (storage instanceof LogRecovery.Hosts hosts) unseen = oldestAtOr(hosts, unseen);
            Drop drop = storage.drop().orElse(null);
            long oldest = parcels.oldestOr(drop == null ? unseen : drop.oldestOr(unseen));
            for (List<Name> names = keys.expiredBy(oldest); !names.isEmpty(); names = keys.expiredBy(oldest)) {
                storage.erase(names);
                keys.onErased(names);
            }
            keys.forgetExpiredBy(oldest);
            storage.compact(Math.min(networkTime, Platform.current().wallClock()) - COMPACT_AFTER_MILLIS);
        } catch (StorageFailure _) {
            // An expired key is ignored wherever it is left, and the next sweep tries again.
        }
    }

    /** Whether it holds no message that a reader would be shown. There must be no reader. */
    public boolean isEmpty() throws StorageFailure {
        return isEmpty(passWithoutReader());
    }

    /** It does no harm to a reader that comes later. It does not wait. */
    public Pass passWithoutReader() {
        if (storage.isRemote()) listAgain();
        return new Pass(passes.incrementAndGet());
    }

    public boolean isEmpty(Pass pass) throws StorageFailure {
        return pass.read().isEmpty()
                && pass.readDrop().isEmpty()
                && storage.drop().filter(Drop::lacksLetter).isEmpty();
    }

    /** Of a mailbox that is being deleted: its keys and notes. Mail that has come meanwhile is left, and then so are they. */
    public void eraseLeftovers(long networkTime) throws StorageFailure {
        retractUnconfirmed();
        remove(Map.of(), 0, networkTime);
        if (hasNotedMail()) return;
        for (Section section : List.of(Section.KEYS, Section.NOTES)) {
            storage.forEachPage(section, items -> {
                if (hostsHaveParcels()) return; // Only now does that show that none of these is about new mail.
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

    /** For a new reader, since another router may have come and gone unnoticed. Any thread may call it. */
    public void listAgain() {
        storage.forgetWhatIsKnown();
        looksWanted.incrementAndGet();
    }

    /** Another router may have stored mail unnoticed, and a silent host may have the only honest copy. */
    private static long oldestAtOr(LogRecovery.Hosts hosts, long time) throws StorageFailure {
        LogRecovery.Survey first = hosts.survey(Section.PARCELS, Position.START);
        long oldest = first.isOfAll() ? time : 0;
        for (Item item : first.page().items()) {
            Parcel parcel = checked(() -> Parcel.of(item));
            oldest = Math.min(
                    oldest, Math.min(parcel.storedAt(), 1000 * parcel.position().began()));
        }
        return oldest;
    }

    private boolean hostsHaveParcels() throws StorageFailure {
        return storage instanceof LogRecovery.Hosts hosts
                && !hosts.fetchParcels(Position.START).items().isEmpty();
    }

    private boolean hasNotedMail() throws StorageFailure {
        var found = new AtomicBoolean();
        storage.forEachPage(Section.NOTES, items -> {
            for (Item note : items)
                found.set(found.get() || storage.holds(note.name().position()));
        });
        return found.get();
    }

    /** Fetches the notes and keys, unless it has since they were last in doubt. */
    private void load() throws StorageFailure, Malformed {
        if (loadedFor == looksWanted.get()) return;
        try (var _ = loading.take()) {
            long wanted = looksWanted.get();
            if (loadedFor == wanted) return;
            fetchNotesAndKeys();
            loadedFor = wanted;
        }
    }

    private void reload() throws StorageFailure, Malformed {
        try (var _ = loading.take()) {
            storage.forgetWhatIsKnown();
            fetchNotesAndKeys();
        }
    }

    private void reloadKeys() throws StorageFailure {
        try (var _ = loading.take()) {
            storage.forget(Section.KEYS);
            keys.load();
        } catch (Malformed e) {
            throw StorageFailure.unreadable(e);
        }
    }

    /** A note counts only once the keys are there, which say what its ack did not name. */
    private void fetchNotesAndKeys() throws StorageFailure, Malformed {
        var ofAcks = new ArrayList<Item>();
        storage.forEachPage(Section.NOTES, items -> {
            for (Item item : items) {
                if (item.version() == 0) notes.add(item);
                else ofAcks.add(item);
            }
        });
        if (recovery != null) recovery.onNotesLoaded();
        keys.load();
        for (Item item : ofAcks) notes.add(item);
    }

    /** As they were when that pass began, or a later one. */
    private Labels labelsFor(long pass) throws StorageFailure {
        Labels known = labels;
        if (known != null && known.pass >= pass) return known;
        try (var _ = loading.take()) {
            known = labels;
            if (known != null && known.pass >= pass) return known;
            known = new Labels(pass, new LabelOwners(storage, own, keys, reader), new StreamMarks());
            labels = known;
            return known;
        }
    }

    /** Reads a page of other runs' parcels, and maybe this one's. Returns where to go on, or the start once there are no more. */
    private Position list(Position after, long pass, boolean withOwn, ParcelReader reader)
            throws StorageFailure, Malformed {
        Page page = storage.list(Section.PARCELS, after);
        var found = new ArrayList<Parcel>();
        var others = new ArrayList<Item>();
        for (Item item : page.items()) {
            if (!own.has(item.name().position())) others.add(item);
            else if (withOwn) found.add(Parcel.of(item));
        }
        if (recovery == null) {
            for (Item item : others) found.add(confirmed(Parcel.of(item)));
        } else {
            found.addAll(recovery.admit(others));
            Position skipped =
                    recovery.firstStored(parcels.unmetBefore(found, pass)).orElse(null);
            if (skipped != null) {
                storage.forget(Section.PARCELS);
                // None of this page has been taken. The start itself would mean the end.
                Position again = after.equals(Position.START) ? after.withCount(1) : after;
                return again.compareTo(skipped.withCount(0)) < 0 ? again : skipped.withCount(0);
            }
        }
        for (Parcel parcel : found) {
            reader.take(parcel);
            if (!parcel.previous().equals(Position.START)) keys.onConfirmed(parcels.keyedIn(parcel.previous()));
        }
        if (!page.more()) {
            if (recovery != null) recovery.onAllListed();
            hasIndexedOthers = true;
            return Position.START;
        }
        Position last = page.items().getLast().name().position();
        return own.has(last) && !withOwn ? last.withCount(Long.MAX_VALUE) : last;
    }

    /** A file has no mail that an earlier run can still take back. */
    private Parcel confirmed(Parcel parcel) throws StorageFailure {
        keys.onConfirmed(parcel.keyed());
        return parcel;
    }

    /** Mail must be readable even at hosts that have no room left for anything, or it could never be erased. */
    static boolean unlessRefused(Work<Boolean> write) throws StorageFailure {
        try {
            return checked(write);
        } catch (StorageFailure e) {
            if (!e.isRefusal()) throw e;
            return false;
        }
    }

    static <T> T checked(Work<T> work) throws StorageFailure {
        try {
            return work.run();
        } catch (Malformed e) {
            throw StorageFailure.unreadable(e);
        }
    }
}
