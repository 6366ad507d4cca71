package org.hollowmere.mail.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.Continuity;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StorageFailure.Kind;
import org.hollowmere.mail.file.SnapshotWitness.Memories;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.sqlite.RollbackJournal;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.disk.LocalStore;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.sql.Database;
import org.hollowmere.text.Problem;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/**
 * A mailbox's records in one file of this disk. Nobody else has a copy, so it reports what a host would mend: damage, and
 * that it has been restored.
 */
public final class OneCopyStorage implements Storage {
    /** Even erasing goes through SQLite's journal, so a mailbox that filled its disk could never be emptied. */
    static final long KEPT_FREE_BYTES = 3 << 19;

    private static final int PAGE_BYTES = 1 << 20;
    private static final String DAMAGED = "-damaged-";
    public static final String SALVAGE = " Or open the mailbox with \"salvage\": true, which keeps what is intact.";

    @FunctionalInterface
    private interface Work<T> {
        T run() throws IOException, Malformed, StorageFailure;
    }

    /** Replaces a file that is closed by one with what is intact in it. */
    @FunctionalInterface
    public interface Salvager {
        void replace(Path file) throws IOException;
    }

    private final Path file;
    private final LocalStore store;
    private final Witness witness;
    private final SnapshotWitness snapshots;
    private final AckReserve reserve;
    private final ScratchSpace index;
    private final long quotaBytes;
    /** As it is to be written next, but for its count. */
    private volatile Stamp stamp;
    /** What the file's stamp may be. There are two after a commit that has failed. */
    private List<Stamp> onDisk;

    /** The file's stamp, and the parcels that it really had, when it was opened. */
    private final Stamp opened;

    private final Tally openedWith;
    private volatile boolean mayLackParcels;

    private OneCopyStorage(Path file, LocalStore store, long quotaBytes, ScratchSpace index, SnapshotWitness snapshots)
            throws IOException, Malformed {
        this.snapshots = snapshots;
        this.index = index;
        this.file = file;
        this.store = store;
        this.quotaBytes = quotaBytes;
        witness = new Witness(file);
        reserve = new AckReserve(file);
        stamp = readStamp();
        onDisk = List.of(stamp);
        opened = stamp;
        openedWith = Tally.of(store);
        // An earlier release kept no tally, and a salvage may have lost the stamp.
        boolean isInDoubt = opened.tally() != null
                ? !opened.tally().equals(openedWith)
                : opened.continuity().restored() || hasDamagedCopy(file);
        mayLackParcels = isInDoubt && store.bytesOf(LocalRecords.box(Section.PARCELS)) > 0;
    }

    /** One that holds no room for an index, on a machine that has no boot memory. */
    public static OneCopyStorage open(Path file, long quotaBytes, boolean wasLost) throws StorageFailure {
        return open(file, quotaBytes, wasLost, ScratchSpace.temporary(), Memories.NONE);
    }

    /**
     * It reads and checks the whole file, and makes one if there is none.
     *
     * @param wasLost whether there ought to be one. An empty one in its place is the oldest of copies.
     * @param index mail is stored only if this holds room for reading it
     */
    public static OneCopyStorage open(
            Path file, long quotaBytes, boolean wasLost, ScratchSpace index, Memories memories) throws StorageFailure {
        return explaining(file, () -> {
            boolean isNew = Database.isAbsent(file);
            if (isNew) prepareForNewFile(file, wasLost);
            LocalStore store = LocalStore.open(file, LocalRecords::verify, IndexSize::of);
            var snapshots = new SnapshotWitness(file, memories);
            try {
                if (isNew) snapshots.forget();
                var storage = new OneCopyStorage(file, store, quotaBytes, index, snapshots);
                storage.begin();
                return storage;
            } catch (IOException | Malformed e) {
                try (store;
                        snapshots) {
                    throw e;
                }
            }
        });
    }

    public static boolean offersSalvage(StorageFailure failure) {
        return failure.problem().hint().endsWith(SALVAGE);
    }

    /**
     * Keeps the records of a damaged file that are intact. The mailbox then says that it has been restored. The damaged file
     * stays under another name, since a person may get more from it.
     */
    public static void salvage(Path file) throws StorageFailure {
        salvage(file, it -> LocalStore.salvage(it, LocalRecords::verify));
    }

    /** The same, for a file of another format. */
    public static void salvage(Path file, Salvager salvager) throws StorageFailure {
        explaining(file, () -> {
            Path aside = file.resolveSibling(
                    file.getFileName() + DAMAGED + Platform.current().wallClock());
            PrivateFiles.settle(Files.copy(file, aside));
            Path log = Path.of(file + "-wal");
            if (Files.exists(log)) PrivateFiles.settle(Files.copy(log, Path.of(aside + "-wal")));
            LoggerFactory.getLogger("mail")
                    .warn("The damaged mail file is kept as {}. Delete it when you no longer need it", aside);
            new Witness(file).distrust();
            salvager.replace(file);
            return file;
        });
    }

    public static void delete(Path file) throws IOException {
        if (Files.notExists(file)) return;
        var witness = new Witness(file);
        witness.giveUpFile();
        Files.deleteIfExists(ScratchSpace.heldFileOf(file));
        Files.deleteIfExists(SnapshotWitness.markOf(file));
        new AckReserve(file).delete();
        Files.deleteIfExists(RollbackJournal.of(file));
        PrivateFiles.delete(file);
        witness.delete();
    }

    /** Whether that file has been in use, and has not been {@linkplain #delete deleted} since. */
    static boolean isExpected(Path file, Memories memories) throws StorageFailure {
        return explaining(file, () -> {
            try (var snapshots = new SnapshotWitness(file, memories)) {
                return new Witness(file).expectsAFile() || snapshots.expectsAFile();
            }
        });
    }

    private static StorageFailure damaged(Path file, String what) {
        return damaged(file, what, SALVAGE);
    }

    public static StorageFailure damaged(Path file, String what, String otherwise) {
        return new StorageFailure(
                Kind.DAMAGED,
                "The mail in " + file + " is damaged: " + what + ".",
                "The mailbox is offline, and the file has been left as it is. Move it away, with any -journal or -wal file"
                        + " beside it. Then put a backup in its place, or start empty." + otherwise);
    }

    public static StorageFailure ofLaterVersion(Path file) {
        return new StorageFailure(
                Kind.DAMAGED,
                "A later version of Hollowmere has written to the mail in " + file + ".",
                "It has been left as it is. Run that version. If there has been none, the file is damaged.");
    }

    @Override
    public Continuity continuity() {
        return stamp.continuity();
    }

    @Override
    public boolean mayLackParcels() {
        return mayLackParcels;
    }

    @Override
    public long quotaBytes() {
        return quotaBytes;
    }

    @Override
    public long newestEpoch() {
        return stamp.newestEpoch();
    }

    @Override
    public synchronized void beginEpoch(long began) {
        stamp = stamp.withEpoch(began);
    }

    @Override
    public synchronized boolean hasRoomForIndex() {
        return makeRoomForIndex(0);
    }

    /** It takes two commits, so that a start knows a batch whose first ended too late. */
    @Override
    public synchronized void append(
            List<Item> parcels, List<Item> labels, Collection<Deadline> deadlines, long networkTime)
            throws StorageFailure {
        retractUnconfirmed();
        explaining(file, () -> {
            List<Entry> entries = entriesOf(parcels);
            requireRoomFor(
                    entries.stream().mapToLong(Entry::size).sum(),
                    Stream.concat(parcels.stream(), labels.stream())
                            .mapToLong(IndexSize::of)
                            .sum());
            List<Position> positions =
                    parcels.stream().map(it -> it.name().position()).toList();
            stamp = stamp.storing(positions, networkTime);
            commit(stamp, entries, List.of());
            if (deadlines.stream().anyMatch(Deadline::hasPassed)) throw StorageFailure.late();
            commit(stamp.withUnconfirmed(List.of()), entriesOf(labels), List.of());
            if (deadlines.stream().noneMatch(Deadline::hasPassed)) return true;
            stamp = stamp.withUnconfirmed(positions); // A disk stalled, or this process was frozen.
            throw StorageFailure.late();
        });
    }

    @Override
    public boolean hasUnconfirmed() {
        return !stamp.unconfirmed().isEmpty();
    }

    @Override
    public synchronized void retractUnconfirmed() throws StorageFailure {
        if (!hasUnconfirmed()) return;
        erase(stamp.unconfirmed().stream()
                .map(at -> new Name(Section.PARCELS, at))
                .toList());
        explaining(file, () -> {
            commit(stamp.withUnconfirmed(List.of()), List.of(), List.of());
            return true;
        });
    }

    @Override
    public synchronized void write(List<Item> items) throws StorageFailure {
        inSteps(items, some -> commit(stamp, entriesOf(some), List.of()));
    }

    @Override
    public synchronized boolean writeIfThereIsRoom(List<Item> items) throws StorageFailure {
        long bytes = entriesOf(items).stream().mapToLong(Entry::size).sum();
        return explaining(file, () -> hasRoomFor(bytes)) && Storage.super.writeIfThereIsRoom(items);
    }

    @Override
    public synchronized void erase(List<Name> names) throws StorageFailure {
        try {
            explaining(file, () -> {
                commit(stamp, reachesAfter(names), idsOf(names));
                return true;
            });
        } catch (StorageFailure e) {
            if (e.kind() == Kind.DAMAGED) throw e;
            inSteps(names, some -> commit(stamp, List.of(), idsOf(some))); // A full disk must still be emptied.
        }
    }

    @Override
    public synchronized Page list(Section section, Position after) throws StorageFailure {
        return explaining(file, () -> {
            var items = new ArrayList<Item>();
            for (RecordId from = LocalRecords.id(new Name(section, after)); ; ) {
                LocalStore.Page page = store.scan(LocalRecords.box(section), from, PAGE_BYTES);
                for (byte[] bytes : page.records()) {
                    Item item = LocalRecords.item(bytes);
                    from = LocalRecords.id(item.name());
                    if (!stamp.unconfirmed().contains(item.name().position())) items.add(item);
                }
                if (!items.isEmpty() || !page.more()) return new Page(items, page.more());
            }
        });
    }

    @Override
    public synchronized Optional<Item> get(Name name) throws StorageFailure {
        return explaining(file, () -> read(name));
    }

    @Override
    public synchronized void close() {
        try (snapshots) {
            store.close();
        } catch (IOException e) {
            LoggerFactory.getLogger("mail").warn("A mailbox did not close cleanly: {}", e.getMessage());
        }
    }

    /** Moves all parcels of a spool here, whatever the quota, and then deletes it. It is closed in any case. */
    synchronized void takeIn(OneCopyStorage spool) throws StorageFailure {
        try (spool) {
            if (spool.mayLackParcels) mayLackParcels = true;
            if (spool.continuity().restored()) recordBreak();
            for (Section section : List.of(Section.NOTES, Section.LABELS, Section.PARCELS)) {
                spool.forEachPage(
                        section,
                        items -> spool.erase(explaining(file, () -> {
                            commit(stamp.withEpoch(spool.newestEpoch()), entriesOf(items), List.of());
                            return items.stream().map(Item::name).toList();
                        })));
            }
            explaining(spool.file, () -> {
                spool.snapshots.forget();
                return true;
            });
        }
        explaining(spool.file, () -> {
            delete(spool.file);
            return true;
        });
    }

    private void recordBreak() throws StorageFailure {
        explaining(file, () -> {
            witness.distrust();
            commit(stamp.startingAnew(witness.count(), Platform.current().wallClock()), List.of(), List.of());
            return true;
        });
    }

    private static void prepareForNewFile(Path file, boolean wasLost) throws IOException {
        if (RollbackJournal.isHot(RollbackJournal.of(file)))
            throw new Database.Damaged("only its -journal file is left");
        PrivateFiles.createDirectories(file.toAbsolutePath().resolveSibling(""));
        if (wasLost) new Witness(file).distrust();
        else new Witness(file).delete();
    }

    /** Mail must be readable on a full disk, so nothing here has to be written yet. */
    private void begin() throws IOException, Malformed {
        boolean isOriginal = witness.vouchesFor(stamp) && snapshots.vouchesFor(stamp);
        if (isOriginal) tellWitnesses();
        else stamp = stamp.startingAnew(witness.count(), Platform.current().wallClock());
        try {
            if (!isOriginal) commit(stamp, List.of(), List.of());
            retractUnconfirmed();
        } catch (Database.Damaged e) {
            throw e;
        } catch (IOException | StorageFailure e) {
            LoggerFactory.getLogger("mail").debug("Cannot write to a mailbox: {}", e.getMessage());
        }
    }

    private static boolean hasDamagedCopy(Path file) throws IOException {
        try (Stream<Path> siblings = Files.list(file.toAbsolutePath().resolveSibling(""))) {
            return siblings.anyMatch(it -> it.getFileName().toString().startsWith(file.getFileName() + DAMAGED));
        }
    }

    private static List<Entry> entriesOf(List<Item> items) {
        return items.stream().map(LocalRecords::entry).toList();
    }

    private static List<RecordId> idsOf(List<Name> names) {
        return names.stream().map(LocalRecords::id).toList();
    }

    /** The record with which it remembers the last of a writer's parcels that it has erased. A move needs that. */
    private static Item reachUpTo(Position parcel) {
        return new Item(new Name(Section.OWN, new Position(REACHES, parcel.writer(), 0)), parcel.count(), new byte[0]);
    }

    private List<Entry> reachesAfter(List<Name> erased) throws IOException, Malformed {
        var furthest = new LinkedHashMap<Name, Item>();
        for (Name name : erased) {
            Item reach = reachUpTo(name.position());
            if (name.section() == Section.PARCELS)
                furthest.merge(reach.name(), reach, (a, b) -> a.version() > b.version() ? a : b);
        }
        var entries = new ArrayList<Entry>();
        for (Item reach : furthest.values())
            if (read(reach.name()).map(Item::version).orElse(0L) < reach.version())
                entries.add(LocalRecords.entry(reach));
        return entries;
    }

    private void requireRoomFor(long bytes, long indexBytes) throws IOException, StorageFailure {
        if (store.bytesOf(LocalRecords.box(Section.PARCELS)) + bytes > quotaBytes) {
            throw new StorageFailure(Kind.OVER_QUOTA, "The mailbox has reached its quota.", "Read its mail.");
        }
        if (index.holdsRoom()) reserve.fill();
        if (!makeRoomForIndex(indexBytes) || !hasRoomFor(bytes)) throw cannotUse(file, "its disk is full");
    }

    private boolean makeRoomForIndex(long ofNewMail) {
        long ofParcels = IndexSize.MOST_PER_PARCEL_BYTE * store.bytesOf(LocalRecords.box(Section.PARCELS));
        return index.makeRoomFor(store.roomToErase() + ofNewMail, Math.min(store.roomToErase(), ofParcels) + ofNewMail);
    }

    /** Half is left for the journal, and for pages that are not full. */
    private boolean hasRoomFor(long bytes) throws IOException {
        return 2 * bytes + KEPT_FREE_BYTES <= store.freeBytes();
    }

    /** The witness is ahead of the file until a new stamp is written, so a crash erases no evidence of a restore. */
    private void commit(Stamp wanted, List<Entry> entries, List<RecordId> erased) throws IOException, Malformed {
        Stamp found = readStamp();
        if (!onDisk.contains(found)) throw new Database.Damaged("it was replaced by a copy while it was open");
        long count = Math.max(found.changes(), wanted.changes()) + 1;
        String identity = wanted.witness().isEmpty()
                ? witness.renew(wanted.continuity().restored() ? count : 0)
                : wanted.witness();
        Tally before = found.equals(opened) ? openedWith : Objects.requireNonNull(found.tally());
        Tally tally = before.after(store, entries, erased, mayLackParcels);
        var next = new Stamp(count, identity, wanted.continuity(), wanted.newestEpoch(), wanted.unconfirmed(), tally);
        var all = new ArrayList<>(entries);
        all.add(LocalRecords.entry(next.toItem()));
        onDisk = List.of(found, next);
        store.commit(all, erased);
        onDisk = List.of(next);
        stamp = next;
        tellWitnesses();
    }

    private void tellWitnesses() {
        snapshots.onCommitted(stamp);
        witness.onCommitted(stamp.changes());
    }

    @FunctionalInterface
    private interface Step<T> {
        void take(List<T> some) throws IOException, Malformed;
    }

    /** The journal of a shorter step may fit a disk that is nearly full, and so may the reserve's room. Few tries, since each may wait seconds for a lock. */
    private <T> void inSteps(List<T> all, Step<T> step) throws StorageFailure {
        int size = Math.min(all.size(), MAX_RECORDS);
        for (int done = 0; done < all.size(); ) {
            List<T> some = all.subList(done, Math.min(all.size(), done + size));
            var isOutOfRoom = new AtomicBoolean();
            try {
                done += explaining(file, () -> {
                    try {
                        step.take(some);
                    } catch (IOException e) {
                        isOutOfRoom.set(e.getCause() instanceof SQLException cause
                                && cause.getErrorCode() == SQLiteErrorCode.SQLITE_FULL.code);
                        throw e;
                    }
                    return some.size();
                });
            } catch (StorageFailure e) {
                if (e.kind() == Kind.DAMAGED) throw e;
                if (isOutOfRoom.get() && reserve.giveUpAPiece()) continue;
                if (size == 1) throw e;

                size = Math.ceilDiv(size, 8);
            }
        }
    }

    private Stamp readStamp() throws IOException, Malformed {
        Optional<Item> item = read(Stamp.NAME);
        return item.isEmpty() ? Stamp.NONE : Stamp.of(item.get());
    }

    private Optional<Item> read(Name name) throws IOException, Malformed {
        Optional<byte[]> bytes = store.get(LocalRecords.id(name));
        return bytes.isEmpty() ? Optional.empty() : Optional.of(LocalRecords.item(bytes.get()));
    }

    private static <T> T explaining(Path file, Work<T> work) throws StorageFailure {
        try {
            return work.run();
        } catch (Database.OtherVersion _) {
            throw ofLaterVersion(file);
        } catch (Database.Damaged e) {
            throw damaged(file, Problem.describe(e));
        } catch (IOException e) {
            // SQLite refuses to write to a file that has lost its name, in words that would pass for trouble with the
            // disk.
            if (e.getCause() instanceof SQLiteException cause
                    && cause.getResultCode() == SQLiteErrorCode.SQLITE_READONLY_DBMOVED) {
                throw damaged(file, "it was moved or replaced while it was open");
            }
            throw cannotUse(file, Problem.describe(e));
        } catch (Malformed e) {
            throw StorageFailure.unreadable(e);
        }
    }

    static StorageFailure cannotUse(Path file, String why) {
        return new StorageFailure(
                Kind.DISK_FULL,
                "Cannot use the mail in " + file + ": " + why + ".",
                "Check that the disk has free space.");
    }
}
