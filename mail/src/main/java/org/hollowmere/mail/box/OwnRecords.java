package org.hollowmere.mail.box;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * What this run of a mailbox has written: which of its parcels are on their way, confirmed, or to be taken back. The newest
 * are kept for a reader that keeps up, which then need not fetch them.
 */
final class OwnRecords {
    static final long EPOCH_SECONDS = 3600;

    private static final int MAX_KEPT_BYTES = 2 << 20;

    private final long writer = Platform.current().random().nextLong();
    private final NavigableSet<Long> unsettled = new TreeSet<>();

    /** Those of the unsettled ones that two hosts have signed for. */
    private final Set<Long> signed = new HashSet<>();

    private final NavigableMap<Long, Parcel> kept = new TreeMap<>();
    /** Bounded by the batches in flight, and as many as one change erases, since nothing new is written then. */
    private final SequencedSet<Name> retracted = new LinkedHashSet<>();
    /** The notes among those. */
    private final Map<Name, Note> retractedNotes = new HashMap<>();
    /** When each epoch began, by the count of its first record. It grows by an entry an hour. */
    private final NavigableMap<Long, Long> epochs = new TreeMap<>();

    /** Asked until the first parcel, since a storage learns of earlier mail as it is moved or listed. */
    private final LongSupplier earliestEpoch;

    /** How far the parcels that failed, and may have been written, went on each stream. */
    private final StreamMarks failed = new StreamMarks();

    private long firstEpoch;
    private long newestParcel;
    private long lists;
    private long count;
    private long keptBytes;
    private long newestNotKept;
    private boolean keeping;

    OwnRecords(LongSupplier earliestEpoch) {
        this.earliestEpoch = earliestEpoch;
    }

    synchronized Position next(long networkTime) {
        if (newestParcel == 0) firstEpoch = earliestEpoch.getAsLong();
        long now = Math.max(firstEpoch, networkTime / 1000);
        count++;
        if (epochs.isEmpty() || epochs.lastEntry().getValue() < Math.max(firstEpoch, now - EPOCH_SECONDS))
            epochs.put(count, now);
        return at(count);
    }

    synchronized Position nextParcel(long networkTime) {
        Position position = next(networkTime);
        unsettled.add(count);
        newestParcel = count;
        return position;
    }

    /** Once it has written anything. */
    synchronized Position at(long number) {
        return new Position(epochs.floorEntry(Math.max(1, number)).getValue(), writer, number);
    }

    long writer() {
        return writer;
    }

    /** The one that connected to this run at that time. */
    Asker reader(long cameAt) {
        return new Asker(writer, cameAt);
    }

    /** Of its last record so far. */
    synchronized long count() {
        return count;
    }

    boolean has(Position position) {
        return position.writer() == writer;
    }

    /** Every position of its epochs so far. */
    synchronized PositionRanges all() {
        var all = new PositionRanges();
        for (long began : epochs.values()) all.add(new Position(began, writer, 0), Long.MAX_VALUE);
        return all;
    }

    /** Returns the {@link SignedList}s that must be written before those parcels have their receipts. */
    synchronized List<Item> onSigned(List<Position> parcels) {
        parcels.forEach(parcel -> signed.add(parcel.count()));
        var doubtful = new TreeSet<>(unsettled);
        doubtful.removeAll(signed);
        retracted.forEach(name -> doubtful.add(name.position().count()));
        long upTo = count;
        while (doubtful.remove(upTo)) upTo--;
        var list = new SignedList(upTo, doubtful);
        lists++;
        return parcels.stream()
                .map(SignedList::nameFor)
                .distinct()
                .map(name -> new Item(name, lists, list.body()))
                .toList();
    }

    synchronized void onConfirmed(Parcel parcel) {
        signed.remove(parcel.position().count());
        unsettled.remove(parcel.position().count());
        kept.put(parcel.position().count(), parcel);
        keptBytes += parcel.size();
        while (keptBytes > (keeping ? MAX_KEPT_BYTES : 0)) dropOldest();
    }

    synchronized void onFailed(Parcel parcel, String stream, boolean mayBeWritten) {
        if (mayBeWritten) failed.raise(stream, parcel.letters().getLast().seq());
        signed.remove(parcel.position().count());
        if (mayBeWritten) parcel.toItems().forEach(item -> retracted.add(item.name()));
        if (mayBeWritten && parcel.hasReadersLabel())
            retractedNotes.put(parcel.blankNote().toItem().name(), parcel.blankNote());
        unsettled.remove(parcel.position().count());
    }

    /** Whether it has taken back that message, which another run may have shown. */
    boolean hasTakenBack(String stream, long seq) {
        return failed.reaches(stream, seq);
    }

    /** The newest first, so that an undo that is cut short leaves no gap. */
    synchronized List<Name> retracted() {
        return retracted.reversed().stream().limit(Storage.MAX_RECORDS).toList();
    }

    synchronized List<Note> notesAmong(List<Name> names) {
        return names.stream()
                .filter(retractedNotes::containsKey)
                .map(retractedNotes::get)
                .toList();
    }

    synchronized void onErased(List<Name> names) {
        names.forEach(retracted::remove);
        names.forEach(retractedNotes::remove);
    }

    /** Every parcel up to this count is confirmed, or never will be. */
    synchronized long settledUpTo() {
        return unsettled.isEmpty() ? count : unsettled.first() - 1;
    }

    /** The same, and what has failed has also been taken back. */
    synchronized long decidedUpTo() {
        return retracted.stream().mapToLong(name -> name.position().count() - 1).reduce(settledUpTo(), Math::min);
    }

    /** The time at which the first parcel after that count was stored, or an earlier one. With none, it is {@code now}. */
    synchronized long oldestAfter(long number, long now) {
        return number >= newestParcel
                ? now
                : Math.min(now, 1000 * at(number + 1).began());
    }

    /** The parcels that a listing which begins after this call must leave out. */
    synchronized List<Position> hidden() {
        return retracted.stream()
                .filter(name -> name.section() == Section.PARCELS)
                .map(Name::position)
                .toList();
    }

    /** The confirmed parcels in that range of counts, which it then forgets. Null if it has not kept them all. */
    synchronized @Nullable List<Parcel> take(long after, long upTo) {
        if (after < newestNotKept) return null;
        var parcels = new ArrayList<>(kept.subMap(after, false, upTo, true).values());
        while (!kept.isEmpty() && kept.firstKey() <= upTo) dropOldest();
        return parcels;
    }

    /** Whether there is a reader to keep parcels for. */
    synchronized void keep(boolean wanted) {
        keeping = wanted;
        while (!wanted && !kept.isEmpty()) dropOldest();
    }

    private void dropOldest() {
        var oldest = kept.pollFirstEntry();
        keptBytes -= oldest.getValue().size();
        newestNotKept = Math.max(newestNotKept, oldest.getKey());
    }
}
